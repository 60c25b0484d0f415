#include "host/placement/cohorts.h"

#include <algorithm>
#include <cmath>
#include <span>

namespace tierswap {
namespace {

constexpr size_t kMaxCohorts = 16;
// Evidence fades as the VM makes more, and not with time, so an idle VM keeps what it has learnt.
constexpr float kRememberedCost = 2000;
// Until a cohort has evidence of its own it is ranked as by LRU. The prior weighs as much as this
// many faults, and falls with age from 1 + kPriorSlope to 1 - kPriorSlope times the average risk.
constexpr float kPriorWeight = 4;
constexpr float kPriorSlope = 0.9;

}  // namespace

void Cohorts::add() {
  if (cohorts_.empty()) cohorts_.push_back({.first_tick = now_});
  ++cohorts_.front().pages;
}

size_t Cohorts::index_of(uint32_t tick) const {
  const auto began_later = [&](const Cohort& cohort) {
    return ticks_between(cohort.first_tick, now_) < ticks_between(tick, now_);
  };
  return std::partition_point(cohorts_.begin(), cohorts_.end() - 1, began_later) - cohorts_.begin();
}

bool Cohorts::has_recent_swap_ins() const {
  return std::ranges::any_of(cohorts_, [](const Cohort& cohort) { return cohort.cost >= 1; });
}

void Cohorts::advance(uint32_t now, float vm_cost, int64_t vm_pages) {
  now_ = now;
  if (cohorts_.empty()) return;
  if (cohorts_.front().pages > vm_pages / int64_t{2 * kMaxCohorts}) {
    cohorts_.insert(cohorts_.begin(), {.first_tick = now});
  }
  if (cohorts_.size() > kMaxCohorts) merge_smallest_neighbours();

  const float kept = std::exp(-vm_cost / kRememberedCost);
  const float cost_per_page = vm_cost / static_cast<float>(vm_pages + 1);
  for (Cohort& cohort : cohorts_) {
    cohort.cost *= kept;
    cohort.expected_cost += cost_per_page * cohort.size();
    cohort.expected_cost *= kept;
  }
  estimate_risks();
  look_ahead();
}

// The youngest is left out, because it is still filling.
void Cohorts::merge_smallest_neighbours() {
  const auto pages_with_next = [](auto cohort) { return cohort[0].pages + cohort[1].pages; };
  auto younger = cohorts_.begin() + 1;
  for (auto cohort = younger; cohort + 1 != cohorts_.end(); ++cohort) {
    if (pages_with_next(cohort) < pages_with_next(younger)) younger = cohort;
  }
  Cohort& older = younger[1];
  older.pages += younger->pages;
  older.cost += younger->cost;
  older.expected_cost += younger->expected_cost;
  cohorts_.erase(younger);
}

void Cohorts::estimate_risks() {
  float pages = 1;
  float cost = kPriorWeight;
  float expected_cost = kPriorWeight;
  for (const Cohort& cohort : cohorts_) {
    pages += cohort.size();
    cost += cohort.cost;
    expected_cost += cohort.expected_cost;
  }
  for (float younger = 0; Cohort & cohort : cohorts_) {
    const float age_rank = (younger + cohort.size() / 2) / pages;
    const float prior = (1 + kPriorSlope * (1 - 2 * age_rank)) * cost / expected_cost;
    cohort.risk = (cohort.cost + kPriorWeight * prior) / (cohort.expected_cost + kPriorWeight);
    younger += cohort.size();
  }
}

// A page that is not read while it is young may be about to be, as in a loop. So a cohort's risk
// becomes the best average that keeping its pages until some later age would give.
void Cohorts::look_ahead() {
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
