// Finds those who use a block device without claiming it by O_EXCL, as a QEMU uses its guest's
// disk. These calls block. See journal/bugs/3700.
#pragma once

#include <filesystem>

#include "base/result.h"
#include "io/linux/fd.h"

namespace tierswap {

// Takes a shared lock on all of the device, which lasts as long as its open file description. A
// QEMU that opens the same device node then refuses to start.
Result<> warn_others_off(const Fd& device, const std::filesystem::path& path);

// Fails if another process has a lock on the device, or has it or its whole drive open for
// writing, or if a loop device lies on either. Without root, it sees the open files only of this
// user's processes.
Result<> check_has_no_other_user(const Fd& device, const std::filesystem::path& path);

}  // namespace tierswap
