// How much a counter has grown lately, so that old trouble drops out of an operator's sight. It
// reads the counter ten times in each window, and so looks back for up to 1.1 windows. It belongs
// to its loop.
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
    reader_.spawn(keep_reading(loop, window / kSteps));
  }

  uint64_t recent() const { return counter_() - readings_[oldest_]; }

 private:
  static constexpr int kSteps = 10;

  Task<> keep_reading(Loop& loop, Duration step) {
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
