// How long one guest's runs have turned out to be. It is learnt from misses as well as from
// prefetched pages, so a prefetcher that has switched itself off can switch itself on again.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>

namespace tierswap {

class RunLengths {
 public:
  // A run has grown to `length`. Called for each length in turn, from two.
  void count(uint32_t length) {
    if (length < kMaxLength && length % class_width(length) == 0) reached_[class_of(length)] += 1;
    if (length == 2 && ++runs_ % kRunsPerHalving == 0) {
      for (float& runs : reached_) runs /= 2;
    }
  }

  // How many more pages a run of `length` will use with at least this chance. Whatever earlier runs
  // did, this one may end at any time, so the answer is also bounded by the odds against that.
  uint32_t likely_rest(uint32_t length, float chance) const {
    length = std::min(length, kMaxLength);
    const auto most =
        static_cast<uint32_t>(static_cast<float>(length) * kGrowthAtEvenOdds * (1 / chance - 1));
    for (uint32_t next = length - length % class_width(length);;) {
      next += class_width(next);
      if (next >= kMaxLength || next > length + most) return most;
      if (reached_[class_of(next)] + 1 < chance * (reached_[class_of(length)] + 1)) {
        return next - length - 1;
      }
    }
  }

 private:
  static constexpr uint32_t kMaxLength = 4096;  // A longer run is taken to go on.
  static constexpr float kGrowthAtEvenOdds = 2;
  static constexpr uint32_t kRunsPerHalving = 64;

  // Lengths are counted in classes: one for each up to 32, and then 16 for each doubling.
  static uint32_t class_width(uint32_t length) { return std::max(std::bit_floor(length) / 16, 1U); }
  static uint32_t class_of(uint32_t length) {
    return 16 * std::countr_zero(class_width(length)) + length / class_width(length);
  }

  std::array<float, 144> reached_{};  // By class, below kMaxLength.
  uint32_t runs_ = 0;
};

}  // namespace tierswap
