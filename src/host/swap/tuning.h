// The tuning constants of what a shard's front ends share.
#pragma once

#include "base/units.h"

namespace tierswap::tuning {

// How often memory is divided again. A guest that wakes up waits about two rounds for more frames.
constexpr Duration kBalancingInterval = 100ms;

}  // namespace tierswap::tuning
