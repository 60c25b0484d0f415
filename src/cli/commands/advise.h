// `tierswap host advise`: the hosts' headroom of DRAM, and which VMs to move.
#pragma once

#include "cli/command.h"

namespace tierswap {

CLI::App& define_host_advise(CLI::App& host);

}  // namespace tierswap
