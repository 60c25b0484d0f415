// A sum whose terms fade exponentially. At a steady rate it is what was added in one time constant.
#pragma once

#include <cmath>

#include "base/units.h"

namespace tierswap {

class FadingSum {
 public:
  explicit FadingSum(Duration time_constant) : time_constant_(time_constant) {}

  void set_time_constant(Duration time_constant, Time now) {
    add(0, now);
    time_constant_ = time_constant;
  }
  void add(uint64_t amount, Time now) {
    sum_ = get(now) + amount;
    as_of_ = now;
  }
  uint64_t get(Time now) const {
    const double left = std::exp(-std::max(seconds(now - as_of_), 0.0) / seconds(time_constant_));
    return static_cast<uint64_t>(static_cast<double>(sum_) * left);
  }

 private:
  Duration time_constant_;
  uint64_t sum_ = 0;
  Time as_of_;
};

}  // namespace tierswap
