// Stores a segment or a catalog on two nodes. The first node appends its copy to the journal,
// relays the same request to the partner while that is being written, and answers when both copies
// are durable. A node knows that it is the second because the request names it as the partner.
//
// Invariant: the first node appends before it relays. So whatever the partner has acknowledged, a
// later fence or catch-up also finds on the first node.
#pragma once

#include "pool/manager/precheck.h"
#include "pool/membership/membership.h"
#include "pool/membership/peers.h"
#include "pool/owners/catalogs.h"
#include "pool/owners/grants.h"
#include "pool/recovery/pairings.h"
#include "pool/recovery/third_record.h"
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
                   ReplicaTracker& replicas, Rebalancer& rebalancer, Scrub& scrub)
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
        scrub_(scrub) {}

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
  Result<> check_room_for_repairs(uint64_t bytes) const;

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
};

class CatalogForwarder {
 public:
  CatalogForwarder(Journal& journal, Catalogs& catalogs, const Membership& membership, Peers& peers,
                   const Pairings& pairings, ThirdRecord& third_record)
      : journal_(journal),
        catalogs_(catalogs),
        membership_(membership),
        peers_(peers),
        pairings_(pairings),
        third_record_(third_record) {}

  // Either node's side of `put_catalog` or `hand_over_catalog`. `sender` matters only if the
  // request names this node as the partner.
  Task<pb::Reply> put(PoolNodeId sender, pb::Request request);

 private:
  Result<> check_term(PoolNodeId other, uint64_t term) const;

  Journal& journal_;
  Catalogs& catalogs_;
  const Membership& membership_;
  Peers& peers_;
  const Pairings& pairings_;
  ThirdRecord& third_record_;
};

}  // namespace tierswap
