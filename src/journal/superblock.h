// The superblock, stored in three sectors: in the first two blocks of a disk and in its last. Any
// one is enough.
#pragma once

#include <optional>

#include "base/task.h"
#include "format/journal.pb.h"
#include "io/salvage.h"

namespace tierswap {

// A start takes over a disk of any format in this range. The formats differ only in fields that an
// earlier one lacks, so the superblocks are all that it has to rewrite.
inline constexpr uint32_t kDiskFormat = 10;
inline constexpr uint32_t kOldestDiskFormat = 6;

// Empty for a blank disk. Fails unless every copy has a format that this build reads, and the label
// and sizes expected. It also fails for a disk that is cut short, or has been used but has no
// superblock left. With `may_grow`, the sizes in the superblock may be smaller.
Task<Result<std::optional<pb::Superblock>>> read_superblock(Nvm& nvm, pb::Superblock expected,
                                                            bool may_grow);

// Whether any superblock can be read. It tells an offline device from one with a bad block.
Task<bool> answers_reads(Nvm& nvm);
Task<bool> has_every_superblock(Nvm& nvm);

// Fails for a disk in use that no longer answers, or has been deleted or overwritten since the
// start that left these marks. It must also have taken so many commits. Only that exposes a copy
// from since that start, and only until the next commit.
Task<Result<>> check_still_there(Nvm& nvm, std::vector<NvmWrite> marks, uint64_t commits);

// Like salvage() past the cache, but an outage of the whole device is not taken for bad sectors. It
// fails if the outage lasts.
Task<Result<Salvaged>> salvage_twice(Nvm& nvm, uint64_t offset, uint64_t length);

// Each copy is padded to `length`, which is a sector or a block.
std::vector<NvmWrite> superblock_writes(const pb::Superblock& superblock, uint64_t length);
// The block that a start leaves for check_still_there(), where no commit writes. Commits bring the
// superblocks back to a disk that has been blanked, or overwritten with another or with a copy from
// an earlier run, but not this.
Bytes start_mark(const pb::Superblock& at_start);

// Why a node does not start on a disk that has lost more than it can repair, and what to do.
std::unexpected<Error> refuse_damaged_disk(std::string_view finding);
std::unexpected<Error> refuse_unreadable_disk();
// Nor on one that it cannot understand.
std::unexpected<Error> refuse_other_version(std::string_view finding);

}  // namespace tierswap
