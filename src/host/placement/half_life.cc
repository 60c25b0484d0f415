#include "host/placement/half_life.h"

#include <algorithm>
#include <cmath>

namespace tierswap {
namespace {

// Each step changes the half-life by at most this power of two.
constexpr uint32_t kTicksPerStep = kTicksPerTurnover / 8;
constexpr float kLargestStep = 0.15;
// A scan finds a hit some time after it happened, when LRU may still have held the page.
constexpr float kWeightOfWin = 0.5;
// A step that rests on fewer wins and losses than this is mostly chance, and is made smaller.
constexpr float kPriorEvents = 10;

}  // namespace

HalfLife::HalfLife(Bounds bounds, uint32_t now)
    : bounds_(bounds), turnovers_(bounds.shortest), now_(now), oldest_in_lru_(now) {}

void HalfLife::on_hit(uint32_t last_use) {
  if (last_use < oldest_in_lru_) wins_ += kWeightOfWin;
  on_use(last_use);
}

void HalfLife::on_miss(uint32_t last_use) {
  if (last_use >= oldest_in_lru_) losses_ += 1;
  on_use(last_use);
}

void HalfLife::on_free(uint32_t last_use) {
  if (now_ - last_use < kRememberedTicks) --pages_by_last_use_[last_use % kRememberedTicks];
}

void HalfLife::on_use(uint32_t last_use) {
  on_free(last_use);
  ++pages_by_last_use_[now_ % kRememberedTicks];
}

void HalfLife::next_tick(uint32_t resident_pages) {
  pages_by_last_use_[++now_ % kRememberedTicks] = 0;
  oldest_in_lru_ = now_;
  for (uint32_t held = 0; held < resident_pages && now_ - oldest_in_lru_ < kRememberedTicks - 1;) {
    held += pages_by_last_use_[--oldest_in_lru_ % kRememberedTicks];
  }
  if (now_ % kTicksPerStep == 0) adapt();
}

void HalfLife::adapt() {
  const float lead = (wins_ - losses_) / (wins_ + losses_ + kPriorEvents);
  turnovers_ =
      std::clamp(turnovers_ * std::exp2(kLargestStep * lead), bounds_.shortest, bounds_.longest);
  wins_ = losses_ = 0;
}

}  // namespace tierswap
