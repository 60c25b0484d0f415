// `tierswap host set`, which caps the memory of a running host's guests.
#pragma once

#include "cli/command.h"

namespace tierswap {

CLI::App& define_host_set(CLI::App& host);

}  // namespace tierswap
