#include "rpc/server.h"

#include "base/limits.h"
#include "base/versions.h"
#include "rpc/parsing.h"
#include "rpc/tuning.h"

namespace tierswap {
namespace {

bool has_unknown_body(const pb::Request& request) {
  return request.body_case() == pb::Request::BODY_NOT_SET &&
         !pb::Request::GetReflection()->GetUnknownFields(request).empty();
}

}  // namespace

pb::Reply error_reply(const Error& error) {
  pb::Reply reply;
  reply.set_error_code(std::to_underlying(error.code));
  reply.set_error_message(error.message);
  return reply;
}

Server::Server(Loop& loop, Network& network, Handler handler)
    : loop_(loop), network_(network), handler_(std::move(handler)) {}

Result<> Server::listen(const std::string& address) {
  auto listener = network_.listen(
      address, [this](std::unique_ptr<Connection> connection) { accept(std::move(connection)); });
  if (!listener) return fail(listener);
  listener_ = std::move(*listener);
  scope_.spawn(sweep_loop());
  return {};
}

void Server::accept(std::unique_ptr<Connection> connection) {
  Caller& caller = callers_[connection->peer()];
  if (caller.sessions.size() >= tuning::kMaxConnectionsPerCaller)
    caller.sessions.erase(caller.sessions.begin());
  const uint64_t session_id = ++last_session_id_;
  caller.sessions[session_id].connection = std::move(connection);
  caller.sessions[session_id].connection->start(
      {.on_message = [this, &caller,
                      session_id](Bytes bytes) { receive(caller, session_id, std::move(bytes)); },
       .on_close = [&caller, session_id] { caller.sessions.erase(uint64_t{session_id}); },
       .on_progress = [this, &caller, session_id] { acknowledge_progress(caller, session_id); }});
}

// On a slow link the caller's ping waits behind a long request, so this answers it in advance.
void Server::acknowledge_progress(Caller& caller, uint64_t session_id) {
  Session& session = caller.sessions.at(session_id);
  session.heard = true;
  pb::Reply reply;
  reply.set_last_arrived(session.last_arrived);
  send(caller, session_id, kProgressReplyId, std::move(reply));
}

void Server::receive(Caller& caller, uint64_t session_id, Bytes message) {
  pb::Request request;
  const std::optional<uint64_t> parsed_bytes = parse_bounded(message, request);
  if (!parsed_bytes) {
    caller.sessions.erase(session_id);
    return;
  }
  Session& session = caller.sessions.at(session_id);
  session.heard = true;
  session.last_arrived = std::max(session.last_arrived, request.id());
  if (request.has_ping()) return send(caller, session_id, request.id(), {});
  if (has_unknown_body(request)) {
    return send(caller, session_id, request.id(),
                error_reply({Code::invalid, "this node does not know that request; upgrade it"}));
  }
  // A request may take more bytes when it is encoded again than it came in.
  if (request.ByteSizeLong() > kMaxRequestBytes) {
    return send(caller, session_id, request.id(),
                error_reply({Code::invalid, "the request is too large; send it in parts"}));
  }
  const uint64_t bytes = *parsed_bytes + request.read_segment().length();
  if (caller.requests >= tuning::kMaxRequestsPerCaller ||
      caller.request_bytes + bytes > tuning::kMaxRequestBytesPerCaller) {
    return send(caller, session_id, request.id(),
                error_reply({Code::unreachable, "too many requests in progress; send fewer"}));
  }
  scope_.spawn(serve(caller, session_id, std::move(request), bytes));
}

Task<> Server::serve(Caller& caller, uint64_t session_id, pb::Request request, uint64_t bytes) {
  const uint64_t id = request.id();
  const bool asks_status = request.has_status();
  ++caller.requests;
  caller.request_bytes += bytes;
  pb::Reply reply =
      co_await handler_(caller.sessions.at(session_id).connection->peer(), std::move(request));
  if (asks_status) reply.set_release(kRelease);
  --caller.requests;
  caller.request_bytes -= bytes;
  send(caller, session_id, id, std::move(reply));
}

void Server::send(Caller& caller, uint64_t session_id, uint64_t id, pb::Reply reply) {
  const auto found = caller.sessions.find(session_id);
  if (found == caller.sessions.end()) return;
  reply.set_id(id);
  reply.set_is_passing_on(is_passing_on());
  if (reply.ByteSizeLong() > kMaxMessageBytes) {
    reply = error_reply({Code::unreachable, "the answer is too large for a message"});
    reply.set_id(id);
  }
  found->second.connection->send(reply.SerializeAsString());
}

// A live peer pings. One that stopped during a partition has left its connection open.
Task<> Server::sweep_loop() {
  for (;;) {
    co_await loop_.sleep(tuning::kIdleConnectionSweepInterval);
    for (auto& [name, caller] : callers_) {
      std::erase_if(caller.sessions, [](const auto& entry) { return !entry.second.heard; });
      for (auto& [id, session] : caller.sessions) session.heard = false;
    }
  }
}

}  // namespace tierswap
