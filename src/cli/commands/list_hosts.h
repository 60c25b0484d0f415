// `tierswap host ls`, which shows what a scheduler would see.
#pragma once

#include "cli/command.h"

namespace tierswap {

CLI::App& define_host_ls(CLI::App& host);

}  // namespace tierswap
