// This node's side of a put that a host carries to both nodes itself, because they cannot reach
// each other. The host asks both for their inventory versions. It then sends the put to the first
// node, with the second one's version, and once that is durable to the second, with the first
// one's. The put counts only if neither node has another run or incarnation by then.
//
// So each node makes the checks that it would make of a put from the other, when it appends: the
// other is a member, no process has taken its place, and it has not been barred as a partner. And
// the first node still appends before the second can. The node's loop owns this.
//
// Invariant: nothing that a host says of a node is kept, except as the partner of that host's
// segment, or if that node has signed it. So a host that lies harms only itself.
#pragma once

#include "pool/manager/forwarder.h"
#include "pool/recovery/witnesses.h"

namespace tierswap {

class HostRelay {
 public:
  HostRelay(const SegmentStore& store, const Membership& membership, const Peers& peers,
            Witnesses& witnesses, ReplicaTracker& replicas, SegmentForwarder& segments,
            CatalogForwarder& catalogs)
      : store_(store),
        membership_(membership),
        peers_(peers),
        witnesses_(witnesses),
        replicas_(replicas),
        segments_(segments),
        catalogs_(catalogs) {}

  // The request has passed its owner's fence. It takes effect before the first wait.
  Task<pb::Reply> answer(pb::Request request, Precheck checked);

 private:
  Task<pb::Reply> put(PoolNodeId other, pb::Request request, Precheck checked);
  void hear_incarnation(PoolNodeId other, const pb::Relay& relay);
  bool may_pair_with(PoolNodeId other, const pb::Request& request) const;

  const SegmentStore& store_;
  const Membership& membership_;
  const Peers& peers_;
  Witnesses& witnesses_;
  ReplicaTracker& replicas_;
  SegmentForwarder& segments_;
  CatalogForwarder& catalogs_;
};

}  // namespace tierswap
