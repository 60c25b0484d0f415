#include "journal/whole_blocks.h"

#include <algorithm>
#include <map>

#include "journal/extents.h"

namespace tierswap {
namespace {

using Blocks = std::map<uint64_t, Bytes>;  // By their offsets.

void copy_into(Blocks& blocks, uint64_t offset, ByteView bytes) {
  for (auto at = blocks.lower_bound(block_of(offset));
       at != blocks.end() && at->first < offset + bytes.size(); ++at) {
    const uint64_t from = std::max(offset, at->first);
    bytes.copy(&at->second[from - at->first], at->first + kBlockSize - from, from - offset);
  }
}

// Each end of the write that lies within a block grows by the rest of that block, which leaves
// `blocks`. If an earlier write has taken the block, the end is cut back instead.
void align(NvmWrite& write, Blocks& blocks) {
  const uint64_t end = write.offset + write.data.size();
  if (write.offset % kBlockSize == 0 && end % kBlockSize == 0) return;
  const auto take_block_around = [&](uint64_t offset) {
    const auto block =
        offset % kBlockSize == 0 ? Blocks::node_type() : blocks.extract(block_of(offset));
    return block ? std::move(block.mapped()) : Bytes();
  };
  const uint64_t middle = round_up(write.offset, kBlockSize);
  const Bytes first = take_block_around(write.offset);
  const ByteView inner = middle < block_of(end) ? write.data.view().substr(middle - write.offset,
                                                                           block_of(end) - middle)
                                                : ByteView();
  const Bytes last = take_block_around(end);
  // Since it is copied anyway, it goes where direct I/O can take it from.
  SharedBytes whole = SharedBytes::aligned(first.size() + inner.size() + last.size());
  for (auto at = whole.span().begin();
       const ByteView part : {ByteView(first), inner, ByteView(last)})
    at = std::ranges::copy(part, at).out;
  write = {middle - first.size(), std::move(whole)};
}

}  // namespace

std::vector<NvmWrite> in_whole_blocks(std::vector<NvmWrite> writes,
                                      std::span<const Surroundings> surroundings) {
  Blocks partial;
  for (const NvmWrite& write : writes) {
    for (const uint64_t end : {write.offset, write.offset + write.data.size()}) {
      if (end % kBlockSize != 0) partial.try_emplace(block_of(end), kBlockSize, '\0');
    }
  }
  for (const Surroundings& known : surroundings) copy_into(partial, known.offset, *known.bytes);
  for (const NvmWrite& write : writes) copy_into(partial, write.offset, write.data);
  for (NvmWrite& write : writes) align(write, partial);
  std::erase_if(writes, [](const NvmWrite& write) { return write.data.empty(); });
  return writes;
}

}  // namespace tierswap
