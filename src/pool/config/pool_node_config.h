// A pool node's config file. It is a layer of its own, so that `tierswap init` can write one
// without depending on the daemon.
#pragma once

#include "daemon/config.h"

namespace tierswap {

struct PoolNodeConfig : StorageConfig {
  uint32_t threads = 0;
};

Settings settings_of(PoolNodeConfig& config);
Result<> check(const PoolNodeConfig& config);

}  // namespace tierswap
