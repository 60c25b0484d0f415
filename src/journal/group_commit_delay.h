// Decides how long a commit waits for company. However little it holds, a commit costs a sync, a
// frame and two visits from the loop. Guests wait for their reads but write ahead of need, so while
// there are reads, small commits keep their distance. A writer that is alone never waits.
#pragma once

#include "base/units.h"

namespace tierswap {

class GroupCommitDelay {
 public:
  static constexpr size_t kEnoughWaiters = 16;

  // `waiters` counts those that it has answered, and those that came meanwhile.
  void note_commit(Time began, size_t waiters) {
    quiet_until_ = waiters > 1 && waiters < kEnoughWaiters ? began + kSpacing : Time();
  }
  void note_read(Time now) { reading_until_ = now + kReadsLast; }

  // When the next commit starts, unless it has enough waiters sooner.
  Time next_start(Time now) const { return now < reading_until_ ? quiet_until_ : now; }

 private:
  static constexpr Duration kSpacing = 1ms;
  static constexpr Duration kReadsLast = 10ms;

  Time quiet_until_;
  Time reading_until_;
};

}  // namespace tierswap
