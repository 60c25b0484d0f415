#include "host/placement/heat_policy.h"

#include "host/placement/learning_set.h"
#include "host/placement/rate_ranking.h"
#include "host/placement/regions.h"
#include "host/placement/streams.h"

namespace tierswap {
namespace {

// Streams explain what misses they can, and regions get the rest.
class HeatPrefetcher final : public Prefetcher {
 public:
  HeatPrefetcher(uint32_t pages, ResidentSet* resident) : streams_(pages, resident) {
    if (resident != nullptr) regions_.emplace(pages, *resident);
  }

  void on_miss(PageNo page, Time now, std::vector<PageNo>& wanted) override {
    if (!streams_.on_miss(page, now, wanted) && regions_) regions_->on_miss(page, wanted);
  }
  void on_tick(Time now, std::vector<PageNo>& wanted) override { streams_.on_tick(now, wanted); }
  Time next_tick() const override { return streams_.next_tick(); }

 private:
  Streams streams_;
  std::optional<Regions> regions_;
};

class HeatPolicy final : public Policy {
 public:
  std::unique_ptr<Ranking> make_ranking() override { return std::make_unique<RateRanking>(); }

  std::unique_ptr<ResidentSet> make_resident_set(uint32_t pages, AccessBits* accessed) override {
    return std::make_unique<LearningSet>(pages, accessed);
  }

  std::unique_ptr<Prefetcher> make_prefetcher(uint32_t pages, ResidentSet* resident) override {
    return std::make_unique<HeatPrefetcher>(pages, resident);
  }
};

}  // namespace

std::unique_ptr<Policy> make_heat_policy() { return std::make_unique<HeatPolicy>(); }

}  // namespace tierswap
