// Chooses the live segments that this node gives away, which Repair then moves. While the node
// drains, that is all of them. Otherwise it is a few, after the node had no room for a repair, or
// while another node is much emptier.
//
// A refused repair matters in an unevenly full pool. If the only free space is on the node that
// holds the single copy, another node must move something there before it can take that copy.
#pragma once

#include "pool/membership/membership.h"
#include "pool/owners/grants.h"
#include "pool/repair/replica_tracker.h"

namespace tierswap {

class Rebalancer {
 public:
  Rebalancer(const Membership& membership, const SegmentStore& store, const Grants& grants,
             const Peers& peers, const ReplicaTracker& replicas)
      : membership_(membership),
        store_(store),
        grants_(grants),
        peers_(peers),
        replicas_(replicas) {}

  void note_refused_repair(uint64_t bytes) { refused_bytes_ += bytes; }
  // An owner finds no two nodes with room. If one has plenty, its writes are waiting for a move.
  void note_starved_owner() { has_starved_owner_ = true; }
  // A segment is dropped a whole pass after it was handed over, and needs no more room meanwhile.
  void note_handed_over(SegmentKey key) { handed_over_bytes_ += all_ ? space_of(key) : 0; }
  void note_given_up(SegmentKey key) {
    handed_over_bytes_ -= std::min(handed_over_bytes_, space_of(key));
  }
  // How many bytes of this node's segments are known to need a copy on another node.
  uint64_t overdue_bytes() const;

  // The only call that changes contains(). Returns whether any segment has been added.
  bool review(Time now);

  bool contains(SegmentKey key) const { return all_ || chosen_.contains(key); }
  bool empty() const { return !all_ && chosen_.empty(); }
  // Whether it moves for a drain or to make room for a repair, rather than to balance the nodes.
  bool must_go(SegmentKey key) const { return all_ || (makes_room_ && contains(key)); }
  std::optional<PoolNodeId> destination(SegmentKey key) const;

 private:
  using Rooms = std::map<PoolNodeId, uint64_t>;

  void make_room(uint64_t bytes);
  void even_out(Time now);
  bool is_repair_under_way(Time now);
  Rooms bytes_due_to_emptier_nodes() const;
  void choose(uint64_t bytes, Rooms rooms, uint64_t stride = 1);
  bool is_ours_to_move(SegmentKey key) const;
  uint64_t space_of(SegmentKey key) const;  // Zero once it has gone.

  const Membership& membership_;
  const SegmentStore& store_;
  const Grants& grants_;
  const Peers& peers_;
  const ReplicaTracker& replicas_;
  bool all_ = false;
  bool makes_room_ = false;
  bool has_starved_owner_ = false;
  std::map<SegmentKey, PoolNodeId> chosen_;
  uint32_t reviews_ = 0;  // Since they were chosen.
  Time chosen_until_;
  uint64_t single_copy_bytes_ = 0;  // Of the pool, since `repair_moved_at_`.
  Time repair_moved_at_;
  Time uneven_since_ = kNever;
  std::optional<SegmentKey> last_considered_;
  uint64_t refused_bytes_ = 0;
  uint64_t handed_over_bytes_ = 0;  // Roughly, and only in a drain.
};

}  // namespace tierswap
