// Decides how long a commit waits for more changes to join it. However small it is, a commit costs
// a sync, a frame and two turns of the loop. Guests wait for their reads, but write pages out ahead
// of need. So while there are reads, small commits are spaced apart. A lone writer never waits. It
// belongs to the journal.
#pragma once

#include "base/units.h"
#include "journal/tuning.h"

namespace tierswap {

class GroupCommitDelay {
 public:
  // `waiters` counts the commit's own waiters, and those that arrived while it was written.
  void note_commit(Time began, size_t waiters) {
    quiet_until_ = waiters > 1 && waiters < tuning::kGroupCommitEnoughWaiters
                       ? began + tuning::kGroupCommitSpacing
                       : Time();
  }
  void note_read(Time now) { reading_until_ = now + tuning::kRecentReadWindow; }

  // When the next commit starts, unless it has enough waiters sooner.
  Time next_start(Time now) const { return now < reading_until_ ? quiet_until_ : now; }

 private:
  Time quiet_until_;
  Time reading_until_;
};

}  // namespace tierswap
