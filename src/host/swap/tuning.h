// The tuning constants of what a shard's front ends share.
#pragma once

#include "base/units.h"

namespace tierswap::tuning {

// The eviction backlog may hold what the shard saves in about this time. A longer time lets more
// victims queue, and each swap-out then takes that much longer.
constexpr Duration kEvictionBacklogTime = 12ms;
// It may always hold this many pages, so that a shard that has been idle can start evicting.
constexpr uint32_t kMinEvictionBacklogPages = 48;

// How often memory is divided again. A guest that wakes up waits about two rounds for more frames.
constexpr Duration kBalancingInterval = 100ms;

}  // namespace tierswap::tuning
