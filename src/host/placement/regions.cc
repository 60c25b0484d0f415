#include "host/placement/regions.h"

#include <algorithm>
#include <cmath>

namespace tierswap {
namespace {

constexpr uint32_t kRegionPages = 128;
constexpr float kMinMisses = 3;
constexpr float kMinShareMissed = 0.03F;
constexpr float kMinGain = 2;  // Times the price of a frame.

constexpr size_t kMaxTrials = 64;
constexpr float kTrialWindows = 4;
constexpr float kMinAccuracy = 0.4F;

}  // namespace

Regions::Regions(uint32_t pages, ResidentSet& resident)
    : pages_(pages),
      resident_(resident),
      window_(1 + static_cast<float>(pages) / 64),
      regions_(divide_up(pages, kRegionPages)) {}

void Regions::on_miss(PageNo page, std::vector<PageNo>& wanted) {
  ++now_;
  evaluate_trial();
  Region& region = regions_[page / kRegionPages];
  region = {1 + region.misses * std::exp(-static_cast<float>(now_ - region.time) / window_), now_};
  if (region.misses < kMinMisses) return;
  const std::vector<PageNo> absent = absent_beside(page);
  if (absent.empty() || !is_worthwhile(region.misses, absent.size())) return;

  region.misses = 0;
  const PageNo sample = absent[now_ % absent.size()];
  if (resident_.sees_use() && trials_.size() < kMaxTrials) trials_.push_back({sample, now_});
  if (accuracy_ >= kMinAccuracy) {
    wanted.insert(wanted.end(), absent.begin(), absent.end());
  } else {
    wanted.push_back(sample);  // Keep sampling, to notice when accuracy recovers.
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

// Among many regions some get misses by chance, so 1.5 standard deviations are subtracted.
bool Regions::is_worthwhile(float misses, size_t absent) const {
  const float share = (misses - 1.5F * std::sqrt(misses)) / (static_cast<float>(absent) + misses);
  return share > kMinShareMissed && share / window_ > kMinGain * resident_.price();
}

void Regions::evaluate_trial() {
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
