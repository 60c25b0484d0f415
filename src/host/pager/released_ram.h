// The RAM of the guests that `vm unpage` has released. Each was promised all of it, and takes what
// it has yet to touch without asking, so that part must be neither lent nor promised again.
//
// Nothing is kept in memory. Each RAM has a note in the socket folder, which outlives its VM and
// the daemon, and leads to the guest's own descriptor. So the daemon must be allowed to inspect
// guests.
#pragma once

#include <filesystem>

#include "host/pager/stopped_guest.h"

namespace tierswap {

struct ReleasedRam {
  pid_t process = 0;
  int64_t untouched_pages = 0;
};

// Call it before the guest is released, which must wait if it fails.
Result<> note_released_ram(const std::filesystem::path& socket_folder, const HelloNote& guest);
// It removes the notes of guests that have ended. It takes some microseconds each, and never waits.
Result<std::vector<ReleasedRam>> find_released_ram(const std::filesystem::path& socket_folder);

}  // namespace tierswap
