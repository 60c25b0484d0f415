// Reads a process's cgroups. Any thread may call it.
#pragma once

#include <sys/types.h>

#include <filesystem>

#include "host/swap/enclosure.h"

namespace tierswap {

// False if version 2 does not say. A process that version 1 has frozen cannot be killed.
bool is_frozen(pid_t process);

// The folder of the one that is charged for its memory. Empty if the daemon's namespace does not
// show it. Here and below, only the error `io` leaves open whether the process has any.
Result<std::filesystem::path> memory_cgroup_of(pid_t process,
                                               const std::filesystem::path& root = "/");

// Those of its cgroup and that one's ancestors that have a limit on memory, in either version.
// Linux charges them for the pages that the daemon installs in the process. `root` holds proc and
// sys.
Result<std::vector<Enclosure>> cgroup_limits_of(pid_t process,
                                                const std::filesystem::path& root = "/");

}  // namespace tierswap
