// Keeps room ready for new records on local NVM. The shard owns one, which works in the background
// on the shard's loop.
//
// It *sweeps* the extent with the most to gain: it reads it, drops its swap-cache copies if there
// is little garbage, and opens the gaps between the records that stay. That writes no page. Only if
// the gaps would be too small, or a whole extent is needed, does it *evacuate* the extent instead,
// by moving those records elsewhere. A damaged record is never moved or given up.
//
// While swap-outs are calm it does not count the storm reserve as room, and it evacuates extents at
// leisure to refill that; see spare_room.h.
#pragma once

#include "host/mover/demoter.h"
#include "host/store/dram_tier.h"

namespace tierswap {

class Cleaner {
 public:
  Cleaner(Loop& loop, Index& index, IndexWriter& index_writer, const DramTier& dram,
          LocalLog& local, Demoter& demoter, MoverStats& stats);

 private:
  struct Victim {
    ExtentId id{};
    uint64_t close_sequence = 0;
    uint32_t gain = 0;           // The bytes that it is expected to give.
    uint32_t wanted_length = 0;  // As in LocalLog::Shortage.
  };
  struct Sweep;

  Task<> cleaning_loop();
  LocalLog::Shortage shortage() const;
  Task<> reserve_loop();
  Task<> free_an_extent();
  std::optional<Victim> choose(uint32_t wanted_length);
  Task<> clean(Victim victim);
  Task<> await_change(ExtentId extent);
  Task<> check_records(Sweep& sweep);
  Task<> reread(MovedRecord& record, Sweep& sweep);
  bool drop_copies(Sweep& sweep);
  bool has_stayed_closed(const Victim& victim) const;
  bool should_evacuate(const Sweep& sweep) const;
  Task<> move(const std::vector<MovedRecord>& records);
  Task<bool> reopen(Sweep& sweep);

  Loop& loop_;
  Index& index_;
  IndexWriter& index_writer_;
  const DramTier& dram_;
  LocalLog& local_;
  Demoter& demoter_;
  MoverStats& stats_;
  std::minstd_rand random_;
  uint32_t in_progress_ = 0;
  uint64_t expected_bytes_ = 0;  // From the sweeps that are in progress.
  std::set<ExtentId> excluded_;  // Those being cleaned, and those that are skipped for a while.
  Scope scope_;
};

}  // namespace tierswap
