// A pool node's config file. It is a layer of its own, so that `tierswap init` can write one
// without depending on the daemon.
#pragma once

#include "daemon/config.h"

namespace tierswap {

struct PoolNodeConfig : StorageConfig {
  uint32_t threads = 0;
  // A benchmark's small disk gets the extents and the pace of repair of a disk of this size. It is
  // off because a small disk then wastes more on rounding (journal/2750).
  uint64_t nvm_acts_as = 0;
};

Settings settings_of(PoolNodeConfig& config);
Result<> check(const PoolNodeConfig& config);

}  // namespace tierswap
