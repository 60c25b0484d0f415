#include "pool/config/pool_node_config.h"

namespace tierswap {

Settings settings_of(PoolNodeConfig& config) {
  return node_settings(config) + storage_settings(config);
}

}  // namespace tierswap
