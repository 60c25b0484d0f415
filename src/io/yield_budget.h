// Makes long work on an event loop yield, so that page faults are served meanwhile. The work calls
// step() between its units. It belongs to that work, on its loop.
//
// After each yield, the work may run for as long as the yield took, so it keeps about half of a
// busy loop. With a fixed slice, the cleaner would starve just when every writer waits for the
// space that it frees.
#pragma once

#include <algorithm>

#include "base/task.h"
#include "io/loop.h"
#include "io/tuning.h"

namespace tierswap {

class YieldBudget {
 public:
  explicit YieldBudget(Loop& loop) : loop_(loop), busy_until_(loop.now() + tuning::kMinWorkSlice) {}
  Task<> step() {
    if (!loop_.is_past(busy_until_)) co_return;
    const Time paused = loop_.now();
    co_await loop_.yield();
    busy_until_ = loop_.now() + std::max(loop_.now() - paused, tuning::kMinWorkSlice);
  }

 private:
  Loop& loop_;
  Time busy_until_;
};

}  // namespace tierswap
