#include "host/placement/regions.h"

#include <algorithm>
#include <cmath>

namespace tierswap {
namespace {

constexpr uint32_t kRegionPages = 64;
// A region is in use once its decaying count of misses reaches this.
constexpr float kMissesInUse = 3;
// The share of probes that must be missed, of about the last so many.
constexpr float kMinAccuracy = 0.6;
constexpr float kProbesRemembered = 256;
constexpr float kPriorFailedProbes = 4;
// It also bounds the horizon. With a longer one, the rarely used pages of a skewed working set
// seem worth fetching, and push out others that are used more.
constexpr uint32_t kProbeSlots = 509;
constexpr uint32_t kAbsenceSamples = 256;

}  // namespace

Regions::Regions(uint32_t pages, IsAbsent is_absent)
    : pages_(pages),
      is_absent_(std::move(is_absent)),
      regions_(divide_up(pages, kRegionPages)),
      probes_(kProbeSlots) {}

uint32_t Regions::on_miss(PageNo page, float price, std::vector<PageNo>& wanted) {
  ++misses_;
  const auto sample = static_cast<float>(is_absent_(random_() % pages_) ? pages_ : 0);
  absent_pages_ +=
      (sample - absent_pages_) / static_cast<float>(std::clamp(misses_, 1U, kAbsenceSamples));

  uint32_t used = 0;
  if (is_probe(page)) {
    probes_missed_ += 1;
    used = std::exchange(slot_of(page), {}).fetched;
  }
  if (count_miss(regions_[page / kRegionPages])) fetch_rest(page, price, wanted);
  return used;
}

// How soon a probe must be missed. If misses were random, under a quarter of probes would be.
float Regions::horizon() const { return std::clamp<float>(absent_pages_ / 4, 8, kProbeSlots); }

bool Regions::is_pending(const Probe& probe) const {
  return probe.is_set && static_cast<float>(misses_ - probe.placed) < horizon();
}

Regions::Probe& Regions::slot_of(PageNo page) { return probes_[page % kProbeSlots]; }

bool Regions::is_probe(PageNo page) {
  const Probe& slot = slot_of(page);
  return slot.page == page && is_pending(slot);
}

// Returns whether the region is in use.
bool Regions::count_miss(Region& region) const {
  const auto since = static_cast<float>(misses_ - std::exchange(region.last_miss, misses_));
  region.recent_misses = region.recent_misses * std::exp(-4 * since / horizon()) + 1;
  return region.recent_misses >= kMissesInUse;
}

void Regions::fetch_rest(PageNo page, float price, std::vector<PageNo>& wanted) {
  const PageNo first = page - page % kRegionPages;
  std::vector<PageNo> rest;
  for (PageNo other = first; other < std::min(first + kRegionPages, pages_); ++other) {
    if (other != page && is_absent_(other) && !is_probe(other)) rest.push_back(other);
  }
  if (rest.size() < 2) return;

  const bool pays =
      probes_missed_ > std::max(price, kMinAccuracy) * (probes_placed_ + kPriorFailedProbes);
  const PageNo probe = rest[random_() % rest.size()];
  if (Probe& slot = slot_of(probe); !is_pending(slot)) {
    std::erase(rest, probe);
    slot = {probe, misses_, static_cast<uint8_t>(pays ? rest.size() : 0), true};
    if (++probes_placed_ > kProbesRemembered) {
      probes_placed_ /= 2;
      probes_missed_ /= 2;
    }
  }
  if (pays) wanted.insert(wanted.end(), rest.begin(), rest.end());
}

}  // namespace tierswap
