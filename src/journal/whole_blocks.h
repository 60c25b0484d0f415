// A device cannot write part of a block that it cannot read, and neither can the page cache. Such a
// write fails, and is then made again with whole blocks. That mends the block.
//
// The rest of a block may hold live bytes, which may be readable again later. So whoever writes
// beside live bytes keeps them in memory, and hands them in with the write.
#pragma once

#include <memory>

#include "base/task.h"
#include "io/nvm.h"

namespace tierswap {

// What the disk must hold at this offset, wherever the writes themselves do not say otherwise.
struct Surroundings {
  uint64_t offset = 0;
  std::shared_ptr<const Bytes> bytes;
};

// Bytes that are in neither list become zeros.
std::vector<NvmWrite> in_whole_blocks(std::span<const NvmWrite> writes,
                                      std::span<const Surroundings> surroundings);

// For writes that only repeat what the disk has. It leaves out each part of a block that cannot be
// read.
Task<std::vector<NvmWrite>> without_unreadable_blocks(Nvm& nvm, std::vector<NvmWrite> writes);

}  // namespace tierswap
