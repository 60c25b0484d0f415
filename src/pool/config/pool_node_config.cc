#include "pool/config/pool_node_config.h"

namespace tierswap {

Settings settings_of(PoolNodeConfig& config) {
  return node_settings(config) +
         Settings{{"threads", &config.threads,
                   "One serves reads and keeps the metadata, and the others send and receive "
                   "segments. 0: one more than half of the cores, and at most 9."}} +
         storage_settings(config);
}

Result<> check(const PoolNodeConfig& config) {
  if (config.threads > 64) return fail(Code::invalid, "`threads` must be at most 64");
  return check(static_cast<const StorageConfig&>(config));
}

}  // namespace tierswap
