#include "host/mover/victim_chooser.h"

#include <algorithm>
#include <cmath>

#include "host/mover/tuning.h"
#include "io/yield_budget.h"

namespace tierswap {
namespace {

constexpr float kDemoteNone = std::numeric_limits<float>::lowest();
constexpr float kDemoteAll = INFINITY;

// How far `value` has come from `from` to `to`, from 0 to 1.
double ramp(double value, double from, double to) {
  return std::clamp((value - from) / (to - from), 0.0, 1.0);
}

}  // namespace

Task<std::optional<Victim>> VictimChooser::choose(const std::set<ExtentId>& excluded) {
  std::vector<Candidate> candidates = co_await sample(excluded);
  std::erase_if(candidates, [&](const Candidate& c) { return !local_.is_closed(c.id); });
  co_return choose_among(candidates);
}

std::optional<Victim> VictimChooser::choose_among(const std::vector<Candidate>& candidates) const {
  if (candidates.empty()) return {};
  const Threshold threshold = cold_threshold(candidates);
  const bool urgent = local_.has_waiting_writers() || !local_.can_clean();
  const bool can_wait = !urgent && pool_room_.takes_uploads();
  const Candidate& best = *std::ranges::max_element(candidates, {}, [&](const Candidate& c) {
    return can_wait ? merit(c, threshold) : gain(c, threshold);
  });
  const double extent_bytes = local_.extent_bytes();
  const bool gains_little = gain(best, threshold) < extent_bytes / (urgent ? 2 : 8);
  if ((gains_little || !local_.can_clean()) && pool_room_.takes_uploads()) {
    return Victim{best.id, kDemoteAll};
  }
  const double min_gain =
      urgent ? std::max<double>(kMaxRecordBytes, extent_bytes / 64) : extent_bytes / 8;
  if (gain(best, threshold) < min_gain) return {};
  return Victim{best.id, threshold.min_warmth_to_stay};
}

Task<std::vector<VictimChooser::Candidate>> VictimChooser::sample(
    const std::set<ExtentId>& excluded) {
  const auto& closed = local_.closed();
  std::vector<Candidate> candidates;
  const size_t max_count = local_.has_waiting_writers() ? 2 * tuning::kMinVictimCandidates
                                                        : tuning::kMaxVictimCandidates;
  const size_t count = std::clamp<size_t>(local_.extent_bytes() / tuning::kExtentBytesPerCandidate,
                                          tuning::kMinVictimCandidates, max_count);
  YieldBudget yield_budget(loop_);
  for (size_t i = 0; i < std::min(count, closed.size()); ++i) {
    const auto& extent = closed[closed.size() <= count ? i : random_() % closed.size()];
    if (!excluded.contains(extent.id)) candidates.push_back(inspect(extent));
    if (!local_.has_waiting_writers()) co_await yield_budget.step();
  }
  co_return candidates;
}

VictimChooser::Candidate VictimChooser::inspect(const LocalLog::Extent& extent) {
  Candidate candidate{extent.id, extent.written_bytes - extent.skipped_bytes,
                      extent.close_sequence};
  const Time now = loop_.now();
  for (const auto [id, page] : extent.sample) {
    VmState* vm = index_.find(id);
    const PageLocation location = vm ? vm->table.get(page).location : PageLocation::zero();
    if (!location.is_local() || location.extent() != extent.id) continue;
    if (vm->table.is_in_guest(page)) {
      ++candidate.swap_cache_copies;
    } else {
      candidate.warmths.push_back(vm->warmth(page, now));
    }
  }
  return candidate;
}

VictimChooser::Threshold VictimChooser::cold_threshold(
    const std::vector<Candidate>& candidates) const {
  const double share = share_to_demote(candidates);
  if (share == 0) return {kDemoteNone, 0};
  std::vector<float> warmths;
  for (const Candidate& c : candidates)
    warmths.insert(warmths.end(), c.warmths.begin(), c.warmths.end());
  if (warmths.empty()) return {kDemoteAll, share};
  const auto nth = warmths.begin() + static_cast<long>(share * static_cast<double>(warmths.size()));
  std::ranges::nth_element(warmths, nth);
  return {std::nextafter(*nth, kDemoteAll), share};
}

double VictimChooser::share_to_demote(const std::vector<Candidate>& candidates) const {
  if (!pool_room_.takes_uploads()) return 0;
  double swap_cache_copies = 0;
  double sampled = 1;
  double best_gain = 0;
  for (const Candidate& candidate : candidates) {
    swap_cache_copies += candidate.swap_cache_copies;
    sampled += static_cast<double>(candidate.swap_cache_copies + candidate.warmths.size());
    best_gain = std::max(best_gain, gain(candidate, {kDemoteNone, 0}));
  }
  // Swap-cache copies can be dropped at no cost, so they are no reason to demote anything.
  const double occupancy = local_.occupancy() * (1 - swap_cache_copies / sampled);
  if (occupancy < tuning::kMinOccupancyToDemote) return 0;
  const double rewritten = 1 - best_gain / local_.extent_bytes();
  // The pool rounds a segment up to whole blocks. Where extents are small, demote more at a time so
  // that less is wasted.
  const double block = static_cast<double>(pool_room_.block_bytes()) / local_.extent_bytes();
  return std::clamp(block, tuning::kColdPageShare, 2 * tuning::kColdPageShare) *
         std::max(
             ramp(rewritten, tuning::kRewrittenShareToStartDemoting,
                  tuning::kRewrittenShareToDemoteFully),
             ramp(occupancy, tuning::kOccupancyToStartDemoting, tuning::kOccupancyToDemoteFully));
}

// The estimated bytes that cleaning would not write back: garbage, swap-cache copies and cold
// pages.
double VictimChooser::gain(const Candidate& candidate, Threshold threshold,
                           double swap_cache_weight) const {
  const double live = index_.live_bytes(candidate.id);
  const auto cold = std::ranges::count_if(
      candidate.warmths, [&](float w) { return w < threshold.min_warmth_to_stay; });
  // One average sample is added as a prior, so that a single cold page does not decide the
  // estimate.
  const double leaving = static_cast<double>(cold) +
                         swap_cache_weight * candidate.swap_cache_copies + threshold.cold_share;
  const auto sampled =
      static_cast<double>(candidate.warmths.size() + candidate.swap_cache_copies + 1);
  return candidate.written_bytes - live + live * leaving / sampled;
}

// The cost-benefit score: gain over cost, weighted by age, since a young extent is still emptying
// by itself.
double VictimChooser::merit(const Candidate& candidate, Threshold threshold) const {
  const double gained = gain(candidate, threshold, 1 - tuning::kSwapCacheHitChance);
  const double cost = 1.05 * local_.extent_bytes() - gained;  // Even an empty one is read.
  return gained / cost * std::sqrt(local_.age(candidate.close_sequence));
}

}  // namespace tierswap
