// Makes good a loss of data, and helps other nodes to. A node that lost data takes from every other
// member each catalog that is higher than its own. Segments need no such step: their other holders
// notice, and repair them.
//
// Invariant: for an acknowledged catalog and either node that it was put on, that node has it or a
// higher one, or has yet to hear the other, or both have raised their complete_since past it,
// or one of them has since put it on a third node (pairings.h), which makes a new pair.
#pragma once

#include "pool/manager/holdings.h"

namespace tierswap {

class CatchUp {
 public:
  CatchUp(Holdings& node, KeyValue& etcd) : node_(node), registry_(etcd) {}

  // Stages what the registry knows of the lost fences and floors, and that this node is catching
  // up.
  Task<Result<>> begin();
  // Carries on, if the state says that this node is not yet whole.
  void start();

  Task<pb::Reply> list_catalogs(PoolNodeId caller, pb::ListCatalogs request);

  // Returns once every catalog that the peer had is durable here, or a higher one.
  Task<Result<>> learn_from(PoolNodeId peer);

  const std::set<PoolNodeId>& unheard() const { return unheard_; }

 private:
  Task<> become_whole();
  Task<> hear_everyone();

  Task<bool> account_for(PoolNodeId peer);
  Task<Result<>> fetch(PoolNodeId peer, OwnerId owner);
  Task<Result<>> admit_incomplete();
  Task<> drop_dead_segments();

  Holdings& node_;
  Registry registry_;
  std::set<PoolNodeId> unheard_;
  std::optional<Scope> worker_;
};

}  // namespace tierswap
