// The subcommands of `host` with which an operator ends the wait of a host that cannot start by
// itself.
#pragma once

#include "cli/command.h"

namespace tierswap {

void define_start_overrides(CLI::App& host);

}  // namespace tierswap
