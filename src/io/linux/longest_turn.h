// The longest time for which a loop has recently been unable to take a new request. Only that loop
// records turns. Any thread may read the result, so it can be reported while the loop is stuck.
#pragma once

#include <array>
#include <atomic>

#include "io/linux/tuning.h"

namespace tierswap {

class LongestTurn {
 public:
  void record(Time ended, Duration took) {
    const int64_t number = window_of(ended);
    Window& window = windows_[number % windows_.size()];
    if (window.number == number && window.longest.load() >= took) return;
    window.longest = took;
    window.number = number;
  }

  // In this window and the one before it.
  Duration recent(Time now) const {
    Duration longest{};
    for (const Window& window : windows_) {
      if (window.number + 1 >= window_of(now)) longest = std::max(longest, window.longest.load());
    }
    return longest;
  }

 private:
  struct Window {
    std::atomic<int64_t> number = 0;
    std::atomic<Duration> longest{};
  };

  static int64_t window_of(Time time) {
    return time.time_since_epoch() / tuning::kLongestTurnWindow;
  }

  std::array<Window, 2> windows_;
};

}  // namespace tierswap
