// The one source of chance in a simulation. The standard distributions differ between libraries,
// so they are not used: a seed means the same run everywhere.
#pragma once

#include <bit>
#include <initializer_list>
#include <random>

#include "base/units.h"

namespace tierswap::sim {

class Random {
 public:
  explicit Random(uint64_t seed) : engine_(seed) {}

  uint64_t next() { return engine_(); }
  uint64_t below(uint64_t bound) { return next() % bound; }
  uint64_t between(uint64_t low, uint64_t high) { return low + below(high - low + 1); }
  bool chance(double p) { return p > 0 && static_cast<double>(next() >> 11) < p * 0x1p53; }

  // Every order of magnitude in the range is about as likely.
  uint64_t spread(uint64_t low, uint64_t high) {
    const uint64_t top = uint64_t{1} << between(std::bit_width(low), std::bit_width(high));
    return between(std::max(low, top / 2), std::min(high, top - 1));
  }
  Duration spread(Duration low, Duration high) {
    return Duration(spread(low.count(), high.count()));
  }

  // From `time` to twice that.
  Duration stretch(Duration time) { return time + Duration(below(time.count() + 1)); }

  template <class T>
  T one_of(std::initializer_list<T> choices) {
    return choices.begin()[below(choices.size())];
  }
  auto& pick(auto& items) { return *std::next(items.begin(), below(items.size())); }

 private:
  std::mt19937_64 engine_;
};

}  // namespace tierswap::sim
