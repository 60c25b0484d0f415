// The three kinds of node, as processes. Each returns only if it cannot start.
#pragma once

#include "daemon/config.h"

namespace tierswap {

Result<> run_host(const HostConfig& config);
Result<> run_pool_node(const PoolNodeConfig& config);

// Becomes etcd, once it is safe for this member to vote. `alone` is the last resort when most
// members' disks are gone: this member starts a new cluster from what it has.
Result<> run_etcd_member(const EtcdMemberConfig& config, bool alone);

}  // namespace tierswap
