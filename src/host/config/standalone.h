#pragma once

#include "host/config/host_config.h"

namespace tierswap {

// Whether the host is as `tierswap setup` has always made it: without a pool, and with one etcd
// member, at the loopback address and the default port. No other machine can reach that etcd, and a
// copy of this one has its own, so the host can have no rival.
inline bool is_standalone(const HostConfig& config) {
  return !config.has_pool && !config.has_external_etcd() &&
         config.etcd == std::vector<std::string>{"127.0.0.1:7420"};
}

}  // namespace tierswap
