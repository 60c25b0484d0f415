#include <cstdlib>
#define K(n, d) ([] { static const double v = getenv(#n) ? atof(getenv(#n)) : (d); return v; }())
#include "host/placement/heat_policy.h"

#include <ranges>

#include "host/placement/lrfu_set.h"
#include "host/placement/neighbours.h"
#include "host/placement/rate_ranking.h"
#include "host/placement/regions.h"
#include "host/placement/streams.h"
#include "host/placement/temporal_streams.h"

namespace tierswap {
namespace {

// The shorter bound orders pages as LRU does. Beyond the longer, little more is gained.
constexpr HalfLife::Bounds kHalfLifeTurnovers{0.5, 2};

// A miss that no stream of addresses explains goes to the next two prefetchers, and one that none
// of the three explains to the last.
class GuestPrefetcher final : public Prefetcher {
 public:
  GuestPrefetcher(uint32_t pages, const IsAbsent& is_absent)
      : streams_(pages, is_absent),
        temporal_(pages, is_absent),
        // Only pages that the guest has had can come back into use.
        regions_(pages,
                 [this, is_absent](PageNo page) {
                   return temporal_.was_ever_logged(page) && is_absent(page);
                 }),
        neighbours_(pages, temporal_, is_absent) {}

  uint32_t on_miss(PageNo page, float price, std::vector<PageNo>& wanted) override {
    const size_t first = wanted.size();
    const uint32_t used_neighbours = neighbours_.check_probes(page);
    uint32_t used = streams_.on_miss(page, price, wanted);
    if (used == 0 && wanted.size() == first && temporal_.was_ever_logged(page)) {
      used += regions_.on_miss(page, price, wanted);
      used += temporal_.on_miss(page, price, wanted);
      if (K(OLD,0) == 0 && used == 0 && wanted.size() == first) neighbours_.choose(page, price, wanted);
    }
    temporal_.log(page);
    for (const PageNo ahead : wanted | std::views::drop(first)) temporal_.log(ahead);
    return used + used_neighbours;
  }

 private:
  Streams streams_;
  TemporalStreams temporal_;
  Regions regions_;
  Neighbours neighbours_;
};

class HeatPolicy final : public Policy {
 public:
  std::unique_ptr<Ranking> make_ranking() override {
    return std::make_unique<RateRanking>(shard_rate_);
  }

  std::unique_ptr<ResidentSet> make_resident_set(uint32_t pages) override {
    return std::make_unique<LrfuSet>(pages, kHalfLifeTurnovers);
  }

  // A guest's kernel fills a swap disk in the order of eviction, so streams of addresses suffice.
  std::unique_ptr<Prefetcher> make_prefetcher(uint32_t pages, IsAbsent is_absent) override {
    if (!is_absent) return std::make_unique<Streams>(pages, nullptr);
    return std::make_unique<GuestPrefetcher>(pages, is_absent);
  }

 private:
  SwapInRate shard_rate_;
};

}  // namespace

std::unique_ptr<Policy> make_heat_policy() { return std::make_unique<HeatPolicy>(); }

}  // namespace tierswap
