// Keeps each segment here on exactly two nodes, with no help from its owner. Whenever a belief
// about a partner may be out of date, it surveys the pool, and then drops, copies or trims.
//
// A copy is deleted only on a catalog's proof that it is dead, or because two other nodes have just
// said that they hold all of it. repair.cc argues why such deletions cannot race down to one copy.
#pragma once

#include "pool/manager/copier.h"
#include "pool/manager/replica_query.h"

namespace tierswap {

class Repair {
 public:
  Repair(Holdings& node, Scrub& scrub) : node_(node), scrub_(scrub), copier_(node, scrub) {}
  void start() { scope_.spawn(keep_repairing()); }

  uint64_t repaired_bytes() const { return copier_.copied_bytes(); }

 private:
  Task<> keep_repairing();
  void have_own_copies_reviewed();
  Task<> pass(bool with_repaired_copies);
  Task<> settle(std::vector<SegmentKey> keys);
  std::optional<CopyOrder> keep_paired(const ReplicaQuery& survey, const Finding& finding);
  std::optional<CopyOrder> hand_over(const ReplicaQuery& survey, const Finding& finding);
  bool is_surplus(const ReplicaQuery& survey, const Finding& finding) const;
  bool is_out_of_date(InventoryVersion partner) const;
  bool may_yet_answer(InventoryVersion partner, const std::set<PoolNodeId>& in_doubt) const;
  void give_up_copy(const Finding& finding);

  Holdings& node_;
  const Scrub& scrub_;
  Copier copier_;
  uint64_t reviewed_bytes_ = 0;
  Scope scope_;
};

}  // namespace tierswap
