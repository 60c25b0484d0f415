#include "host/placement/regions.h"

#include <algorithm>
#include <cmath>

namespace tierswap {
namespace {

constexpr uint32_t kRegionPages = 128;
constexpr float kLeastMisses = 3;
constexpr float kLeastShareMissed = 0.03F;
constexpr float kLeastGain = 2;  // Times the price of a frame.

constexpr size_t kMostTrials = 64;
constexpr float kTrialWindows = 4;
constexpr float kLeastAccuracy = 0.4F;

}  // namespace

Regions::Regions(uint32_t pages, ResidentSet& resident)
    : pages_(pages),
      resident_(resident),
      window_(1 + static_cast<float>(pages) / 64),
      regions_(divide_up(pages, kRegionPages)) {}

void Regions::on_miss(PageNo page, std::vector<PageNo>& wanted) {
  ++now_;
  judge_a_trial();
  Region& region = regions_[page / kRegionPages];
  region = {1 + region.misses * std::exp(-static_cast<float>(now_ - region.time) / window_), now_};
  if (region.misses < kLeastMisses) return;
  const std::vector<PageNo> absent = absent_beside(page);
  if (absent.empty() || !pays(region.misses, absent.size())) return;

  region.misses = 0;
  const PageNo sample = absent[now_ % absent.size()];
  if (resident_.sees_use() && trials_.size() < kMostTrials) trials_.push_back({sample, now_});
  if (accuracy_ >= kLeastAccuracy) {
    wanted.insert(wanted.end(), absent.begin(), absent.end());
  } else {
    wanted.push_back(sample);  // To find out when it would pay again.
  }
}

std::vector<PageNo> Regions::absent_beside(PageNo page) const {
  std::vector<PageNo> absent;
  const PageNo first = page - page % kRegionPages;
  for (PageNo other = first; other < std::min(first + kRegionPages, pages_); ++other) {
    if (other != page && resident_.presence(other) == Presence::absent) absent.push_back(other);
  }
  return absent;
}

// Of many regions some are unlucky, so only the misses beyond chance count.
bool Regions::pays(float misses, size_t absent) const {
  const float share = (misses - 1.5F * std::sqrt(misses)) / (static_cast<float>(absent) + misses);
  return share > kLeastShareMissed && share / window_ > kLeastGain * resident_.price();
}

void Regions::judge_a_trial() {
  if (trials_.empty()) return;
  const Trial trial = trials_.front();
  trials_.pop_front();
  const bool used = resident_.presence(trial.page) == Presence::used;
  if (used || static_cast<float>(now_ - trial.time) > kTrialWindows * window_) {
    accuracy_ += ((used ? 1.F : 0.F) - accuracy_) / 16;
  } else {
    trials_.push_back(trial);
  }
}

}  // namespace tierswap
