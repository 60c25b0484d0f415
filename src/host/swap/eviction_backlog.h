// Counts the victims that all of a shard's pagers have chosen and that are not yet saved. The shard
// owns it, and only its loop may use it.
//
// Victims beyond what the shard can save within a few milliseconds would only queue,
// write-protected against their guests and ahead of more urgent ones. So the limit is the number
// that it has recently saved in such a time, which grows for as long as saving stays fast.
#pragma once

#include <algorithm>
#include <cmath>

#include "host/swap/tuning.h"

namespace tierswap {

class EvictionBacklog {
 public:
  explicit EvictionBacklog(uint32_t min_limit = tuning::kMinEvictionBacklogPages)
      : min_limit_(min_limit) {}

  // One pager's victims. They leave the backlog when it is destroyed.
  class Share {
   public:
    explicit Share(EvictionBacklog& backlog) : backlog_(backlog) {}
    Share(const Share&) = delete;
    ~Share() { backlog_.pages_ -= pages_; }

    void add(uint32_t pages) {
      pages_ += pages;
      backlog_.pages_ += pages;
    }
    void withdraw(uint32_t pages) {
      pages_ -= pages;
      backlog_.pages_ -= pages;
    }
    // What the other pagers leave of the limit. A pager's own victims are bounded by its window.
    double room(Time now) const {
      return std::max(backlog_.min_limit_, backlog_.recently_finished(now)) -
             (backlog_.pages_ - pages_);
    }
    void finish_one(Time now) {
      withdraw(1);
      backlog_.finished_ = backlog_.recently_finished(now) + 1;
      backlog_.last_finish_ = now;
    }

   private:
    EvictionBacklog& backlog_;
    uint32_t pages_ = 0;
  };

 private:
  // A count of finished evictions that decays exponentially.
  double recently_finished(Time now) const {
    return finished_ *
           std::exp(-seconds(now - last_finish_) / seconds(tuning::kEvictionBacklogTime));
  }

  double min_limit_;
  uint32_t pages_ = 0;
  double finished_ = 0;
  Time last_finish_;
};

}  // namespace tierswap
