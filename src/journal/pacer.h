// Decides how long a commit waits for company. A commit costs a sync, a frame and two visits from
// the loop however little it holds, so it waits briefly if more changes are likely to come. A
// writer that is alone never waits.
#pragma once

#include <algorithm>

#include "base/units.h"

namespace tierswap {

class Pacer {
 public:
  // The next commit starts when it has this many waiters, or else at this time.
  struct Plan {
    size_t waiters = 0;
    Time latest;
  };

  // `waiters` counts those that it has answered, and those that came meanwhile.
  void note_commit(Time began, Time ended, size_t waiters) {
    began_ = began;
    ended_ = ended;
    waiters_ = waiters;
  }
  void note_read(Time now) { reading_until_ = now + kReadsLast; }

  Plan plan(Time now) const {
    if (waiters_ <= 1) return {};
    // Writers that were just answered are about to come back.
    const Plan usual{waiters_, ended_ + std::min((ended_ - began_) / 2, kLongestWait)};
    if (now >= reading_until_ || waiters_ >= kWorthACommit) return usual;
    // Guests wait for reads, but write ahead of need.
    return {kWorthACommit, std::max(usual.latest, began_ + kLongestWait)};
  }

 private:
  static constexpr Duration kLongestWait = 1ms;
  static constexpr Duration kReadsLast = 10ms;
  static constexpr size_t kWorthACommit = 16;

  Time began_;
  Time ended_;
  size_t waiters_ = 0;
  Time reading_until_;
};

}  // namespace tierswap
