// Rivals of RateRanking, for the evaluator and the benchmark.
#pragma once

#include <cmath>

#include "placement/rate_ranking.h"

namespace tierswap {

// A count of each page's own swap-ins, halved every 30 s, kept as the time at which it would be
// one.
class CountRanking final : public Ranking {
 public:
  void on_swap_out(Heat& heat, Time now) override { add(heat, 0.25, now); }
  void on_swap_in(Heat& heat, Need need, Time now) override {
    add(heat, need == Need::prefetch ? 0.1 : 1, now);
  }
  void on_free(Heat& heat, Time) override { heat = {}; }
  float warmth(Heat heat, uint32_t, Time now) override {
    return static_cast<float>(count(heat, now));
  }
  bool keeps_copy(Heat, Need, Tier) const override { return true; }
  bool caches_read(Heat) const override { return false; }
  bool promotes(Heat, Time) const override { return false; }

 private:
  static constexpr double kHalfLifeMs = 30'000;
  static uint32_t stamp(Time now) { return now.time_since_epoch() / 1ms; }
  static double count(Heat heat, Time now) {
    return heat.bits == 0 ? 0
                          : std::exp2(static_cast<int32_t>(heat.bits - stamp(now)) / kHalfLifeMs);
  }
  static void add(Heat& heat, double uses, Time now) {
    heat.bits = stamp(now) + static_cast<int32_t>(kHalfLifeMs * std::log2(count(heat, now) + uses));
  }
};

// One rate for the whole VM: its swap-ins over its stored pages.
class VmRanking final : public Ranking {
 public:
  void on_swap_out(Heat& heat, Time) override { stored_ += 1 - std::exchange(heat.bits, 1); }
  void on_swap_in(Heat& heat, Need need, Time now) override {
    on_free(heat, now);
    cost_ = cost(now) + (need == Need::prefetch ? 0.1 : 1);
    last_ = now;
  }
  void on_free(Heat& heat, Time) override { stored_ -= std::exchange(heat.bits, 0); }
  float warmth(Heat, uint32_t bytes, Time now) override {
    return static_cast<float>((cost(now) + 1) / (stored_ + 1) / bytes);
  }
  bool keeps_copy(Heat, Need, Tier) const override { return true; }
  bool caches_read(Heat) const override { return false; }
  bool promotes(Heat, Time) const override { return false; }

 private:
  double cost(Time now) const { return cost_ * std::exp(-seconds(now - last_) / 4); }

  uint32_t stored_ = 0;
  double cost_ = 0;
  Time last_;
};

// RateRanking, but every page read from the pool comes back.
class EagerRanking final : public Ranking {
 public:
  void on_swap_out(Heat& heat, Time now) override { rates_.on_swap_out(heat, now); }
  void on_swap_in(Heat& heat, Need need, Time now) override { rates_.on_swap_in(heat, need, now); }
  void on_free(Heat& heat, Time now) override { rates_.on_free(heat, now); }
  float warmth(Heat heat, uint32_t bytes, Time now) override {
    return rates_.warmth(heat, bytes, now);
  }
  bool keeps_copy(Heat, Need, Tier) const override { return true; }
  bool caches_read(Heat heat) const override { return rates_.caches_read(heat); }
  bool promotes(Heat, Time) const override { return true; }

 private:
  RateRanking rates_;
};

}  // namespace tierswap
