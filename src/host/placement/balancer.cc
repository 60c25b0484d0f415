#include "host/placement/balancer.h"

#include <algorithm>
#include <ranges>
#include <vector>

namespace tierswap {
namespace {

// A lender may stall for this much more of its time than it would with its entitlement.
constexpr double kMaxHarm = 0.002;
// A receiver must gain this many times what the lender loses, so that noise moves nothing.
constexpr double kMinGainOverLoss = 1.5;
// In one round, a guest lends at most one part in this many of its entitlement.
constexpr int64_t kStepsPerEntitlement = 128;
// Its protection fades several times more slowly, so that a harmed guest is not soon harmed again.
constexpr int64_t kStepsPerFade = 4;

int64_t step_of(const MemoryShare& share) { return share.entitlement / kStepsPerEntitlement + 1; }
int64_t floor_of(const MemoryShare& share) {
  return std::clamp(share.protected_level, share.minimum, share.entitlement);
}
double loss_of(const MemoryShare* share) {
  return share->unmet < -step_of(*share) ? 0 : share->gain * share->weight;
}

std::vector<MemoryShare*> by_loss(std::span<MemoryShare* const> shares) {
  std::vector<MemoryShare*> sorted(shares.begin(), shares.end());
  std::ranges::sort(sorted, {}, loss_of);
  return sorted;
}

// Returns how many it has moved.
int64_t lower_target(MemoryShare& share, int64_t wanted, int64_t floor) {
  const int64_t pages = std::max<int64_t>(std::min(wanted, share.target - floor), 0);
  share.target -= pages;
  return pages;
}

void protect(MemoryShare& share) {
  int64_t& level = share.protected_level;
  if (share.harm > kMaxHarm) {
    level = std::max(level, share.limit + std::max<int64_t>(share.unmet, 0));
  } else if (share.harm > kMaxHarm / 2) {
    level = std::max(level, std::min(share.limit, share.target));
  } else {
    level -= step_of(share) / kStepsPerFade + 1;
  }
  level = floor_of(share);
}

// A lender that is still a step behind, as when the pool is away, is asked for no more.
int64_t lend(MemoryShare& lender, int64_t wanted) {
  return lower_target(lender, wanted, std::max(floor_of(lender), lender.limit - step_of(lender)));
}

int64_t spare_of(std::span<MemoryShare* const> shares, int64_t budget) {
  for (const MemoryShare* share : shares) budget -= share->target;
  return budget;
}

}  // namespace

void fit_to_budget(std::span<MemoryShare* const> shares, int64_t budget) {
  for (MemoryShare* share : shares) {
    share->target = std::clamp(share->target, floor_of(*share), share->maximum);
  }
  int64_t spare = spare_of(shares, budget);
  const std::vector<MemoryShare*> sorted = by_loss(shares);
  for (MemoryShare* share : sorted) spare += lend(*share, -spare);
  for (MemoryShare* share : sorted) spare += lower_target(*share, -spare, share->entitlement);
  for (MemoryShare* share : sorted) spare += lower_target(*share, -spare, floor_of(*share));
  for (MemoryShare* share : sorted | std::views::reverse) {
    const int64_t repaid =
        std::max<int64_t>(std::min(spare, share->entitlement - share->target), 0);
    share->target += repaid;
    spare -= repaid;
  }
}

void rebalance(std::span<MemoryShare* const> shares, int64_t budget) {
  for (MemoryShare* share : shares) protect(*share);
  fit_to_budget(shares, budget);
  const std::vector<MemoryShare*> sorted = by_loss(shares);
  auto lender = sorted.begin();
  for (MemoryShare* receiver : sorted | std::views::reverse) {
    const int64_t goal = std::min(receiver->limit + receiver->unmet, receiver->maximum);
    for (; lender != sorted.end(); ++lender) {
      if (loss_of(receiver) <= kMinGainOverLoss * loss_of(*lender)) return;
      receiver->target += lend(**lender, goal - receiver->target);
      if (receiver->target >= goal) break;
    }
  }
}

}  // namespace tierswap
