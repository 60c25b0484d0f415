// `tierswap sim space`: scenarios that are drawn from seeds, and judged on how storage bears them.
#pragma once

#include "cli/command.h"

namespace tierswap {

CLI::App& add_space_command(CLI::App& sim);

}  // namespace tierswap
