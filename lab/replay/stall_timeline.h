// When a guest stalled, in equal slices of the measured period. It has no pointers, so that it can
// live in shared memory. Its times count from the start of that period.
#pragma once

#include <array>

#include "base/units.h"

namespace tierswap {

class StallTimeline {
 public:
  // `period` is the measured period's length, and is the same in every call.
  void record(Duration period, Duration from, Duration until);
  // Within a slice, the stall is taken to be even.
  Duration between(Duration period, Duration from, Duration until) const;

 private:
  std::array<Duration, 1024> slices_{};
};

}  // namespace tierswap
