// Rivals of Streams and Regions, for the evaluator.
#pragma once

#include <algorithm>
#include <deque>

#include "placement/policy.h"

namespace tierswap {

class MissPrefetcher : public Prefetcher {
 public:
  explicit MissPrefetcher(uint32_t pages) : pages_(pages) {}
  void on_tick(Time, std::vector<PageNo>&) override {}
  Time next_tick() const override { return kNever; }

 protected:
  void want(int64_t page, std::vector<PageNo>& wanted) const {
    if (page >= 0 && page < pages_) wanted.push_back(page);
  }

 private:
  uint32_t pages_;
};

// The aligned eight pages around every miss.
class ClusterPrefetcher final : public MissPrefetcher {
 public:
  using MissPrefetcher::MissPrefetcher;
  void on_miss(PageNo page, Time, std::vector<PageNo>& wanted) override {
    for (PageNo other = page & ~7U; other <= (page | 7); ++other) want(other, wanted);
  }
};

// One trend for the whole guest: the step that most of the last few misses took.
class TrendPrefetcher final : public MissPrefetcher {
 public:
  using MissPrefetcher::MissPrefetcher;
  void on_miss(PageNo page, Time, std::vector<PageNo>& wanted) override {
    const bool followed = depth_ > 0 && page == last_ + trend_ * (depth_ + 1);
    steps_.push_back(followed ? trend_ : page - last_);
    if (steps_.size() > 8) steps_.pop_front();
    last_ = page;
    const auto most = std::ranges::find_if(
        steps_, [&](int64_t step) { return std::ranges::count(steps_, step) >= 4; });
    depth_ = most == steps_.end() ? 0 : followed ? std::min(2 * depth_, 64) : 8;
    if (depth_ > 0) trend_ = *most;
    for (int step = 1; step <= depth_; ++step) want(page + step * trend_, wanted);
  }

 private:
  std::deque<int64_t> steps_;
  int64_t last_ = 0;
  int64_t trend_ = 0;
  int depth_ = 0;
};

// Replays the misses that followed last time, once two in a row have come as they did then.
class ReplayPrefetcher {
 public:
  explicit ReplayPrefetcher(uint32_t pages) : seen_at_(pages), history_(4 * pages) {}
  void on_miss(PageNo page, std::vector<PageNo>& wanted) {
    const uint64_t then = seen_at_[page];
    const bool repeats =
        then != 0 && count_ - then < history_.size() && then > expected_ && then <= expected_ + 4;
    const int depth = repeats ? 16 : 0;
    append(page);
    expected_ = then;
    for (int step = 0; step < depth && expected_ + 1 < count_; ++step) {
      wanted.push_back(history_[++expected_ % history_.size()]);
      append(wanted.back());
    }
  }

 private:
  void append(PageNo page) {
    history_[++count_ % history_.size()] = page;
    seen_at_[page] = count_;
  }

  std::vector<uint64_t> seen_at_;
  std::vector<PageNo> history_;
  uint64_t count_ = 0;
  uint64_t expected_ = 0;
};

}  // namespace tierswap
