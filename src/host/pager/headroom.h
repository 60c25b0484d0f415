// How many frames a guest should have vacant. Too few, and a fault waits for a sync; each one more
// is a page that the guest could have kept. So it follows the largest recent burst of demand.
#pragma once

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/units.h"

namespace tierswap {

class Headroom {
 public:
  explicit Headroom(uint32_t most) : most_(most) {}

  // A burst is all that is wanted while a swap-out is under way, which in a storm is long.
  void on_frame_wanted(Time now, Duration swap_out) {
    const double quiet = seconds(now - std::exchange(last_, now));
    const Duration burst_time = std::clamp(2 * swap_out, kShortestBurst, kLongestBurst);
    burst_ = burst_ * std::exp(-quiet / seconds(burst_time)) + 1;
    peak_ = std::max(burst_, peak_ * std::exp(-quiet / seconds(kPeakTime)));
  }

  // Eviction starts below `low`, and goes on to `high`, so that it works in batches.
  uint32_t low() const { return std::min(kLeast + static_cast<uint32_t>(peak_), most_ / 2 + 1); }
  uint32_t high() const { return std::min(low() + std::max(kLeast, low() / 4), most_); }

 private:
  static constexpr uint32_t kLeast = 16;
  static constexpr Duration kShortestBurst = 10ms;
  static constexpr Duration kLongestBurst = 3s;
  static constexpr Duration kPeakTime = 10s;

  uint32_t most_;
  double burst_ = 0;
  double peak_ = 0;

  Time last_;
};

}  // namespace tierswap
