#include "rpc/server_thread.h"

#include "base/limits.h"
#include "base/versions.h"
#include "format/record.h"
#include "rpc/request_codec.h"
#include "rpc/tuning.h"

namespace tierswap {
namespace {

bool has_unknown_body(const pb::Request& request) {
  return request.body_case() == pb::Request::BODY_NOT_SET &&
         !pb::Request::GetReflection()->GetUnknownFields(request).empty();
}

template <class Function>
Task<std::invoke_result_t<Function>> as_task(Function function) {
  co_return function();
}

}  // namespace

Server::Thread::Thread(Server& server, Loop& loop)
    : server_(server), loop_(loop), servers_loop_(loop, server.loop_) {}

void Server::Thread::run(Callback callback) {
  is_servers_own() ? callback() : loop_.post_from_any_thread(std::move(callback));
}

template <class T>
Task<T> Server::Thread::on_servers_loop(Task<T> task) {
  return is_servers_own() ? std::move(task) : servers_loop_.call(std::move(task));
}

Task<pb::Reply> Server::Thread::handle_on_servers_loop(Task<pb::Reply> handler) {
  ++calls_on_servers_loop_;
  pb::Reply reply = co_await on_servers_loop(std::move(handler));
  --calls_on_servers_loop_;
  co_return reply;
}

Task<> Server::Thread::probe_servers_loop() {
  if (is_servers_own() || probing_since_ != kNever || loop_.now() < next_probe_) co_return;
  probing_since_ = loop_.now();
  const bool passes_on =
      co_await on_servers_loop(as_task([&server = server_] { return server.is_passing_on(); }));
  probing_since_ = kNever;
  next_probe_ = loop_.now() + tuning::kLoopProbeInterval;
  passing_on_until_ = passes_on ? loop_.now() + tuning::kMaxPingTimeout : Time::min();
}

void Server::Thread::add(uint64_t session_id, Caller& caller, Connection& connection) {
  if (!handler_) {
    handler_ = server_.make_handler_(loop_, std::bind_front(&Thread::handle_on_servers_loop, this));
    scope_.spawn(sweep_loop());
  }
  sessions_.emplace(session_id, Session{caller, connection});
  connection.start(
      {.on_message = [=, this](Bytes bytes) { receive(session_id, std::move(bytes), {}); },
       .on_close = [=, this] { close(session_id); },
       .on_progress = [=, this] { acknowledge_progress(session_id); },
       .find_tail = find_carried_segment,
       .on_split_message = std::bind_front(&Thread::receive, this, session_id)});
}

// On a slow link the caller's ping waits behind a long request, so this answers it in advance.
void Server::Thread::acknowledge_progress(uint64_t session_id) {
  const auto session = sessions_.find(session_id);
  if (session == sessions_.end()) return;
  session->second.heard = true;
  pb::Reply reply;
  reply.set_last_arrived(session->second.last_arrived);
  send(session_id, kProgressReplyId, std::move(reply));
}

void Server::Thread::receive(uint64_t session_id, Bytes message, SharedBytes segment) {
  const auto found = sessions_.find(session_id);
  if (found == sessions_.end()) return;
  pb::Request request;
  const std::optional<uint64_t> parsed_bytes =
      segment.empty() ? parse_request(std::move(message), request) : parse_head(message, request);
  if (!parsed_bytes) return close(session_id);
  Session& session = found->second;
  session.heard = true;
  session.last_arrived = std::max(session.last_arrived, request.id());
  if (request.has_ping()) return scope_.spawn(answer_ping(session_id, request.id()));
  if (has_unknown_body(request)) {
    return send(session_id, request.id(),
                error_reply({Code::invalid, "this node does not know that request; upgrade it"}));
  }
  // A request may take more bytes when it is encoded again than it came in.
  if (request.ByteSizeLong() > kMaxRequestBytes) {
    return send(session_id, request.id(),
                error_reply({Code::invalid, "the request is too large; send it in parts"}));
  }
  const uint64_t bytes = *parsed_bytes + segment.size() + request.read_segment().length();
  scope_.spawn(serve(session_id, std::move(request), std::move(segment), bytes));
}

// A busy loop must not pass for a dead node, but one that hangs must.
Task<> Server::Thread::answer_ping(uint64_t session_id, uint64_t id) {
  scope_.spawn(probe_servers_loop());
  if (probing_since_ < loop_.now() - tuning::kLoopHangsAfter)
    co_await on_servers_loop(as_task([] {}));
  send(session_id, id, {});
}

Task<> Server::Thread::serve(uint64_t session_id, pb::Request request, SharedBytes segment,
                             uint64_t bytes) {
  Session& session = sessions_.at(session_id);
  Caller& caller = session.caller;
  const uint64_t id = request.id();
  const bool asks_status = request.has_status();
  const bool reads_record =
      request.has_read_segment() && request.read_segment().length() <= kMaxRecordBytes;
  const std::shared_ptr<Bunch> bunch = reads_record ? join_bunch(session) : nullptr;
  const bool are_too_many =
      ++caller.requests > (request.has_read_segment() ? tuning::kMaxRequestsToAdmitARead
                                                      : tuning::kMaxRequestsPerCaller);
  const bool are_too_large = (caller.request_bytes += bytes) > tuning::kMaxRequestBytesPerCaller;
  pb::Reply reply;
  if (are_too_many || are_too_large) {
    reply = error_reply({Code::unreachable, "too many requests in progress; send fewer"});
  } else {
    reply = co_await handler_(session.connection.peer(), std::move(request), std::move(segment));
    if (asks_status) reply.set_release(kRelease);
  }
  --caller.requests;
  caller.request_bytes -= bytes;
  if (bunch) --bunch->open;
  if (bunch && bunch->reads > 1) {
    co_await send_with(*bunch, session_id, encode(id, std::move(reply)));
  } else {
    send(session_id, id, std::move(reply));
  }
  // A caller that gets replies sends no pings, so these must tell it to wait for its other calls.
  if (calls_on_servers_loop_ > 0) scope_.spawn(probe_servers_loop());
}

std::shared_ptr<Server::Thread::Bunch> Server::Thread::join_bunch(Session& session) {
  std::shared_ptr<Bunch>& bunch = session.bunch;
  if (!bunch || bunch->open == 0 || bunch->reads == tuning::kMaxReadsPerBunch ||
      loop_.now() > bunch->began + tuning::kReadBunchArrivalTime)
    bunch = std::make_shared<Bunch>(loop_);
  ++bunch->reads;
  ++bunch->open;
  return bunch;
}

Bytes Server::Thread::encode(uint64_t id, pb::Reply reply) const {
  reply.set_id(id);
  reply.set_is_passing_on(is_servers_own() ? server_.is_passing_on()
                                           : loop_.now() < passing_on_until_);
  if (reply.ByteSizeLong() > kMaxMessageBytes) {
    reply = error_reply({Code::unreachable, "the answer is too large for a message"});
    reply.set_id(id);
  }
  return reply.SerializeAsString();
}

void Server::Thread::send(uint64_t session_id, uint64_t id, pb::Reply reply) {
  const auto found = sessions_.find(session_id);
  if (found != sessions_.end()) found->second.connection.send(encode(id, std::move(reply)));
}

Task<> Server::Thread::send_with(Bunch& bunch, uint64_t session_id, Bytes reply) {
  bunch.replies.push_back(std::move(reply));
  if (bunch.open > 0) co_await bunch.answered.wait_for(tuning::kMaxReadBunchWait);
  if (bunch.open == 0) bunch.answered.notify();
  const auto found = sessions_.find(session_id);
  if (found == sessions_.end()) co_return;
  for (Bytes& ready : std::exchange(bunch.replies, {})) {
    found->second.connection.encode_and_send(
        [ready = std::move(ready)]() mutable { return SplitMessage{std::move(ready)}; });
  }
}

// Until the server's loop has destroyed the connection, its callbacks find no session.
void Server::Thread::close(uint64_t session_id) {
  const auto session = sessions_.extract(session_id);
  if (!session) return;
  Caller& caller = session.mapped().caller;
  scope_.spawn(
      on_servers_loop(as_task([&caller, session_id] { Server::close(caller, session_id); })));
}

// A live peer pings. One that stopped during a partition has left its connection open.
Task<> Server::Thread::sweep_loop() {
  for (;;) {
    co_await loop_.sleep(tuning::kIdleConnectionSweepInterval);
    std::vector<uint64_t> silent;
    for (auto& [id, session] : sessions_) {
      if (!std::exchange(session.heard, false)) silent.push_back(id);
    }
    for (const uint64_t id : silent) close(id);
  }
}

}  // namespace tierswap
