// Reads the HardwareId of the machine that a daemon runs on. Any thread may call it.
#pragma once

#include <filesystem>

#include "base/hardware_id.h"

namespace tierswap {

// From the board's UUID and the network cards' own addresses. Unknown if `sysfs` shows none.
HardwareId read_hardware_id(const std::filesystem::path& sysfs = "/sys");
// Whether its hardware cannot vouch for it: it shows no id, or is not known to be physical. A
// virtual machine's ids are copied with its definition.
bool looks_like_its_clones(const std::filesystem::path& sysfs = "/sys",
                           const std::filesystem::path& cpuinfo = "/proc/cpuinfo");

}  // namespace tierswap
