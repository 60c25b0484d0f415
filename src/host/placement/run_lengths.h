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

  // How many more pages a run of `length` is likely enough to use, up to `most`.
  uint32_t likely_rest(uint32_t length, uint32_t most) const {
    for (uint32_t next = length + 1; next < reached_.size() && next <= length + most; ++next) {
      if (reached_[next] + 1 < kLikelyEnough * (reached_[length] + 1)) return next - length - 1;
    }
    return most;
  }

 private:
  static constexpr float kLikelyEnough = 0.5F;
  static constexpr uint32_t kRunsPerHalving = 64;

  std::array<float, 64> reached_{};  // A longer run is taken to go on.
  uint32_t runs_ = 0;
};

}  // namespace tierswap
