#include "host/placement/heat_policy.h"

#include "host/placement/aging_set.h"
#include "host/placement/rate_ranking.h"
#include "host/placement/streams.h"

namespace tierswap {
namespace {

constexpr AgingSet::Options kAging{.scans_per_arrival = 2, .decay = 0.75, .prefetch_weight = 0.5};

class HeatPolicy final : public Policy {
 public:
  std::unique_ptr<Ranking> make_ranking() override { return std::make_unique<RateRanking>(); }

  std::unique_ptr<ResidentSet> make_resident_set(uint32_t pages) override {
    return std::make_unique<AgingSet>(pages, kAging);
  }

  std::unique_ptr<Prefetcher> make_prefetcher(uint32_t pages, IsAbsent is_absent) override {
    return std::make_unique<Streams>(pages, std::move(is_absent));
  }
};

}  // namespace

std::unique_ptr<Policy> make_heat_policy() { return std::make_unique<HeatPolicy>(); }

}  // namespace tierswap
