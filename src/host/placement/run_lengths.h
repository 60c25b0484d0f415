// How long one guest's runs have turned out to be. It is learnt from misses as well as from
// prefetched pages, so a prefetcher that has switched itself off can switch itself on again.
#pragma once

#include <array>
#include <cstdint>

namespace tierswap {

class RunLengths {
 public:
  // A run has grown to `length`. Called for each length in turn, from two.
  void count(uint32_t length) {
    if (length < reached_.size()) reached_[length] += 1;
    if (length == 2 && ++runs_ % kRunsPerHalving == 0) {
      for (float& runs : reached_) runs /= 2;
    }
  }

  // How many more pages a run of `length` will use with at least this chance. Whatever earlier runs
  // did, this one may end at any time, so the answer is also bounded by the odds against that.
  uint32_t likely_rest(uint32_t length, float chance) const {
    const auto most =
        static_cast<uint32_t>(static_cast<float>(length) * kGrowthAtEvenOdds * (1 / chance - 1));
    for (uint32_t next = length + 1; next < reached_.size() && next <= length + most; ++next) {
      if (reached_[next] + 1 < chance * (reached_[length] + 1)) return next - length - 1;
    }
    return most;
  }

 private:
  static constexpr float kGrowthAtEvenOdds = 1.5;
  static constexpr uint32_t kRunsPerHalving = 64;

  std::array<float, 64> reached_{};
  uint32_t runs_ = 0;
};

}  // namespace tierswap
