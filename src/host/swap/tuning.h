// The tuning constants of what a shard's front ends share.
#pragma once

#include "base/units.h"

namespace tierswap::tuning {

// How often memory is divided again. A guest that wakes up waits about two rounds for more frames.
constexpr Duration kBalancingInterval = 100ms;
// After a restart, guests attach again within this time of each other, unless they are stopped.
constexpr Duration kLenderReturnTimeout = 5s;

}  // namespace tierswap::tuning
