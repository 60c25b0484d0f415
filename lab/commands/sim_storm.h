// The subcommand `tierswap sim storm`.
#pragma once

#include "cli/command.h"

namespace tierswap {

// Adds `storm` to the command `sim`.
CLI::App& add_storm_command(CLI::App& sim);

}  // namespace tierswap
