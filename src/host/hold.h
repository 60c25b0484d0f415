// When a waiting change may be refused. Slowness is no reason: its hold runs only while what it
// waits for is blocked, which takes an attempt that failed and no progress since.
#pragma once

#include <algorithm>

#include "base/units.h"

namespace tierswap {

struct Hold {
  Time began;
  Time deadline;  // If it is blocked from the start.
};

class Blockage {
 public:
  void note_setback(Time now) { since_ = std::min(since_, now); }
  void note_progress() { since_ = kNever; }

  // If that is still to come, ask again then: there may have been progress.
  Time earliest_end(Hold hold, Time now) const {
    if (hold.deadline == kNever) return kNever;
    const Duration length = std::max(hold.deadline - hold.began, kShortestHold);
    return std::max(hold.began, std::min(since_, now)) + length;
  }

 private:
  static constexpr Duration kShortestHold = 1ms;

  Time since_ = kNever;
};

}  // namespace tierswap
