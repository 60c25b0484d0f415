#include "host/placement/neighbours.h"

#include <cmath>

namespace tierswap {
namespace {

// In arrivals. Pages this close came in for one object, and for one burst of work.
constexpr int64_t kTogetherArrivals = 4;
constexpr int64_t kSameBurstArrivals = 128;
// A resident page of up to this age has just come in, and has come in lately.
constexpr uint32_t kJustNowArrivals = 16;
constexpr uint32_t kLatelyArrivals = 512;

constexpr uint8_t kFetchesPerProbe = 15;
constexpr uint8_t kProbesRemembered = 128;
constexpr float kPriorFailedProbes = 4;

}  // namespace

Neighbours::Neighbours(uint32_t pages, const TemporalStreams& history, IsAbsent is_absent)
    : pages_(pages), history_(history), is_absent_(std::move(is_absent)) {}

uint32_t Neighbours::check_probes(PageNo missed) {
  uint32_t used = 0;
  for (auto& of_one_miss : probes_) {
    for (Probe& probe : of_one_miss) {
      if (probe.page != missed) continue;
      used += probe.fetched;
      settle(probe, true);
    }
  }
  for (Probe& expired : probes_[++misses_ % kProbeLifeMisses]) {
    if (expired.page != kNoPage) settle(expired, false);
  }
  return used;
}

void Neighbours::settle(Probe& probe, bool was_missed) {
  Context& context = contexts_[std::exchange(probe, {}).context];
  context.missed += was_missed ? 1 : 0;
  if (++context.probes < kProbesRemembered) return;
  context.probes /= 2;
  context.missed /= 2;
}

// Probes see only the uses that come at once, and more come later. So the bar is below the price:
// 0.35 on an idle host, and 0.85 on a busy one.
void Neighbours::choose(PageNo missed, float price, std::vector<PageNo>& wanted) {
  for (size_t index = 0; index < kOffsets.size(); ++index) {
    const int64_t page = int64_t{missed} + kOffsets[index];
    if (!age_of(page) || !is_absent_(page)) continue;
    const uint8_t id = context_of(missed, index);
    Context& context = contexts_[id];
    const float chance = static_cast<float>(context.missed) /
                         (static_cast<float>(context.probes) + kPriorFailedProbes);
    if (chance > price * std::sqrt(price) && context.fetched < kFetchesPerProbe) {
      ++context.fetched;
      wanted.push_back(page);
    } else {
      probes_[misses_ % kProbeLifeMisses][index] = {static_cast<PageNo>(page), id,
                                                    std::exchange(context.fetched, 0)};
    }
  }
}

uint8_t Neighbours::context_of(PageNo missed, size_t index) const {
  const int64_t offset = kOffsets[index];
  const int64_t step = offset > 0 ? 1 : -1;
  const int64_t page = missed + offset;
  const int64_t later_by = int64_t{age_of(missed).value_or(0)} - age_of(page).value_or(0);
  uint32_t last_time = std::abs(later_by) <= kSameBurstArrivals ? 1 : 0;
  if (std::abs(later_by) <= kTogetherArrivals) last_time = later_by > 0 ? 2 : 3;
  // The other one of the two on this side, and the page from which a walk would have come.
  const bool has_other = residence_class(offset == step ? page + step : page - step) != 0;
  const uint32_t behind = residence_class(missed - step);
  return ((index * kAgeClasses + last_time) * kAgeClasses + behind) * 2 + (has_other ? 1 : 0);
}

std::optional<uint32_t> Neighbours::age_of(int64_t page) const {
  if (page < 0 || page >= pages_ || !history_.was_ever_logged(page)) return std::nullopt;
  return history_.arrivals_since(page);
}

// Zero for a page that is not resident.
uint32_t Neighbours::residence_class(int64_t page) const {
  const std::optional<uint32_t> age = age_of(page);
  if (!age || is_absent_(page)) return 0;
  return *age <= kJustNowArrivals ? 1 : *age <= kLatelyArrivals ? 2 : 3;
}

}  // namespace tierswap
