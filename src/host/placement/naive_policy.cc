#include "host/placement/naive_policy.h"

#include "host/placement/lrfu_set.h"

namespace tierswap {
namespace {

// Heat is the time of the last use, in milliseconds. It wraps after 49 days.
class RecencyRanking final : public Ranking {
 public:
  void on_swap_out(Heat& heat, Change, Time now) override { heat.bits = stamp(now); }
  void on_swap_in(Heat& heat, Need, Time now) override { heat.bits = stamp(now); }
  void on_free(Heat& heat, Time) override { heat = {}; }

  float warmth(Heat heat, uint32_t, Time now) override {
    const uint32_t age = stamp(now) - heat.bits;
    return heat.bits == 0 ? 0 : 1 / (1 + static_cast<float>(age));
  }

  bool keeps_copy(Heat, Need, Tier) const override { return false; }
  bool caches_read(Heat) const override { return false; }
  bool promotes(Heat, Time) const override { return false; }

 private:
  static uint32_t stamp(Time now) {
    return std::max(static_cast<uint32_t>(now.time_since_epoch() / 1ms), 1U);
  }
};

// A page is scanned twice in a turnover. When each scan outweighs all earlier ones together, pages
// are ordered by their last use, as by LRU.
constexpr HalfLife::Bounds kHalfLifeTurnovers{0.5, 0.5};

class NoPrefetcher final : public Prefetcher {
 public:
  uint32_t on_miss(PageNo, float, std::vector<PageNo>&) override { return 0; }
};

class NaivePolicy final : public Policy {
 public:
  std::unique_ptr<Ranking> make_ranking() override { return std::make_unique<RecencyRanking>(); }

  std::unique_ptr<ResidentSet> make_resident_set(uint32_t pages) override {
    return std::make_unique<LrfuSet>(pages, kHalfLifeTurnovers);
  }

  std::unique_ptr<Prefetcher> make_prefetcher(uint32_t, IsAbsent) override {
    return std::make_unique<NoPrefetcher>();
  }
};

}  // namespace

std::unique_ptr<Policy> make_naive_policy() { return std::make_unique<NaivePolicy>(); }

}  // namespace tierswap
