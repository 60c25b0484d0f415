#include "journal/whole_blocks.h"

#include <map>

#include "journal/extents.h"

namespace tierswap {
namespace {

// Calls `visit` with the offset and the bytes of each part that lies within one block.
void for_each_part(uint64_t offset, ByteView bytes, auto visit) {
  while (!bytes.empty()) {
    const ByteView part = bytes.substr(0, kBlockSize - offset % kBlockSize);
    visit(offset, part);
    offset += part.size();
    bytes.remove_prefix(part.size());
  }
}

}  // namespace

std::vector<NvmWrite> in_whole_blocks(std::span<const NvmWrite> writes,
                                      std::span<const Surroundings> surroundings) {
  std::map<uint64_t, Bytes> blocks;
  for (const NvmWrite& write : writes) {
    for_each_part(write.offset, write.data, [&](uint64_t at, ByteView) {
      blocks.try_emplace(block_of(at), kBlockSize, '\0');
    });
  }
  const auto copy_in = [&](uint64_t at, ByteView part) {
    const auto block = blocks.find(block_of(at));
    if (block != blocks.end()) block->second.replace(at % kBlockSize, part.size(), part);
  };
  for (const Surroundings& known : surroundings) for_each_part(known.offset, *known.bytes, copy_in);
  for (const NvmWrite& write : writes) for_each_part(write.offset, write.data, copy_in);

  std::vector<NvmWrite> whole;
  for (auto& [offset, block] : blocks) whole.push_back({offset, std::move(block)});
  return whole;
}

Task<std::vector<NvmWrite>> without_unreadable_blocks(Nvm& nvm, std::vector<NvmWrite> writes) {
  std::vector<NvmWrite> parts;
  for (const NvmWrite& write : writes) {
    for_each_part(write.offset, write.data,
                  [&](uint64_t at, ByteView part) { parts.push_back({at, Bytes(part)}); });
  }
  std::vector<NvmWrite> kept;
  for (NvmWrite& part : parts) {
    if (part.data.size() == kBlockSize || co_await nvm.read(block_of(part.offset), kBlockSize))
      kept.push_back(std::move(part));
  }
  co_return kept;
}

}  // namespace tierswap
