// A forwarding manager as a process of its own. It stands in front of one pool node, sends each put
// to that node and its partner, and passes all else on.
#pragma once

#include <deque>

#include "io/machine.h"
#include "registry/registry.h"
#include "rpc/both_copies.h"
#include "rpc/peer.h"
#include "rpc/server.h"

namespace tierswap {

class Relay {
 public:
  Relay(Machine machine, uint32_t node, const std::vector<std::string>& addresses)
      : node_(node), server_(machine.loop, machine.network, std::bind_front(&Relay::answer, this)) {
    for (uint32_t n = 0; n < addresses.size(); ++n) {
      writes_.emplace_back(machine.loop, machine.network, node_name(PoolNodeId{n}), addresses[n]);
    }
    reads_.emplace(machine.loop, machine.network, node_name(PoolNodeId{node}), addresses[node]);
    ensure(server_.listen("relay/" + std::to_string(node)).has_value(), "a relay listens");
  }

 private:
  Task<pb::Reply> answer(std::string /*caller*/, pb::Request request) {
    if (!request.has_put_segment() && !request.has_put_catalog()) {
      co_return co_await reads_->call(std::move(request), 10s);
    }
    const uint32_t partner = partner_of(request);
    Future<pb::Reply> first = writes_[node_].call(direct_copy(request, partner), 10s);
    const pb::Reply second = co_await writes_[partner].call(direct_copy(request, node_), 10s);
    const pb::Reply reply = co_await first;
    co_return outcome(second) ? reply : error_reply(outcome(second).error());
  }

  const uint32_t node_;
  std::deque<Peer> writes_;
  std::optional<Peer> reads_;
  Server server_;
};

}  // namespace tierswap
