// Candidates for eviction: keeps the lowest-ranked of the pages that it is offered, up to a fixed
// number, in one bucket for each rank.
#pragma once

#include <array>
#include <bit>
#include <vector>

#include "base/ids.h"

namespace tierswap {

class VictimList {
 public:
  static constexpr int kRanks = 64;

  explicit VictimList(uint32_t capacity) : room_(capacity) {}

  // kRanks if it is empty.
  int lowest_rank() const { return std::countr_zero(occupied_); }

  void offer(PageNo page, int rank) {
    if (room_ == 0) {
      const int highest = kRanks - 1 - std::countl_zero(occupied_);
      if (rank >= highest) return;
      take(highest);
    }
    pages_[rank].push_back(page);
    occupied_ |= uint64_t{1} << rank;
    --room_;
  }

  // Removes the page of this rank that was offered last. There must be one.
  PageNo take(int rank) {
    const PageNo page = pages_[rank].back();
    pages_[rank].pop_back();
    if (pages_[rank].empty()) occupied_ &= ~(uint64_t{1} << rank);
    ++room_;
    return page;
  }

 private:
  std::array<std::vector<PageNo>, kRanks> pages_;
  uint64_t occupied_ = 0;  // A bit for each rank.
  uint32_t room_;
};

}  // namespace tierswap
