// How much of local NVM should be spare, how much of that in free extents, and how urgent a lack of
// it is. These are pure functions, for the demoter and the cleaner.
//
// A storm may spend the spare room down to a *cushion*, for as long as that room lies in free
// extents. They take its batches at no cost, whereas a demotion writes each page twice more, into a
// pool that all the other hosts of the storm want too. Room in gaps must be swept first, so a storm
// that finds only those is met by demotion at once.
//
// Calm swap-outs would soon turn all free extents into gaps. So the cleaner finds them other room,
// and keeps a *storm reserve* of free extents. See journal/2900.
#pragma once

#include <algorithm>

#include "host/mover/tuning.h"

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
  double bytes_per_second = 0;
  double peak_bytes_per_second = tuning::kPeakStormRate;  // What the room is planned for.
};

// Both are negative if there is more than enough.
struct Shortfall {
  int64_t bytes = 0;
  double share = 0;  // Of what should be there.
};

bool is_in_storm(const LocalRoom& room);
int64_t wanted_spare_bytes(const LocalRoom& room, double pool_free_share);
// What must be demoted at once. The rest of the wanted room can be made at leisure.
Shortfall urgent_shortfall(const LocalRoom& room, double pool_free_share);

// The free extents that swap-outs should leave alone while it is calm. A small disk has none.
uint64_t storm_reserve_bytes(const LocalRoom& room);
// Whether so much of it is missing that extents should be emptied for it, once it is calm.
bool lacks_storm_reserve(const LocalRoom& room);

}  // namespace tierswap
