// Chooses which pool segments to compact next. That costs two writes a record, so it waits until
// most of the space is garbage, unless the pool is short. Then it also moves segments to a node
// whose room would otherwise be of no use, and off one where the shard holds more than its due.
// It merges small segments when there are too many for the index, whatever room the pool has.
#pragma once

#include "host/store/tiers.h"

namespace tierswap {

class SourceChooser {
 public:
  explicit SourceChooser(Tiers tiers) : tiers_(tiers), room_(tiers.pool.room) {}

  // Whether to choose at all, which takes a look at every segment.
  bool is_worthwhile() const;
  std::vector<Serial> choose();
  // It is passed over for a while.
  void note_unreadable(Serial name);
  // These have bytes that no node could give, and are passed over for as long as they are listed.
  std::set<Serial>& damaged() { return damaged_; }

 private:
  using Candidates = std::multimap<double, const Segment*, std::greater<>>;  // By their garbage.

  bool is_mostly_garbage() const;
  bool has_too_many_segments() const;
  uint64_t usual_haul_bytes() const;
  double least_garbage() const;
  // With `is_misplaced`, garbage does not count.
  std::vector<Serial> choose_for(const std::function<bool(const Segment&)>& is_misplaced);
  uint64_t freed_bytes(const Segment& segment, bool tight) const;
  std::vector<Serial> first_haul(const Candidates& emptiest, bool evens_out) const;

  Tiers tiers_;
  const PoolRoom& room_;
  std::map<Serial, Time> unreadable_until_;
  std::set<Serial> damaged_;
};

}  // namespace tierswap
