// This node's side of a put that a host carries to both nodes itself. Each node gets it with the
// other's inventory version, and the put counts only if both are still those processes. The host
// has the versions from its permit, and sends both puts at once. If the nodes cannot reach each
// other, it asks each for its version, and sends the puts in turn, and its refills too. The node's
// loop owns this.
//
// Invariant: nothing that a host says of a node is kept, except as the partner of that host's
// segment. So a host that lies harms only itself.
#pragma once

#include "pool/manager/forwarder.h"

namespace tierswap {

class HostRelay {
 public:
  HostRelay(const SegmentStore& store, const Membership& membership, const Peers& peers,
            ReplicaTracker& replicas, SegmentForwarder& segments)
      : store_(store),
        membership_(membership),
        peers_(peers),
        replicas_(replicas),
        segments_(segments) {}

  // Adds both nodes' versions, if the permit names a partner.
  void introduce(pb::Permit& permit) const;
  // The request has passed its owner's fence. It takes effect before the first wait.
  Task<pb::Reply> answer(pb::Request request, Precheck checked);

 private:
  Task<pb::Reply> put(PoolNodeId other, pb::Request request, Precheck checked);

  const SegmentStore& store_;
  const Membership& membership_;
  const Peers& peers_;
  ReplicaTracker& replicas_;
  SegmentForwarder& segments_;
};

}  // namespace tierswap
