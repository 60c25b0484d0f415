// The entry point of `tierswap host`.
#pragma once

#include "host/config/host_config.h"

namespace tierswap {

// Serves this machine's VMs for the life of the process. Returns only if it cannot start.
// With `take_over`, it starts even if the host last ran on another machine. With `replaces`, it
// takes the place of the host's running daemon, which serves until this one has loaded the index.
Result<> run_host(const HostConfig& config, const std::filesystem::path& config_file,
                  bool take_over, bool replaces);

}  // namespace tierswap
