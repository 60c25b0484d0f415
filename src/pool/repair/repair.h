// Keeps each segment on exactly two nodes, with no help from its owner. Whenever the
// ReplicaTracker's belief about a partner may be out of date, it queries the peers. Then it drops
// the segment if it is dead, copies it if this is the only copy, or deletes this copy if it is a
// third.
//
// Invariant: a copy is deleted only if a catalog proves it dead, or two other nodes have read
// all of theirs, and have just said that they still hold them. repair.cc explains why concurrent
// deletions cannot leave fewer than two copies.
#pragma once

#include "pool/membership/membership.h"
#include "pool/membership/peers.h"
#include "pool/repair/copier.h"
#include "pool/repair/rebalancer.h"
#include "pool/repair/replica_query.h"
#include "pool/repair/replica_tracker.h"
#include "pool/store/disk_watch.h"
#include "pool/store/segment_store.h"

namespace tierswap {

class Repair {
 public:
  Repair(Loop& loop, SegmentStore& store, const DiskWatch& disk_watch, const Membership& membership,
         Peers& peers, ReplicaTracker& replicas, Rebalancer& rebalancer, ReplicaQuery& query,
         Copier& copier)
      : loop_(loop),
        store_(store),
        disk_watch_(disk_watch),
        membership_(membership),
        peers_(peers),
        replicas_(replicas),
        rebalancer_(rebalancer),
        query_(query),
        copier_(copier) {}
  void start() { scope_.spawn(repair_loop()); }
  // Keeps the count of single copies true for as long as the disk hangs, if it does now.
  void recount_while_disk_hangs();

  // An owner that does not reach this node cannot drop its dead segments here, and they count
  // against it when it borrows room elsewhere. So this node then asks its peers which of them are
  // dead.
  void note_reached_by(OwnerId owner) { reached_at_[owner] = loop_.now(); }
  void note_borrower(OwnerId owner);

  uint64_t repaired_bytes() const { return copier_.copied_bytes(); }
  // Of one that cannot be handed over, since the other nodes have other bytes under its name.
  std::optional<OwnerId> owner_of_disputed_segment() const;
  std::optional<PoolNodeId> node_of_protocol_6() const;

 private:
  Task<> repair_loop();
  Task<> recount_loop();
  Task<> recount(std::vector<SegmentKey> keys);
  void have_own_copies_reviewed();
  Task<> pass(bool with_repaired_copies, Task<> (Repair::*handle)(std::vector<SegmentKey>));
  Task<bool> pause_after_pass(size_t asked);
  Task<> settle(std::vector<SegmentKey> keys);
  Task<Done> trim(SegmentKey key);
  Task<> give_up_once_confirmed(Finding finding);
  std::optional<CopyOrder> keep_paired(const QueryResult& result, const Finding& finding);
  InventoryVersion partner_to_watch(const QueryResult& result, const Finding& finding,
                                    const std::vector<Holder>& holders) const;
  std::optional<CopyOrder> hand_over(const QueryResult& result, const Finding& finding);
  bool can_spare(const Finding& finding) const;
  bool is_surplus(const Finding& finding) const;
  bool is_out_of_date(InventoryVersion partner) const;
  bool may_yet_answer(InventoryVersion partner, const std::set<PoolNodeId>& in_doubt) const;
  void give_up_copy(const Finding& finding);

  Loop& loop_;
  SegmentStore& store_;
  const DiskWatch& disk_watch_;
  const Membership& membership_;
  Peers& peers_;
  ReplicaTracker& replicas_;
  Rebalancer& rebalancer_;
  ReplicaQuery& query_;
  Copier& copier_;
  uint64_t reviewed_bytes_ = 0;
  std::optional<SegmentKey> disputed_;
  std::map<OwnerId, Time> reached_at_;
  std::set<OwnerId> unreached_borrowers_;  // For the next pass.
  std::set<SegmentKey> superseded_;        // A recount has found a later generation elsewhere.
  Scope recounting_;
  Scope scope_;
};

}  // namespace tierswap
