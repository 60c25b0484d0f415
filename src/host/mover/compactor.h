// Reclaims pool space: gathers the live records of the emptiest segments into a new one. It costs
// two writes a record, so it waits until most of the space is garbage, unless the pool is short.
// Then it also moves segments to a node whose room would otherwise be of no use, and off one where
// it holds more than its due.
#pragma once

#include "host/mover/cargo.h"

namespace tierswap {

class Compactor {
 public:
  explicit Compactor(Tiers tiers);

 private:
  using Candidates = std::multimap<double, const Segment*, std::greater<>>;  // By their garbage.
  struct Haul {
    std::deque<Bytes> buffers;
    std::vector<Cargo> cargo;
    Time demoted_at = Time::min();
  };

  Task<> keep_compacting();
  bool is_worthwhile() const;
  bool is_mostly_garbage() const;
  double least_garbage() const;
  std::vector<Serial> choose();
  // With `is_misplaced`, garbage does not count.
  std::vector<Serial> choose_for(const std::function<bool(const Segment&)>& is_misplaced);
  uint64_t freed_bytes(const Segment& segment, bool tight) const;
  std::vector<Serial> first_haul(const Candidates& emptiest, uint64_t block, bool evens_out) const;
  Task<bool> compact(std::vector<Serial> names);
  Task<bool> publish();
  Task<Result<>> collect(Serial name, Haul& haul);
  Task<Result<ByteView>> read(Serial name, uint32_t offset, uint32_t length, const Cargo* expected,
                              Haul& haul);

  Tiers tiers_;
  std::map<Serial, Time> unreadable_until_;
  uint32_t refusals_ = 0;  // In a row.
  Scope scope_;
};

}  // namespace tierswap
