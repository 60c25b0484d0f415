// `tierswap bench fleet`, and `tierswap bench fleet init`.
#pragma once

#include "cli/command.h"

namespace tierswap {

void add_fleet_command(CLI::App& bench);

}  // namespace tierswap
