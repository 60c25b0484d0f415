#include "rpc/server.h"

#include <future>

#include "rpc/server_thread.h"
#include "rpc/tuning.h"

namespace tierswap {
namespace {

// A handler need not be a coroutine, so it must not be called before the task runs.
Task<pb::Reply> call_later(const Server::Handler& handler, std::string caller,
                           pb::Request request) {
  co_return co_await handler(std::move(caller), std::move(request));
}

}  // namespace

pb::Reply error_reply(const Error& error) {
  pb::Reply reply;
  reply.set_error_code(std::to_underlying(error.code));
  reply.set_error_message(error.message);
  return reply;
}

Server::Server(Loop& loop, Network& network, Handler handler)
    : Server(loop, network, [handler = std::move(handler)](Loop&, OnLoop on_loop) -> ThreadHandler {
        return [&handler, on_loop = std::move(on_loop)](std::string caller, pb::Request request,
                                                        const SharedBytes& segment) {
          if (!segment.empty()) request.mutable_put_segment()->set_data(Bytes(segment));
          return on_loop(call_later(handler, std::move(caller), std::move(request)));
        };
      }) {}

Server::Server(Loop& loop, Network& network, MakeHandler make_handler)
    : loop_(loop), network_(network), make_handler_(std::move(make_handler)) {}

Server::~Server() {
  listener_.reset();
  for (auto& [name, caller] : callers_) {
    while (!caller.connections.empty()) close(caller, caller.connections.begin()->first);
  }
  for (auto& [loop, thread] : threads_) {
    std::packaged_task<void()> destroy([&owned = thread] { owned.reset(); });
    const std::future<void> destroyed = destroy.get_future();
    thread->run(std::move(destroy));
    destroyed.wait();
  }
}

Result<> Server::listen(const std::string& address) {
  auto listener = network_.listen(
      address, [this](std::unique_ptr<Connection> connection) { accept(std::move(connection)); });
  if (!listener) return fail(listener);
  listener_ = std::move(*listener);
  return {};
}

void Server::accept(std::unique_ptr<Connection> connection) {
  Caller& caller = callers_[connection->peer()];
  if (caller.connections.size() >= tuning::kMaxConnectionsPerCaller)
    close(caller, caller.connections.begin()->first);
  const auto own = connection->on_own_thread().value_or(Connection::OnThread{loop_, *connection});
  std::unique_ptr<Thread>& thread = threads_[&own.loop];
  if (!thread) thread = std::make_unique<Thread>(*this, own.loop);
  const uint64_t id = ++last_session_id_;
  caller.connections[id] = {std::move(connection), thread.get()};
  thread->run([&it = *thread, &caller, id, own] { it.add(id, caller, own.connection); });
}

// The thread forgets the session before it destroys the connection.
void Server::close(Caller& caller, uint64_t session_id) {
  const auto closed = caller.connections.extract(session_id);
  if (!closed) return;
  Thread& thread = *closed.mapped().thread;
  thread.run([&thread, session_id] { thread.remove(session_id); });
}

}  // namespace tierswap
