// Keeps the page cache from standing between a member's checks and its drive. etcd reads and writes
// through that cache, so a misread would stay there, and damage on the drive would stay hidden.
// Both calls block.
#pragma once

#include <filesystem>

#include "base/result.h"

namespace tierswap {

// Before a start. Reads each file from the drive until two reads in a row agree, and leaves that
// version in the cache. A file that cannot be read at all is left to the check of the disk.
Result<> refill_cache(const std::filesystem::path& member);

// While etcd runs. Names the first block that the drive does not hold as it is cached. It drops
// nothing from the cache, or etcd's next append would rest on a read that nobody has checked.
Result<> compare_drive_with_cache(const std::filesystem::path& member);

}  // namespace tierswap
