// The two identical sectors at the start of a disk. Either is enough.
#pragma once

#include <optional>

#include "base/task.h"
#include "format/journal.pb.h"
#include "io/nvm.h"

namespace tierswap {

inline constexpr uint32_t kDiskFormat = 1;

// Empty for a blank disk. Fails unless the disk's format, label and sizes are those expected.
Task<Result<std::optional<pb::Superblock>>> read_superblock(Nvm& nvm, pb::Superblock expected);

std::vector<NvmWrite> superblock_writes(const pb::Superblock& superblock);

}  // namespace tierswap
