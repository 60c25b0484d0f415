// The entry point of `tierswap host`.
#pragma once

#include "host/config/host_config.h"

namespace tierswap {

// Serves this machine's VMs for the life of the process. Returns only if it cannot start.
Result<> run_host(const HostConfig& config);

}  // namespace tierswap
