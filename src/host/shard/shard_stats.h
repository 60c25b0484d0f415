// What a shard counts for its operator, since it started. The shard owns the whole, and gives each
// of its parts only the counters that the part adds to.
#pragma once

#include <array>

#include "base/histogram.h"
#include "host/mover/move_batch.h"

namespace tierswap {

// Of the guests' requests, added up over the shard's VMs.
struct SwapStats {
  struct Reads {
    uint64_t swap_ins = 0;
    Histogram demand_latency;  // Of those that are not prefetches.
  };
  Reads& reads(Tier tier) { return by_tier[std::to_underlying(tier)]; }
  const Reads& reads(Tier tier) const { return by_tier[std::to_underlying(tier)]; }

  std::array<Reads, 3> by_tier;
  Histogram swap_out_latency;
  PrefetchCounts prefetches;
  uint64_t refused = 0;
  uint64_t lost_reads = 0;
  Duration wait_of_former_vms{};
};

struct ShardStats {
  uint64_t corruptions() const { return corrupt_reads + mover.corrupt_records; }

  SwapStats swaps;
  MoverStats mover;
  Histogram grant_latency;
  uint64_t corrupt_reads = 0;  // Of swap-ins from local NVM, and of all reads from the pool.
};

}  // namespace tierswap
