// Keeps demotion from running far ahead of the swap-outs that it makes room for. The demoter owns
// it, and only the shard's loop may use it.
//
// Demotions share the drive, the workers and the loop with swap-outs. So a large lack of room, as
// after an outage of the pool, must not be made up all at once. Each byte that guests write earns
// the demoter more than one. That needs no estimate of the pool's latency: the longer demotions
// take, the more of them are under way. See journal/4150.
#pragma once

#include <algorithm>
#include <cmath>
#include <utility>

#include "host/mover/tuning.h"

namespace tierswap {

class DemotionPace {
 public:
  // `total` is what guests have written to local NVM so far.
  void note_written(uint64_t total) {
    const auto added = static_cast<double>(total - std::exchange(written_, total));
    allowance_ =
        std::min<int64_t>(allowance_ + std::llround(tuning::kDemotedPerWrittenByte * added), kFull);
  }
  // Whether another demotion may begin, beside those from so many bytes of extents.
  bool allows_more(uint64_t extent_bytes_under_way) const {
    return allowance_ > 0 || extent_bytes_under_way < tuning::kUnpacedDemotionBytes;
  }
  // One that needed no allowance leaves no debt, or the next storm would have to pay that first.
  void note_begun(uint64_t bytes) {
    if (allowance_ > 0) allowance_ -= static_cast<int64_t>(bytes);
  }

 private:
  static constexpr int64_t kFull = tuning::kMaxDemotionAllowanceBytes;

  uint64_t written_ = 0;
  int64_t allowance_ = kFull;
};

}  // namespace tierswap
