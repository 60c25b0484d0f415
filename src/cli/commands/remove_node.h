// `tierswap host rm` and `tierswap pool rm`.
#pragma once

#include "cli/command.h"

namespace tierswap {

CLI::App& define_host_rm(CLI::App& host);
CLI::App& define_pool_rm(CLI::App& pool);

}  // namespace tierswap
