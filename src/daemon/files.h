// A node's small files: its private folders, its locks, and whatever is replaced whole.
#pragma once

#include <filesystem>

#include "base/units.h"
#include "io/linux/fd.h"

namespace tierswap {

Result<> make_private_folder(const std::filesystem::path& folder);

// Replaces the file at a stroke. Only its owner may read it.
Result<> write_file(const std::filesystem::path& file, ByteView contents);

// Locks the file, in a private folder that it makes if need be. The kernel lets go when the
// process has exited, and not before, so a paused holder is never taken over from. A holder that is
// dying is given a few seconds.
Result<Fd> take_lock(const std::filesystem::path& file);

// The process that holds the lock, or 0. The holder itself may not ask.
pid_t lock_holder(const std::filesystem::path& file);

// The lock that a node holds for life.
inline std::filesystem::path node_lock(const std::filesystem::path& runtime) {
  return runtime / "lock";
}

}  // namespace tierswap
