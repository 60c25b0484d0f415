#include "host/placement/age_risks.h"

#include <algorithm>
#include <cmath>
#include <span>

namespace tierswap {
namespace {

constexpr size_t kMaxCohorts = 24;
// Evidence fades as the VM makes more, and not with time, so an idle VM keeps what it has learnt.
constexpr float kRememberedCost = 2000;
// Until a rank has evidence of its own it is judged as by LRU. The prior weighs as much as this
// many faults, and falls with age from 1 + kPriorSlope to 1 - kPriorSlope times the average risk.
constexpr float kPriorWeight = 4;
constexpr float kPriorSlope = 0.9;

}  // namespace

void AgeRisks::add() {
  if (cohorts_.empty()) cohorts_.push_back({.first_tick = now_});
  ++cohorts_.front().pages;
}

size_t AgeRisks::index_of(uint32_t tick) const {
  const auto began_later = [&](const Cohort& cohort) {
    return ticks_between(cohort.first_tick, now_) < ticks_between(tick, now_);
  };
  return std::partition_point(cohorts_.begin(), cohorts_.end() - 1, began_later) - cohorts_.begin();
}

bool AgeRisks::has_recent_swap_ins() const { return total().cost >= 1; }

AgeRisks::Evidence AgeRisks::total() const {
  Evidence total;
  for (const Evidence& rank : ranks_) {
    total.cost += rank.cost;
    total.expected_cost += rank.expected_cost;
  }
  return total;
}

void AgeRisks::advance(uint32_t now, float vm_cost, int64_t vm_pages) {
  now_ = now;
  if (cohorts_.empty()) return;
  const float cost_per_page = vm_cost / static_cast<float>(vm_pages + 1);
  for (const Cohort& cohort : cohorts_) {
    ranks_[cohort.rank].expected_cost += cost_per_page * cohort.size();
  }
  const float kept = std::exp(-vm_cost / kRememberedCost);
  for (Evidence& rank : ranks_) rank = {rank.cost * kept, rank.expected_cost * kept};

  if (cohorts_.front().pages > vm_pages / int64_t{2 * kMaxCohorts}) {
    cohorts_.insert(cohorts_.begin(), {.first_tick = now});
  }
  if (cohorts_.size() > kMaxCohorts) merge_smallest_neighbours();
  estimate_risks();
  look_ahead();
}

// The youngest is left out, because it is still filling.
void AgeRisks::merge_smallest_neighbours() {
  const auto pages_with_next = [](auto cohort) { return cohort[0].pages + cohort[1].pages; };
  auto younger = cohorts_.begin() + 1;
  for (auto cohort = younger; cohort + 1 != cohorts_.end(); ++cohort) {
    if (pages_with_next(cohort) < pages_with_next(younger)) younger = cohort;
  }
  younger[1].pages += younger->pages;
  cohorts_.erase(younger);
}

void AgeRisks::estimate_risks() {
  const Evidence all = total();
  const float mean_risk = (all.cost + kPriorWeight) / (all.expected_cost + kPriorWeight);
  float pages = 1;
  for (const Cohort& cohort : cohorts_) pages += cohort.size();
  for (float younger = 0; Cohort & cohort : cohorts_) {
    const float share_younger = (younger + cohort.size() / 2) / pages;
    younger += cohort.size();
    cohort.rank = std::min(static_cast<size_t>(share_younger * kRanks), kRanks - 1);
    const float prior = mean_risk * (1 + kPriorSlope * (1 - 2 * share_younger));
    const Evidence& seen = ranks_[cohort.rank];
    cohort.risk = (seen.cost + kPriorWeight * prior) / (seen.expected_cost + kPriorWeight);
  }
}

// A page that is not read while it is young may be about to be, as in a loop. So a cohort's risk
// becomes the best average that keeping its pages until some later age would give.
void AgeRisks::look_ahead() {
  for (auto first = cohorts_.begin(); first != cohorts_.end(); ++first) {
    float pages = first->size() + 1;
    float weighted_risk = pages * first->risk;
    for (const Cohort& older : std::span(first + 1, cohorts_.end())) {
      pages += older.size();
      weighted_risk += older.size() * older.risk;
      first->risk = std::max(first->risk, weighted_risk / pages);
    }
  }
}

}  // namespace tierswap
