// Reads the HardwareId of the machine that a daemon runs on. Any thread may call it.
#pragma once

#include <filesystem>

#include "base/hardware_id.h"

namespace tierswap {

// From the board's UUID and the network cards' own addresses. Unknown if `sysfs` shows none.
HardwareId read_hardware_id(const std::filesystem::path& sysfs = "/sys");

}  // namespace tierswap
