// The subcommand `add` of `host` and of `pool`, which makes the keys and config for one more node.
#pragma once

#include "cli/command.h"

namespace tierswap {

CLI::App& define_host_add(CLI::App& host);
CLI::App& define_pool_add(CLI::App& pool);

}  // namespace tierswap
