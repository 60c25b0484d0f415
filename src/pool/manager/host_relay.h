// This node's side of a put that a host carries to both nodes itself, because they cannot reach
// each other. The host asks both for their inventory versions. It then sends the put to the first
// node, with the second one's version, and once that is durable to the second, with the first
// one's. The put counts only if neither node has restarted by then. The node's loop owns this.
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
