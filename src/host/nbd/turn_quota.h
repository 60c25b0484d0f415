// Bounds the pages that one VM starts to read, or to write, in one turn of the loop. The VM's
// DiskPages owns it, and only the shard's loop may use it.
//
// The loop runs whatever is ready, so without a bound a turn would grow with all that the busiest
// VM has in flight. Another VM's swap-out takes many turns, and would grow with it. The
// bound costs a VM nothing while the loop has time, because the next turn then follows at once.
#pragma once

#include <list>

#include "base/deferred.h"
#include "base/task.h"
#include "host/nbd/tuning.h"
#include "io/loop.h"

namespace tierswap::nbd {

class TurnQuota {
 public:
  explicit TurnQuota(Loop& loop) : loop_(loop) {}

  // Returns when the pages may be started. Callers are served in order.
  Task<> take(uint32_t pages) {
    if (!waiters_.empty() || is_spent()) {
      const auto position = waiters_.emplace(waiters_.end());
      const Deferred leave([&] { waiters_.erase(position); });
      co_await position->future();
    }
    taken_pages_ += pages;
    if (refilling_.size() == 0) refilling_.spawn(refill_loop());
  }

 private:
  bool is_spent() const { return taken_pages_ >= tuning::kNbdPagesPerTurn; }

  Task<> refill_loop() {
    while (taken_pages_ > 0) {
      co_await loop_.yield();
      taken_pages_ = 0;
      while (!waiters_.empty() && !is_spent()) Promise<>(waiters_.front()).set();
    }
  }

  Loop& loop_;
  uint32_t taken_pages_ = 0;
  std::list<Promise<>> waiters_;
  Scope refilling_;  // Empty unless pages were taken in this turn.
};

}  // namespace tierswap::nbd
