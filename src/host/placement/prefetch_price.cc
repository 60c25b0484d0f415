#include "host/placement/prefetch_price.h"

#include <algorithm>
#include <cmath>

namespace tierswap {
namespace {

// The price rises over this range of times. No tier of an idle host is as slow as the first.
constexpr Duration kQuickWork = 500us;
constexpr Duration kSlowWork = 2500us;
// A prefetch that is used takes less work than the fault that it saves, so the surest ones go on.
constexpr float kHighest = 0.9;
constexpr float kPagesRemembered = 4096;
constexpr Duration kLongestSample = 10ms;  // An outage counts for no more.

}  // namespace

void PrefetchPrice::note_work(size_t pages, Duration took) {
  const auto sample = static_cast<float>(seconds(std::min(took, kLongestSample)));
  const float weight = std::min(static_cast<float>(pages) / kPagesRemembered, 1.F);
  work_seconds_.store(std::lerp(work_seconds_.load(), sample, weight), std::memory_order_relaxed);
}

float PrefetchPrice::get() const {
  const double slowness = (work_seconds_ - seconds(kQuickWork)) / seconds(kSlowWork - kQuickWork);
  return std::lerp(kLowest, kHighest, std::clamp(static_cast<float>(slowness), 0.F, 1.F));
}

}  // namespace tierswap
