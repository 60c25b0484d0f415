// Reports how much a counter has grown within a sliding window, so that old errors drop out of a
// node's status. It samples the counter ten times in each window, so it covers up to 1.1 windows.
// It belongs to its loop.
#pragma once

#include <array>

#include "base/task.h"
#include "io/loop.h"

namespace tierswap {

class WindowedCounter {
 public:
  // The counter starts at zero, and never falls.
  WindowedCounter(Loop& loop, Duration window, std::function<uint64_t()> counter)
      : counter_(std::move(counter)) {
    reader_.spawn(sampling_loop(loop, window / kSteps));
  }

  uint64_t recent() const { return counter_() - readings_[oldest_]; }

 private:
  static constexpr int kSteps = 10;

  Task<> sampling_loop(Loop& loop, Duration step) {
    for (;; oldest_ = (oldest_ + 1) % readings_.size()) {
      co_await loop.sleep(step);
      readings_[oldest_] = counter_();
    }
  }

  std::function<uint64_t()> counter_;
  std::array<uint64_t, kSteps + 1> readings_{};
  size_t oldest_ = 0;
  Scope reader_;
};

}  // namespace tierswap
