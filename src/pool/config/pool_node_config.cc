#include "pool/config/pool_node_config.h"

namespace tierswap {

Settings settings_of(PoolNodeConfig& config) {
  return node_settings(config) +
         Settings{{"threads", &config.threads,
                   "One keeps the metadata. Nearly half of the others serve reads, and the rest "
                   "segments. 0: two more than the cores, and at most 26."},
                  {"nvm_acts_as", &config.nvm_acts_as,
                   "Lay out a new disk, and pace repair, as for one of this size.",
                   Setting::Need::for_benchmarks}} +
         storage_settings(config);
}

Result<> check(const PoolNodeConfig& config) {
  if (config.threads > 64) return fail(Code::invalid, "`threads` must be at most 64");
  return check(static_cast<const StorageConfig&>(config));
}

}  // namespace tierswap
