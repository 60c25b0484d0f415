#include "rpc/server.h"

#include "base/limits.h"

namespace tierswap {
namespace {

constexpr size_t kMaxLinesPerCaller = 4 * kMaxShards;
constexpr uint64_t kMaxRequestsPerCaller = 4096;
constexpr uint64_t kMaxRequestBytesPerCaller = 4 * kMaxMessageBytes;
constexpr Duration kSweepInterval = 30s;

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
  scope_.spawn(sweep_dead_lines());
  return {};
}

void Server::accept(std::unique_ptr<Connection> connection) {
  Caller& caller = callers_[connection->peer()];
  if (caller.lines.size() >= kMaxLinesPerCaller) caller.lines.erase(caller.lines.begin());
  const uint64_t line = ++last_line_;
  caller.lines[line].connection = std::move(connection);
  caller.lines[line].connection->start(
      {.on_message = [this, &caller,
                      line](Bytes bytes) { receive(caller, line, std::move(bytes)); },
       .on_close = [&caller, line] { caller.lines.erase(uint64_t{line}); }});
}

void Server::receive(Caller& caller, uint64_t line, Bytes message) {
  pb::Request request;
  if (!request.ParseFromString(message)) {
    caller.lines.erase(line);
    return;
  }
  caller.lines.at(line).heard = true;
  if (request.has_ping()) return send(caller, line, request.id(), {});
  if (has_unknown_body(request)) {
    return send(caller, line, request.id(),
                error_reply({Code::invalid, "this node does not know that request; upgrade it"}));
  }
  const uint64_t bytes = message.size() + request.read_segment().length();
  if (caller.requests >= kMaxRequestsPerCaller ||
      caller.request_bytes + bytes > kMaxRequestBytesPerCaller) {
    return send(caller, line, request.id(),
                error_reply({Code::unreachable, "too many requests in progress; send fewer"}));
  }
  scope_.spawn(serve(caller, line, std::move(request), bytes));
}

Task<> Server::serve(Caller& caller, uint64_t line, pb::Request request, uint64_t bytes) {
  const uint64_t id = request.id();
  ++caller.requests;
  caller.request_bytes += bytes;
  pb::Reply reply = co_await handler_(caller.lines.at(line).connection->peer(), std::move(request));
  --caller.requests;
  caller.request_bytes -= bytes;
  send(caller, line, id, std::move(reply));
}

void Server::send(Caller& caller, uint64_t line, uint64_t id, pb::Reply reply) {
  const auto found = caller.lines.find(line);
  if (found == caller.lines.end()) return;
  reply.set_id(id);
  found->second.connection->send(reply.SerializeAsString());
}

// A live peer pings. One that went away behind a partition never said goodbye.
Task<> Server::sweep_dead_lines() {
  for (;;) {
    co_await loop_.sleep(kSweepInterval);
    for (auto& [name, caller] : callers_) {
      std::erase_if(caller.lines, [](const auto& entry) { return !entry.second.heard; });
      for (auto& [id, line] : caller.lines) line.heard = false;
    }
  }
}

}  // namespace tierswap
