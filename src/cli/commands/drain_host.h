// `tierswap host drain`, which stops a host's admissions and shows what is left to move.
#pragma once

#include "cli/command.h"

namespace tierswap {

CLI::App& define_host_drain(CLI::App& host);

}  // namespace tierswap
