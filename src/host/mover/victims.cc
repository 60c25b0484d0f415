#include "host/mover/victims.h"

#include <algorithm>
#include <cmath>

#include "io/yield_budget.h"

namespace tierswap {
namespace {

// Judging many small extents would cost more than cleaning one.
constexpr size_t kBytesForACandidate = 16 * kKiB;
constexpr size_t kFewestCandidates = 12;
constexpr size_t kMostCandidates = 48;
constexpr float kAllStay = std::numeric_limits<float>::lowest();
constexpr float kAllLeave = INFINITY;

// Demoting a page costs two writes, and perhaps a slow fault, so it starts only when cleaning alone
// has become dear, or the tier is nearly full. From there a growing share of the pages is cold.
constexpr double kEasyShareRewritten = 0.2;
constexpr double kHardShareRewritten = 0.7;
constexpr double kRoomyOccupancy = 0.5;
constexpr double kEasyOccupancy = 0.85;
constexpr double kHardOccupancy = 0.98;
constexpr double kUsualColdShare = 0.25;

// The chance that a spare copy, left alone, saves a write.
constexpr double kSpareWorth = 0.5;

double progress(double value, double from, double to) {
  return std::clamp((value - from) / (to - from), 0.0, 1.0);
}

}  // namespace

Task<std::optional<Victim>> VictimChooser::choose(const std::set<ExtentId>& taken) {
  std::vector<Candidate> candidates = co_await sample(taken);
  std::erase_if(candidates, [&](const Candidate& c) { return !tiers_.local.is_closed(c.id); });
  co_return choose_among(candidates);
}

std::optional<Victim> VictimChooser::choose_among(const std::vector<Candidate>& candidates) const {
  if (candidates.empty()) return {};
  const Bar bar = set_bar(candidates);
  const bool urgent = tiers_.local.writers_wait() || !tiers_.local.can_clean();
  const bool patient = !urgent && tiers_.pool.room.takes_uploads();
  const Candidate& best = *std::ranges::max_element(
      candidates, {}, [&](const Candidate& c) { return patient ? merit(c, bar) : gain(c, bar); });
  const double extent_bytes = tiers_.local.extent_bytes();
  const bool meagre = gain(best, bar) < extent_bytes / (urgent ? 2 : 8);
  if ((meagre || !tiers_.local.can_clean()) && tiers_.pool.room.takes_uploads()) {
    return Victim{best.id, kAllLeave};
  }
  const double least_gain =
      urgent ? std::max<double>(kMaxRecordBytes, extent_bytes / 64) : extent_bytes / 8;
  if (gain(best, bar) < least_gain) return {};
  return Victim{best.id, bar.coldest_to_stay};
}

Task<std::vector<VictimChooser::Candidate>> VictimChooser::sample(const std::set<ExtentId>& taken) {
  const auto& closed = tiers_.local.closed();
  std::vector<Candidate> candidates;
  const size_t most = tiers_.local.writers_wait() ? 2 * kFewestCandidates : kMostCandidates;
  const size_t count = std::clamp<size_t>(tiers_.local.extent_bytes() / kBytesForACandidate,
                                          kFewestCandidates, most);
  YieldBudget yield_budget(tiers_.loop);
  for (size_t i = 0; i < std::min(count, closed.size()); ++i) {
    const auto& extent = closed[closed.size() <= count ? i : random_() % closed.size()];
    if (!taken.contains(extent.id)) candidates.push_back(inspect(extent));
    if (!tiers_.local.writers_wait()) co_await yield_budget.step();
  }
  co_return candidates;
}

VictimChooser::Candidate VictimChooser::inspect(const LocalLog::Extent& extent) {
  Candidate candidate{extent.id, extent.written_bytes - extent.skipped_bytes,
                      extent.closings_before};
  const Time now = tiers_.loop.now();
  for (const auto [id, page] : extent.sample) {
    VmState* vm = tiers_.index.find(id);
    const PageLocation place = vm ? vm->table.get(page).place : PageLocation::zero();
    if (!place.is_local() || place.extent() != extent.id) continue;
    if (vm->table.is_in_guest(page)) {
      ++candidate.spare;
    } else {
      candidate.warmths.push_back(vm->warmth(page, now));
    }
  }
  return candidate;
}

VictimChooser::Bar VictimChooser::set_bar(const std::vector<Candidate>& candidates) const {
  const double share = share_to_demote(candidates);
  if (share == 0) return {kAllStay, 0};
  std::vector<float> warmths;
  for (const Candidate& c : candidates)
    warmths.insert(warmths.end(), c.warmths.begin(), c.warmths.end());
  if (warmths.empty()) return {kAllLeave, share};
  const auto nth = warmths.begin() + static_cast<long>(share * static_cast<double>(warmths.size()));
  std::ranges::nth_element(warmths, nth);
  return {std::nextafter(*nth, kAllLeave), share};
}

double VictimChooser::share_to_demote(const std::vector<Candidate>& candidates) const {
  if (!tiers_.pool.room.takes_uploads()) return 0;
  double spare = 0;
  double sampled = 1;
  double best_gain = 0;
  for (const Candidate& candidate : candidates) {
    spare += candidate.spare;
    sampled += static_cast<double>(candidate.spare + candidate.warmths.size());
    best_gain = std::max(best_gain, gain(candidate, {kAllStay, 0}));
  }
  // Spare copies give way at no cost, so they push no page to the pool.
  const double occupancy = tiers_.local.occupancy() * (1 - spare / sampled);
  if (occupancy < kRoomyOccupancy) return 0;
  const double rewritten = 1 - best_gain / tiers_.local.extent_bytes();
  // The pool rounds a segment up to whole blocks, and would waste much of a small extent's quarter.
  const double block =
      static_cast<double>(tiers_.pool.room.block_bytes()) / tiers_.local.extent_bytes();
  return std::clamp(block, kUsualColdShare, 2 * kUsualColdShare) *
         std::max(progress(rewritten, kEasyShareRewritten, kHardShareRewritten),
                  progress(occupancy, kEasyOccupancy, kHardOccupancy));
}

// The bytes that would not be written back: dead, spare or cold.
double VictimChooser::gain(const Candidate& candidate, Bar bar, double of_a_spare) const {
  const double live = tiers_.index.live_bytes(candidate.id);
  const auto cold =
      std::ranges::count_if(candidate.warmths, [&](float w) { return w < bar.coldest_to_stay; });
  // One imagined sample of the usual kind keeps a lone cold page from speaking for its extent.
  const double leaving = static_cast<double>(cold) + of_a_spare * candidate.spare + bar.share;
  const auto sampled = static_cast<double>(candidate.warmths.size() + candidate.spare + 1);
  return candidate.written_bytes - live + live * leaving / sampled;
}

// Gain over cost, and age: a young extent is still emptying by itself.
double VictimChooser::merit(const Candidate& candidate, Bar bar) const {
  const double gained = gain(candidate, bar, 1 - kSpareWorth);
  const double cost = 1.05 * tiers_.local.extent_bytes() - gained;  // Even an empty one is read.
  return gained / cost * std::sqrt(tiers_.local.age(candidate.closings_before));
}

}  // namespace tierswap
