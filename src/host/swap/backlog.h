// The victims that a shard's pagers have chosen and not yet seen saved. More than it can save in a
// moment would only queue, protected against their guests and ahead of those that are needed. So
// the limit is what it has lately saved in such a moment, which grows for as long as that is quick.
#pragma once

#include <algorithm>
#include <cmath>

#include "base/units.h"

namespace tierswap {

class Backlog {
 public:
  static constexpr uint32_t kLeastLimit = 48;

  explicit Backlog(uint32_t least_limit = kLeastLimit) : least_limit_(least_limit) {}

  // One pager's part.
  class Share {
   public:
    explicit Share(Backlog& backlog) : backlog_(backlog) {}
    Share(const Share&) = delete;
    ~Share() { backlog_.pages_ -= pages_; }

    void add(uint32_t pages) {
      pages_ += pages;
      backlog_.pages_ += pages;
    }
    // What the other pagers leave of the limit. A pager's own victims are bounded by its window.
    double room(Time now) const {
      return std::max(backlog_.least_limit_, backlog_.ended_lately(now)) -
             (backlog_.pages_ - pages_);
    }
    void end_one(Time now) {
      --pages_;
      --backlog_.pages_;
      backlog_.ended_ = backlog_.ended_lately(now) + 1;
      backlog_.last_end_ = now;
    }

   private:
    Backlog& backlog_;
    uint32_t pages_ = 0;
  };

 private:
  static constexpr Duration kMoment = 12ms;

  double ended_lately(Time now) const {
    return ended_ * std::exp(-seconds(now - last_end_) / seconds(kMoment));
  }

  double least_limit_;
  uint32_t pages_ = 0;
  double ended_ = 0;
  Time last_end_;
};

}  // namespace tierswap
