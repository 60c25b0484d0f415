// Stores a segment on two nodes. The first node appends its copy to the journal, relays the same
// request to the partner while that is being written, and answers when both copies are durable.
#pragma once

#include "pool/manager/precheck.h"
#include "pool/membership/membership.h"
#include "pool/membership/peers.h"
#include "pool/owners/fences.h"
#include "pool/owners/grants.h"
#include "pool/repair/packer.h"
#include "pool/repair/rebalancer.h"
#include "pool/repair/replica_tracker.h"
#include "pool/repair/scrub.h"
#include "pool/store/pool_state.h"
#include "pool/store/segment_refill.h"

namespace tierswap {

class SegmentForwarder {
 public:
  SegmentForwarder(Loop& loop, Journal& journal, const PoolState& state, SegmentStore& store,
                   const Fences& fences, Grants& grants, const Membership& membership, Peers& peers,
                   ReplicaTracker& replicas, Rebalancer& rebalancer, Scrub& scrub, Packer& packer)
      : loop_(loop),
        journal_(journal),
        state_(state),
        store_(store),
        fences_(fences),
        grants_(grants),
        membership_(membership),
        peers_(peers),
        replicas_(replicas),
        rebalancer_(rebalancer),
        scrub_(scrub),
        packer_(packer) {}

  // The first node's side of an owner's put.
  Task<pb::Reply> put(pb::Request request, Precheck checked);
  // The second node's side of a put, or a repair's copy.
  Task<pb::Reply> accept(PoolNodeId sender, pb::Request request, Precheck checked);
  void note_starved_owner() { rebalancer_.note_starved_owner(); }
  // Either node's side of a refill. The second has a sender.
  Task<pb::Reply> refill(std::optional<PoolNodeId> sender, pb::Request request, Precheck checked);

 private:
  Task<Result<std::unique_ptr<SegmentRefill>>> begin_refill(
      SegmentKey key, std::shared_ptr<const pb::Request> request, const Precheck& checked);
  Result<> add(OwnerId owner, const pb::PutSegment& put, Precheck& checked, bool is_copy,
               InventoryVersion partner, const Completion& completion = {});
  Result<> check_room_for_repairs(OwnerId owner, uint64_t bytes) const;

  Loop& loop_;
  Journal& journal_;
  const PoolState& state_;
  SegmentStore& store_;
  const Fences& fences_;
  Grants& grants_;
  const Membership& membership_;
  Peers& peers_;
  ReplicaTracker& replicas_;
  Rebalancer& rebalancer_;
  Scrub& scrub_;
  Packer& packer_;
};

}  // namespace tierswap
