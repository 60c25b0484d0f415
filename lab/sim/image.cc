#include "sim/image.h"

#include <cstring>

namespace tierswap::sim {

Bytes Image::read(uint64_t offset, uint64_t length) const {
  Bytes data(length, '\0');
  const uint64_t end = offset + length;
  for (auto it = blocks_.lower_bound(offset - offset % kBlockBytes);
       it != blocks_.end() && it->first < end; ++it) {
    const uint64_t from = std::max(offset, it->first);
    const uint64_t to = std::min(end, it->first + kBlockBytes);
    std::memcpy(data.data() + (from - offset), it->second->data() + (from - it->first), to - from);
  }
  return data;
}

void Image::write(uint64_t offset, ByteView data) {
  // Zeros take no memory where nothing has been written.
  const auto next = blocks_.lower_bound(offset - offset % kBlockBytes);
  const bool is_blank = next == blocks_.end() || next->first >= offset + data.size();
  if (is_blank && data.find_first_not_of('\0') == ByteView::npos) return;
  while (!data.empty()) {
    const uint64_t within = offset % kBlockBytes;
    std::shared_ptr<Block>& block = blocks_[offset - within];
    if (!block) block = std::make_shared<Block>();
    if (block.use_count() > 1) block = std::make_shared<Block>(*block);
    const uint64_t copied = data.copy(block->data() + within, kBlockBytes - within);
    data.remove_prefix(copied);
    offset += copied;
  }
}

}  // namespace tierswap::sim
