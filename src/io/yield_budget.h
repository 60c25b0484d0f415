// Lets faults in during long work, but keeps about half of a busy loop: a fixed slice each turn
// would starve the mover just when everyone waits for the room that it makes.
#pragma once

#include <algorithm>

#include "base/task.h"
#include "io/loop.h"

namespace tierswap {

class YieldBudget {
 public:
  explicit YieldBudget(Loop& loop) : loop_(loop), busy_until_(loop.now() + kShortestSlice) {}
  Task<> step() {
    if (!loop_.is_past(busy_until_)) co_return;
    const Time paused = loop_.now();
    co_await loop_.yield();
    busy_until_ = loop_.now() + std::max(loop_.now() - paused, kShortestSlice);
  }

 private:
  static constexpr Duration kShortestSlice = 5us;

  Loop& loop_;
  Time busy_until_;
};

}  // namespace tierswap
