#include "host/mover/victims.h"

#include <algorithm>
#include <cmath>

namespace tierswap {
namespace {

constexpr size_t kCandidates = 48;
constexpr float kSpare = -INFINITY;
constexpr float kAllStay = std::numeric_limits<float>::lowest();
constexpr float kAllLeave = INFINITY;

// Below this occupancy, cleaning alone makes room cheaply enough. Above it, a growing share of the
// pages counts as cold.
constexpr double kEasyOccupancy = 0.72;
constexpr double kHardOccupancy = 0.92;
constexpr double kLargestColdShare = 0.5;

float warmth_above(std::vector<float> warmths, double share) {
  std::erase(warmths, kSpare);
  if (share == 0) return kAllStay;
  if (warmths.empty()) return kAllLeave;
  const auto nth = warmths.begin() + static_cast<long>(share * static_cast<double>(warmths.size()));
  std::ranges::nth_element(warmths, nth);
  return std::nextafter(*nth, kAllLeave);
}

}  // namespace

std::optional<Victim> VictimChooser::choose(const std::set<ExtentId>& taken) {
  const std::vector<Candidate> candidates = sample(taken);
  if (candidates.empty()) return {};
  std::vector<float> warmths;
  for (const Candidate& c : candidates)
    warmths.insert(warmths.end(), c.warmths.begin(), c.warmths.end());
  const auto spare = static_cast<double>(std::ranges::count(warmths, kSpare));
  const double share = share_to_demote(spare / static_cast<double>(warmths.size() + 1));
  const float coldest_to_stay = warmth_above(std::move(warmths), share);

  const auto gain_of = [&](const Candidate& c) { return gain(c, coldest_to_stay, share); };
  const Candidate& best = *std::ranges::max_element(candidates, {}, gain_of);
  const double extent_bytes = tiers_.local.extent_bytes();
  const bool urgent = tiers_.local.writers_wait() || !tiers_.local.can_clean();
  const bool meagre = gain_of(best) < extent_bytes / (urgent ? 2 : 8);
  if ((meagre || !tiers_.local.can_clean()) && tiers_.pool.uploader.is_available()) {
    return Victim{best.extent->id, kAllLeave};
  }
  const double least_gain =
      urgent ? std::max<double>(kMaxRecordBytes, extent_bytes / 64) : extent_bytes / 8;
  if (gain_of(best) < least_gain) return {};
  return Victim{best.extent->id, coldest_to_stay};
}

std::vector<VictimChooser::Candidate> VictimChooser::sample(const std::set<ExtentId>& taken) {
  const auto& closed = tiers_.local.closed();
  std::vector<Candidate> candidates;
  for (size_t i = 0; i < std::min(kCandidates, closed.size()); ++i) {
    const auto& extent = closed[closed.size() <= kCandidates ? i : random_() % closed.size()];
    if (!taken.contains(extent.id)) candidates.push_back(inspect(extent));
  }
  return candidates;
}

VictimChooser::Candidate VictimChooser::inspect(const LocalLog::Extent& extent) {
  Candidate candidate{&extent};
  const Time now = tiers_.loop.now();
  for (const auto [id, page] : extent.sample) {
    VmState* vm = tiers_.index.find(id);
    const Place place = vm ? vm->table.get(page).place : Place::zero();
    if (!place.is_local() || place.extent() != extent.id) continue;
    candidate.warmths.push_back(vm->table.is_lent(page) ? kSpare : vm->warmth(page, now));
  }
  return candidate;
}

// Spare copies give way at no cost, so they do not push pages to the pool.
double VictimChooser::share_to_demote(double spare_share) const {
  if (!tiers_.pool.uploader.is_available()) return 0;
  const double needed = tiers_.local.occupancy() * (1 - spare_share);
  const double excess = (needed - kEasyOccupancy) / (kHardOccupancy - kEasyOccupancy);
  return kLargestColdShare * std::clamp(excess, 0.0, 1.0);
}

// The bytes that would not be written back: dead, spare or cold.
double VictimChooser::gain(const Candidate& candidate, float coldest_to_stay, double share) const {
  const double live = tiers_.index.live_bytes(candidate.extent->id);
  const auto leaving =
      std::ranges::count_if(candidate.warmths, [&](float w) { return w < coldest_to_stay; });
  // One imagined sample of the usual kind keeps a lone cold page from speaking for its extent.
  const double leaving_share =
      (static_cast<double>(leaving) + share) / static_cast<double>(candidate.warmths.size() + 1);
  return candidate.extent->written_bytes - live + live * leaving_share;
}

}  // namespace tierswap
