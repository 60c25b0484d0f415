// Divides a host's memory among its paged guests and its DRAM tier. In each round, frames move from
// those that would lose least to those that would gain most, and only as fast as those can use
// them. A guest that lending has begun to harm gets its frames back first, whatever others would
// gain.
//
// It does no I/O, and sets only targets. All sizes are in pages.
#pragma once

#include <cstdint>
#include <span>

#include "base/units.h"

namespace tierswap {

struct MemoryShare {
  // Set by the operator. The entitlement lies between the other two.
  int64_t entitlement = 0;
  int64_t minimum = 0;
  int64_t maximum = 0;
  double weight = 1;

  // Measured before each round.
  int64_t limit = 0;
  int64_t unmet =
      0;  // The further frames that it would soon use. Negative if it has some to spare.
  int64_t needed = 0;  // The frames that it holds or would soon use.
  bool swaps = false;  // It is a guest that does not fit its limit.
  // As in RefaultMeter::Reading.
  double stall = 0;
  double gain = 0;
  double harm = 0;
  double growth_stall = 0;

  // Kept by the balancer.
  int64_t target = 0;
  int64_t protected_level = 0;  // It lends nothing below this.
  double unforgiven_harm = 0;   // In seconds of stall.
  bool should_prepage = false;  // It gains so much that it should not wait for its faults to grow.
};

using MemoryShares = std::span<MemoryShare* const>;

// If the entitlements do not fit the budget, each loses the same part of what it has above its
// minimum. The other functions rely on that.
void scale_entitlements(MemoryShares shares, int64_t budget);

// Moves the targets into their bounds and within the budget, and hands out what is left of that.
void fit_to_budget(MemoryShares shares, int64_t budget);

// One round. The sizes of its steps suit about ten rounds a second.
void rebalance(MemoryShares shares, int64_t budget, Duration elapsed);

// These two let guests grow without evicting while the budget has room. Call them before and after
// either of those above. The first takes back the frames that are vacant and not protected, so that
// nobody evicts while any are left. The second meets every need that it can from what the budget
// has to spare, and divides the rest equally.
void recall_vacant(MemoryShares shares);
void hand_out_spare(MemoryShares shares, int64_t budget);

// Estimates how many frames the guests could do without, before their mean stall passes the target
// or the stall of one passes five times that.
int64_t estimate_spare(std::span<const MemoryShare> guests, double stall_target);

}  // namespace tierswap
