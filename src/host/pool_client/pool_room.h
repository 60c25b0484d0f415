// How much room a shard believes the pool to have, and where. It uses the figures in the nodes'
// latest answers, and sends no requests itself.
#pragma once

#include "host/pool_client/pool_links.h"

namespace tierswap {

class PoolRoom {
 public:
  PoolRoom(Loop& loop, PoolLinks& links) : loop_(loop), links_(links) {}

  // An upload has found no room, so the pool counts as full for a moment.
  void note_refusal();
  bool is_full() const { return loop_.now() < full_until_; }
  // Whether an upload is worth trying.
  bool takes_uploads() const { return !is_full() && is_reachable(); }
  bool is_reachable() const { return links_.writable().size() >= 2; }

  // Whether it was full in the last few seconds, or soon will be.
  bool is_tight() const;
  // The share of the pool that is free, or of what is kept for this shard alone if that is more.
  // None if it has lately refused an upload. All hosts that share room see the same figure.
  double slack() const;
  // Whether another host has pages in the pool too.
  bool is_shared() const;
  bool is_whole() const { return links_.writable().size() == links_.all().size(); }
  // When a node last fell silent that still is, or Time::min().
  Time last_loss() const;
  uint64_t all_used_bytes() const;  // By all owners, on the nodes that take writes.
  // Whether compactions have used up a quarter of the nodes' reserves. New data must then wait.
  bool reserves_are_owed() const;
  // The most that two nodes would take from a demotion, and from a compaction.
  uint64_t for_new_data() const { return on_two_nodes(&pb::Credit::room_bytes); }
  uint64_t for_compaction() const { return on_two_nodes(&pb::Credit::compaction_room_bytes); }

  // In a pool that is short of room: a node with more of it than the others could ever match with
  // second copies, if there is one.
  std::optional<PoolNodeId> underused_node() const;

  // The segments of which a node says that its copy has missed a refill, and cannot be replaced.
  // Each comes with the generation that it has missed.
  std::map<Serial, Serial> outdated_segments() const;
  // Those with a copy that the pool cannot mend, and whether such a copy has no partner.
  std::map<Serial, bool> damaged_segments() const;
  // Whether one of these has a slow disk, while two quick nodes have room for so many bytes.
  bool has_quicker_room(const std::vector<PoolNodeId>& nodes, uint64_t bytes) const;
  std::set<Serial> packed_segments() const;  // Some of those that a node has packed.

  size_t writable_among(const std::vector<PoolNodeId>& nodes) const;
  // The nodes round a segment up to a multiple of this, or of less.
  uint64_t block_bytes() const;
  bool has_slow_call() const { return links_.has_slow_call(); }

 private:
  uint64_t on_two_nodes(uint64_t (pb::Credit::*room)() const) const;

  Loop& loop_;
  PoolLinks& links_;
  Time full_until_ = Time::min();
};

}  // namespace tierswap
