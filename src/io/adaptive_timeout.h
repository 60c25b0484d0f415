// A timeout that follows the mean and the deviation of recent response times, as TCP's
// retransmission timeout does. It says how long to wait before sending a hedged request to another
// node. Hedging helps when one node is slow. When all are, a fixed timeout would double their load
// and keep them slow.
//
// It is a plain value with no thread of its own.
#pragma once

#include <algorithm>

#include "base/units.h"

namespace tierswap {

class AdaptiveTimeout {
 public:
  AdaptiveTimeout(Duration min, Duration max) : min_(min), max_(max) {}

  // Each sample is capped at twice the timeout, since one outlier says little about the next.
  void note_answer(Duration took) {
    took = std::min(took, 2 * get());
    deviation_ += (std::chrono::abs(took - mean_) - deviation_) / 4;
    mean_ += (took - mean_) / 8;
  }

  Duration get() const { return std::clamp(2 * mean_ + 4 * deviation_, min_, max_); }

 private:
  Duration min_;
  Duration max_;

  Duration mean_{};
  Duration deviation_{};
};

}  // namespace tierswap
