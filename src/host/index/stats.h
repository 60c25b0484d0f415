// What a shard counts. Its parts add to these as they go.
#pragma once

#include <array>

#include "base/histogram.h"
#include "base/ids.h"

namespace tierswap {

struct ShardStats {
  struct Reads {
    uint64_t swap_ins = 0;
    Histogram demand;
  };
  Reads& reads(Tier tier) { return by_tier[std::to_underlying(tier)]; }

  std::array<Reads, 3> by_tier;
  Histogram swap_out;
  Histogram grant;
  uint64_t refused = 0;
  uint64_t lost_reads = 0;
  uint64_t corrupt_reads = 0;
  uint64_t cleaned_bytes = 0;
  uint64_t demoted_bytes = 0;
  uint64_t promoted_bytes = 0;
  uint64_t compacted_bytes = 0;
  uint64_t pingpong_bytes = 0;
};

}  // namespace tierswap
