// When a waiting change may be refused. Slowness is no reason: its hold runs only while what it
// waits for is blocked, which takes an attempt that failed, and since then neither progress nor a
// pause of this process, in which it could make no other.
#pragma once

#include <algorithm>

#include "base/task.h"
#include "io/loop.h"

namespace tierswap {

struct Deadline {
  Time began;
  Time deadline;  // If it is blocked from the start.
};

class NoProgressTimer {
 public:
  explicit NoProgressTimer(Loop& loop) : loop_(loop) {}

  void note_failure() {
    if (!watch_) watch_.emplace().spawn(watch_for_pauses());
  }
  void note_progress() { watch_.reset(); }

  // If that is still to come, ask again then: there may have been progress.
  Time earliest_end(Deadline hold) const {
    if (hold.deadline == kNever) return kNever;
    const Duration length = std::max(hold.deadline - hold.began, kShortestHold);
    return std::max(hold.began, watch_ && !was_paused() ? since_ : loop_.now()) + length;
  }

 private:
  static constexpr Duration kShortestHold = 1ms;
  static constexpr Duration kShortestPause = 1s;

  bool was_paused() const { return loop_.now() > last_look_ + kShortestPause; }

  Task<> watch_for_pauses() {
    for (since_ = loop_.now();;) {
      last_look_ = loop_.now();
      co_await loop_.sleep(kShortestPause / 4);
      if (was_paused()) since_ = loop_.now();
    }
  }

  Loop& loop_;
  Time since_;
  Time last_look_;
  std::optional<Scope> watch_;  // While it is blocked.
};

}  // namespace tierswap
