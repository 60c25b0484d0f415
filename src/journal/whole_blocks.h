// To change part of a block, the page cache or a device with large sectors must read the rest, and
// nothing checks that read. It may also fail. So the journal writes only whole blocks, and whoever
// writes beside live bytes keeps a verified copy of them in memory, and hands it in with the write.
#pragma once

#include <memory>

#include "io/nvm.h"

namespace tierswap {

// What the disk must hold at this offset, wherever the writes themselves do not say otherwise.
struct Surroundings {
  uint64_t offset = 0;
  std::shared_ptr<const Bytes> bytes;
};

// Bytes that are in neither list become zeros. A block that several writes share goes with the
// first of them.
std::vector<NvmWrite> in_whole_blocks(std::vector<NvmWrite> writes,
                                      std::span<const Surroundings> surroundings);

}  // namespace tierswap
