// A host that cannot reach the pool records its commit counter in the registry, which may later be
// restored from a backup. The host may stay cut off or be down by then, so each pool node copies
// those counters by itself. This runs on the node's loop, until it is destroyed.
#pragma once

#include "pool/store/pool_state.h"
#include "registry/registry.h"

namespace tierswap {

Task<> import_counters_loop(Machine machine, Journal& journal, const PoolState& state);

}  // namespace tierswap
