// Tells whether an access to a disk has hung. It counts only the time in which its loop has run, so
// a process that was paused or starved does not blame its disk. Only that loop may use it.
#pragma once

#include <deque>

#include "base/task.h"
#include "io/loop.h"

namespace tierswap {

class HangWatch {
 public:
  HangWatch(Loop& loop, Duration limit) : loop_(loop), limit_(limit) { scope_.spawn(tick_loop()); }

  // For an access that is still open, or has just ended.
  bool has_hung(Time began) const { return began < std::min(loop_.now() - limit_, ticks_.front()); }

 private:
  static constexpr int kTicksPerLimit = 10;  // A pause of any length counts as one of these.

  Task<> tick_loop() {
    for (;;) {
      co_await loop_.sleep(limit_ / kTicksPerLimit);
      ticks_.pop_front();
      ticks_.push_back(loop_.now());
    }
  }

  Loop& loop_;
  Duration limit_;
  std::deque<Time> ticks_ = std::deque<Time>(kTicksPerLimit, loop_.now());
  Scope scope_;
};

}  // namespace tierswap
