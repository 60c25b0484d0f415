// The boots in which this machine has started a host's daemon. No boot recurs, so the list tells a
// machine from every clone of it that has booted since they parted. It must outlast the loss of the
// host's drive, and so lies beside the config.
#pragma once

#include <filesystem>
#include <vector>

#include "base/ids.h"

namespace tierswap {

// Adds `boot` to the list, durably, and returns the others, oldest first. A list that cannot be
// read stays as it is, and counts as one that has only BootId::unknown.
std::vector<BootId> note_boot(const std::filesystem::path& config_file, BootId boot);

}  // namespace tierswap
