// The number, sizes and settings of the nodes of a new cluster.
#pragma once

#include <functional>
#include <string>

#include "base/units.h"

namespace tierswap {

struct ClusterPlan {
  uint32_t hosts = 2;
  uint32_t pool_nodes = 3;
  uint32_t etcd_nodes = 3;

  uint64_t host_dram = 64 * kMiB;
  uint64_t host_nvm = 256 * kMiB;
  uint64_t pool_node_nvm = 1 * kGiB;

  Duration nvm_read_latency = 10us;
  Duration nvm_write_latency = 20us;
  // Off as in a node's config: see StorageConfig::nvm_direct, and journal/011 and 111.
  bool nvm_direct = false;
  uint32_t pool_node_threads = 0;
  uint64_t pool_node_acts_as = 0;  // See PoolNodeConfig::nvm_acts_as.

  // Empty: the host's defaults.
  std::string policy;
  std::string sharing;
  std::string guest_group;
  double overbook = 1;
  uint32_t threads = 0;

  // Only for a local cluster, whose folder does not keep it. See PinSearch::waive().
  bool may_lose_pinned_stores = false;

  // Where the node of this name ("pool/1") listens.
  std::function<std::string(const std::string& node)> ip_of = [](const std::string& /*node*/) {
    return "127.0.0.1";
  };
};

}  // namespace tierswap
