// The real rollback marker. Its counter lies in shared memory, which no backup or snapshot of a
// file system takes back in time, and which a reboot erases. A file in the runtime directory holds
// only its name.
#pragma once

#include <filesystem>
#include <memory>

#include "base/result.h"
#include "io/rollback_marker.h"

namespace tierswap {

// Creates the file and its folder if need be. One process at a time may use it.
Result<std::unique_ptr<RollbackMarker>> open_rollback_marker(const std::filesystem::path& path);

}  // namespace tierswap
