// The entry point of `tierswap pool-node`.
#pragma once

#include "pool/config/pool_node_config.h"

namespace tierswap {

// Serves as a pool node for the life of the process. Returns only if it cannot start.
// `takes_over` is the operator's order to replace the machine on which the node last ran.
Result<> run_pool_node(const PoolNodeConfig& config, bool takes_over);

}  // namespace tierswap
