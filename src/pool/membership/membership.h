// Knows which nodes are in the pool, and which hosts are retired. The registry decides that, on
// the operator's orders. The journal keeps a copy of both, so that a node can restart and work
// while the registry is down, and can put back the orders that it forgets.
//
// Invariants: a change takes effect here once it is durable. A member's state only moves from
// ACTIVE towards LEFT, even if the registry is restored from a backup.
#pragma once

#include "pool/membership/peers.h"
#include "pool/store/pool_state.h"
#include "registry/registry.h"

namespace tierswap {

class Membership {
 public:
  Membership(Machine machine, Journal& journal, const PoolState& state, PoolNodeId self,
             std::string address);

  // Whether the journal already has this node as a member, at its present address.
  bool has_joined() const;

  // Registers this node if need be, and journals what has changed in the registry. Stops the node
  // if it has been retired.
  Task<Result<>> refresh();
  // Keeps refreshing, and reports each change.
  void follow(std::function<void()> on_change);

  // Tells the registry that this node holds nothing any more.
  Task<Result<>> leave();

  PoolNodeId self() const { return self_; }
  pb::PoolMember::State own_state() const;
  bool leaving() const { return own_state() != pb::PoolMember::ACTIVE; }
  bool has_left(PoolNodeId node) const;  // By a drain, or by force.
  // Of a node that has left: whether the registry has forgotten that, and lists it as draining.
  bool drains_again(PoolNodeId node) const {
    return listed_as_draining_.contains(node) && !state_.retirement_of(node_name(node));
  }
  // Addresses of the other members that have not left.
  std::map<PoolNodeId, std::string> others() const;

 private:
  Task<> refresh_loop(std::function<void()> on_change);
  bool has_forgotten_a_drain(const std::vector<pb::PoolMember>& listed) const;
  void choose_departures(Roster& roster) const;
  Task<> restore_retirements(std::set<std::string> listed);
  Task<Result<>> announce(pb::PoolMember::State state);

  Machine machine_;
  Loop& loop_;
  Journal& journal_;
  const PoolState& state_;
  Registry registry_;
  const PoolNodeId self_;
  const std::string address_;
  // As the registry last had it.
  std::set<PoolNodeId> listed_as_draining_;
  std::set<PoolNodeId> listed_as_left_;
  bool has_changed_ = false;
  Scope scope_;
};

}  // namespace tierswap
