// The compactor's policy: which pool segments to compact next. It does no I/O.
//
// Compaction writes each live record twice, so in a roomy pool it waits until most of the space is
// garbage. In a pool that is short of room it takes segments with less garbage, and also moves
// segments to a node whose free space could not otherwise be paired with another's. Whatever room
// the pool has, it merges small segments when there are too many for the index.
#pragma once

#include "host/pool_client/pool_reader.h"
#include "host/pool_client/pool_room.h"

namespace tierswap {

class SourceChooser {
 public:
  struct Limits {
    uint64_t extent_bytes = 0;  // Of the local log, and so the size of a demotion.
    uint64_t max_segments = 0;
  };

  SourceChooser(Loop& loop, SegmentTable& segments, const PoolRoom& room, const PoolReader& reader,
                Limits limits)
      : loop_(loop), segments_(segments), room_(room), reader_(reader), limits_(limits) {}

  // Cheap tests of whether to call choose(), which scans all segments. Compaction is needed if
  // demotion may soon depend on it, and is otherwise optional.
  bool is_needed() const;
  bool is_useful() const;
  Task<std::vector<Serial>> choose(bool is_refilling);
  // The emptiest segments whose records come to at most this many bytes, and to one batch.
  Task<std::vector<Serial>> choose_to_take_back(uint64_t max_bytes);
  // The segment is skipped for a while.
  void note_unreadable(Serial name);
  // Segments with bytes that no node could supply. They are skipped for as long as they are listed.
  std::set<Serial>& damaged() { return damaged_; }

 private:
  // By their share of garbage, the highest first.
  using Candidates = std::multimap<double, const Segment*, std::greater<>>;

  bool is_mostly_garbage() const;
  bool has_too_many_segments() const;
  uint64_t target_batch_bytes() const;
  double garbage_threshold() const;
  bool may_keep_gaps() const;
  // If `must_move` is given, it selects the segments in place of their garbage.
  Task<std::vector<Serial>> choose_for(std::function<bool(const Segment&)> must_move);
  // `garbage_of` gives a segment's share of garbage, or nothing if it does not qualify.
  Task<Candidates> find_emptiest(std::function<std::optional<double>(const Segment&)> garbage_of);
  bool can_be_emptied(const Segment& segment) const;
  uint64_t freed_bytes(const Segment& segment, bool tight) const;
  std::vector<Serial> first_batch(const Candidates& emptiest, bool rebalances) const;

  Loop& loop_;
  SegmentTable& segments_;
  const PoolRoom& room_;
  const PoolReader& reader_;
  Limits limits_;
  std::map<Serial, Time> unreadable_until_;
  std::set<Serial> damaged_;
};

}  // namespace tierswap
