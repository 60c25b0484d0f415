// How many of one guest's evictions may be under way. Under overload more of them only queue, so
// the window closes while swap-outs are slow: guests are then slowed evenly, and no swap-out waits
// long.
#pragma once

#include <algorithm>

#include "base/units.h"

namespace tierswap {

class Window {
 public:
  void on_swap_out(Duration took) {
    pages_ = std::clamp(pages_ + (took > kSlow ? -0.5 : 0.25), kFewest, kMost);
    typical_ += (std::min(took, kOutage) - typical_) / 16;
  }

  uint32_t pages() const { return static_cast<uint32_t>(pages_); }
  // Two batches take turns, so that one is saved while the other is prepared.
  uint32_t batch() const { return pages() / 2; }
  Duration typical_swap_out() const { return typical_; }

 private:
  static constexpr Duration kSlow = 25ms;
  // Waits are scaled by what is typical, so a pause or an outage must not count at its length.
  static constexpr Duration kOutage = 1s;
  static constexpr double kFewest = 4;
  static constexpr double kMost = 64;

  double pages_ = kMost / 2;
  Duration typical_{};
};

}  // namespace tierswap
