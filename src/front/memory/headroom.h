// How many frames a guest should have vacant. Too few, and a fault waits for a sync; each one more
// is a page that the guest could have kept. So it follows the rate at which frames are taken.
#pragma once

#include <algorithm>
#include <cmath>

#include "base/units.h"

namespace tierswap {

class Headroom {
 public:
  explicit Headroom(uint32_t most) : most_(most) {}

  void on_frames_taken(uint32_t count, Time now) {
    recent_ = recent_ * std::exp(-seconds(now - last_) / seconds(kMemory)) + count;
    last_ = now;
  }

  // Eviction starts below `low`, and goes on to `high`, so that it works in batches.
  uint32_t low() const { return std::min(kLeast + static_cast<uint32_t>(recent_), most_ / 2 + 1); }
  uint32_t high() const { return std::min(low() + std::max(kLeast, low() / 4), most_); }

 private:
  static constexpr uint32_t kLeast = 16;
  static constexpr Duration kMemory = 30ms;  // Several slow commits.

  uint32_t most_;
  double recent_ = 0;
  Time last_;
};

}  // namespace tierswap
