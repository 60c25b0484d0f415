// The three kinds of node, as processes. Each returns only if it cannot start.
#pragma once

#include "daemon/config.h"

namespace tierswap {

Result<> run_host(const HostConfig& config);
Result<> run_pool_node(const PoolNodeConfig& config);

// What an operator may order when other members are gone for good. Either may lose writes.
enum class EtcdOverride : uint8_t {
  none,
  trust_disk,  // Vote without having heard from every member.
  alone,       // Start a new cluster from what this member has.
};

// Becomes etcd, once it is safe for this member to vote.
Result<> run_etcd_member(const EtcdMemberConfig& config, EtcdOverride order);

}  // namespace tierswap
