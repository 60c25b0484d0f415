#include "placement/heat_policy.h"

#include "placement/learning_set.h"
#include "placement/naive_policy.h"
#include "placement/regions.h"
#include "placement/rival_prefetchers.h"
#include "placement/rival_rankings.h"
#include "placement/rival_sets.h"
#include "placement/streams.h"

namespace tierswap {
namespace {

// Streams explain what misses they can, and regions get the rest.
class HeatPrefetcher final : public Prefetcher {
 public:
  HeatPrefetcher(uint32_t pages, ResidentSet* resident, const std::string& variant)
      : streams_(pages, resident), ticks_(!variant.contains("+noticks")) {
    if (resident != nullptr && !variant.contains("+noregions")) regions_.emplace(pages, *resident);
    if (variant.contains("+replay")) replay_.emplace(pages);
  }

  void on_miss(PageNo page, Time now, std::vector<PageNo>& wanted) override {
    if (streams_.on_miss(page, now, wanted)) return;
    if (regions_) regions_->on_miss(page, wanted);
    if (replay_) replay_->on_miss(page, wanted);
  }
  void on_tick(Time now, std::vector<PageNo>& wanted) override { streams_.on_tick(now, wanted); }
  Time next_tick() const override { return ticks_ ? streams_.next_tick() : kNever; }

 private:
  Streams streams_;
  std::optional<Regions> regions_;
  std::optional<ReplayPrefetcher> replay_;
  bool ticks_;
};

class HeatPolicy final : public Policy {
 public:
  explicit HeatPolicy(std::string_view variant) : variant_(variant) {}

  std::unique_ptr<Ranking> make_ranking() override {
    if (has("+lru")) return naive_->make_ranking();
    if (has("+count")) return std::make_unique<CountRanking>();
    if (has("+vm")) return std::make_unique<VmRanking>();
    if (has("+eager")) return std::make_unique<EagerRanking>();
    return std::make_unique<RateRanking>();
  }

  std::unique_ptr<ResidentSet> make_resident_set(uint32_t pages, uint32_t limit,
                                                 AccessBits* accessed) override {
    if (has("+clock")) return std::make_unique<QueuesSet>(pages, limit, 0, accessed);
    if (has("+s3fifo")) return std::make_unique<QueuesSet>(pages, limit, limit / 10, accessed);
    if (has("+lfu")) return std::make_unique<FrequencySet>(pages, accessed);
    return std::make_unique<LearningSet>(pages, accessed, has("+gittins"));
  }

  std::unique_ptr<Prefetcher> make_prefetcher(uint32_t pages, ResidentSet* resident) override {
    if (has("+noprefetch")) return naive_->make_prefetcher(pages, resident);
    if (has("+cluster")) return std::make_unique<ClusterPrefetcher>(pages);
    if (has("+trend")) return std::make_unique<TrendPrefetcher>(pages);
    return std::make_unique<HeatPrefetcher>(pages, resident, variant_);
  }

 private:
  bool has(std::string_view rival) const { return variant_.contains(rival); }

  std::string variant_;
  std::unique_ptr<Policy> naive_ = make_naive_policy();
};

}  // namespace

std::unique_ptr<Policy> make_heat_policy(std::string_view variant) {
  return std::make_unique<HeatPolicy>(variant);
}

}  // namespace tierswap
