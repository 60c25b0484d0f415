// How much of local NVM should be spare, and how urgent a lack of that is. These are pure
// functions, for the demoter.
//
// A storm may spend the spare room down to a *cushion*, for as long as that room lies in free
// extents. They take its batches at no cost, whereas a demotion writes each page twice more, into a
// pool that all the other hosts of the storm want too. Room in gaps must be swept first, so a storm
// that finds only those is met by demotion at once.
#pragma once

#include <algorithm>

#include "base/units.h"

namespace tierswap {

// How far `value` has come from `from` to `to`, from 0 to 1.
inline double ramp(double value, double from, double to) {
  return std::clamp((value - from) / (to - from), 0.0, 1.0);
}

// As LocalLog counts them.
struct LocalRoom {
  uint64_t capacity_bytes = 0;
  uint64_t headroom_bytes = 0;
  int64_t spare_bytes = 0;
  uint64_t free_extent_bytes = 0;
};

// Both are negative if there is more than enough.
struct Shortfall {
  int64_t bytes = 0;
  double share = 0;  // Of what should be there.
};

int64_t wanted_spare_bytes(const LocalRoom& room, double pool_free_share);
// What must be demoted at once. The rest of the wanted room can be made at leisure.
Shortfall urgent_shortfall(const LocalRoom& room, double pool_free_share);

}  // namespace tierswap
