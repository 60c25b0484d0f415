// Counts items by age, in classes that double in width, exactly and at a fixed cost. Time is in
// ticks, and may wrap.
//
// An item is within level L while its tick and the present one, both shifted right by L, differ by
// at most one. So each level holds two cohorts (groups born in the same shifted tick), and includes
// the levels below it. An item's class is the lowest level that it is within.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

namespace tierswap {

class AgeHistogram {
 public:
  static constexpr int kTickBits = 24;
  static constexpr int kClasses = 16;  // The last has no upper end.

  static int class_of(uint32_t born, uint32_t now) {
    int level = 0;
    while (level < kLevels && cohorts_between(born, now, level) > 1) ++level;
    return level;
  }

  // The ticks that an item spends in a class, on average.
  static float width(int age_class) {
    return 0.75F * static_cast<float>(1 << std::max(age_class, 1));
  }

  void advance(uint32_t now) {
    for (int level = 0; level < kLevels; ++level) {
      const uint32_t passed = cohorts_between(now_, now, level);
      if (passed > 0) cohorts_[level] = {0, passed == 1 ? cohorts_[level][0] : 0};
    }
    now_ = now;
  }

  void add(uint32_t born, int32_t count) {
    total_ += count;
    for (int level = 0; level < kLevels; ++level) {
      const uint32_t cohort = cohorts_between(born, now_, level);
      if (cohort <= 1) cohorts_[level][cohort] += count;
    }
  }

  int64_t total() const { return total_; }
  // An item as old as the clock's period is taken for young, which can make a class seem negative.
  int64_t population(int age_class) const {
    return std::max<int64_t>(within(age_class) - within(age_class - 1), 0);
  }

 private:
  static constexpr int kLevels = kClasses - 1;

  static uint32_t cohorts_between(uint32_t from, uint32_t to, int level) {
    return ((to >> level) - (from >> level)) % (1U << (kTickBits - level));
  }

  int64_t within(int level) const {
    if (level < 0) return 0;
    return level == kLevels ? total_ : int64_t{cohorts_[level][0]} + cohorts_[level][1];
  }

  std::array<std::array<int32_t, 2>, kLevels> cohorts_{};  // The present one, and the one before.
  int64_t total_ = 0;
  uint32_t now_ = 0;
};

}  // namespace tierswap
