// The real side of every seam, for one host shard or one pool node.
#pragma once

#include "daemon/config.h"
#include "io/machine.h"

namespace tierswap {

// Hosts and pool nodes name their files alike, so that each finds and refuses the other's.
std::filesystem::path nvm_path(const StorageConfig& config, uint32_t share);

class RealMachine {
 public:
  // Takes share number `share` of `shares` of the node's NVM. Blocks while it writes a new file.
  static Result<RealMachine> open(LinuxLoop& loop, const StorageConfig& config,
                                  const std::string& node_name, uint32_t share = 0,
                                  uint32_t shares = 1);

  Machine machine() const { return {*loop_, *nvm_, *rollback_marker_, *network_, *etcd_}; }

 private:
  LinuxLoop* loop_ = nullptr;
  std::unique_ptr<Nvm> nvm_;
  std::unique_ptr<RollbackMarker> rollback_marker_;
  std::unique_ptr<Network> network_;
  std::unique_ptr<KeyValue> etcd_;
};

}  // namespace tierswap
