// Decides when a write that waits for space or for the pool may be refused. Slowness alone is no
// reason, so the write timeout counts only time without progress. It starts at the first failed
// attempt to serve the write. It starts again after any progress, and after a pause of this
// process, during which no attempt was possible. It stands still while a slow drive is at work.
//
// A NoProgressTimer belongs to whatever makes the attempts, on its loop, and serves all of its
// waiters.
#pragma once

#include <algorithm>
#include <deque>
#include <functional>

#include "base/task.h"
#include "io/loop.h"
#include "io/tuning.h"

namespace tierswap {

struct Deadline {
  Time began;
  Time deadline;  // When it times out if there is no progress at all after `began`.
};

class NoProgressTimer {
 public:
  explicit NoProgressTimer(Loop& loop) : loop_(loop) {}

  void note_failure() {
    if (!pause_detector_) pause_detector_.emplace().spawn(pause_detection_loop());
  }
  void note_progress() { pause_detector_.reset(); }
  // While this holds, an attempt is advancing although an earlier one has failed.
  void count_as_progress(std::function<bool()> is_advancing) {
    is_advancing_ = std::move(is_advancing);
  }
  // The attempts need a drive. This says when the oldest access that is under way began, or kNever.
  void wait_for_drive(std::function<Time()> busy_since) { busy_since_ = std::move(busy_since); }

  // The earliest time at which the write can time out. If that is in the future, ask again then:
  // there may have been progress.
  Time earliest_end(Deadline write) const {
    if (write.deadline == kNever) return kNever;
    const Duration length = std::max(write.deadline - write.began, tuning::kMinNoProgressTimeout);
    if (!pause_detector_ || was_paused()) return std::max(write.began, loop_.now()) + length;
    const Time since = std::max(write.began, stalled_since_);
    Time end = since + length;
    for (const auto [from, until] : slow_accesses_)
      end += std::max(until, since) - std::max(from, since);
    return end;
  }

 private:
  static constexpr Duration kTick = tuning::kProcessPauseThreshold / 4;
  static constexpr Duration kSlowAccessTime = kTick / 4;
  // An attempt takes far fewer accesses, one after another. Without a bound, a slow drive that
  // others keep busy would put a refusal off for ever.
  static constexpr size_t kMaxAwaitedAccesses = 32;

  struct SlowAccess {
    Time from;
    Time until;  // The tick after the last one that saw it.
  };

  bool was_paused() const { return loop_.now() > last_tick_ + tuning::kProcessPauseThreshold; }

  Task<> pause_detection_loop() {
    for (stalled_since_ = loop_.now();;) {
      last_tick_ = loop_.now();
      co_await loop_.sleep(kTick);
      if (was_paused() || is_advancing_()) stalled_since_ = loop_.now();
      note_access(busy_since_());
    }
  }

  void note_access(Time began) {
    const Time now = loop_.now();
    if (began > now - kSlowAccessTime) return;
    if (began != std::exchange(last_slow_access_began_, began)) {
      const Time counted = slow_accesses_.empty() ? began : slow_accesses_.back().until;
      slow_accesses_.push_back({std::max(began, counted)});
    }
    slow_accesses_.back().until = now + kTick;
    if (slow_accesses_.size() > kMaxAwaitedAccesses) slow_accesses_.pop_front();
  }

  Loop& loop_;
  Time stalled_since_;
  Time last_tick_;
  std::function<bool()> is_advancing_ = [] { return false; };
  std::function<Time()> busy_since_ = [] { return kNever; };
  Time last_slow_access_began_ = kNever;
  std::deque<SlowAccess> slow_accesses_;  // The latest ones. They do not overlap.
  std::optional<Scope> pause_detector_;   // Set from a failure until the next progress.
};

}  // namespace tierswap
