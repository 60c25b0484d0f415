#include "assess/ram_blocks.h"

#include <algorithm>

#include "base/size.h"

namespace tierswap {
namespace {

bool is_plain(const MappedBlock& block) { return block.is_anonymous && !block.is_unreserved; }

}  // namespace

Result<std::vector<MappedBlock>> ram_among(std::vector<MappedBlock> blocks,
                                           const std::vector<uint64_t>& device_blocks) {
  // Of two blocks of one size, a plain one is the RAM. Two of one kind cannot be told apart.
  std::ranges::partition(blocks, [](const MappedBlock& block) { return !is_plain(block); });
  for (const uint64_t bytes : device_blocks) {
    const auto device = std::ranges::find(blocks, bytes, &MappedBlock::bytes);
    if (device == blocks.end()) continue;
    const auto is_alike = [&](const MappedBlock& block) {
      return block.bytes() == bytes && is_plain(block) == is_plain(*device);
    };
    if (std::ranges::count_if(blocks, is_alike) > std::ranges::count(device_blocks, bytes))
      return fail(Code::invalid, "its RAM cannot be told from a device's memory of the same size");
    blocks.erase(device);
  }
  // That of a virtio-mem which was plugged in since.
  if (std::ranges::any_of(blocks, is_plain)) {
    std::erase_if(
        blocks, [](const MappedBlock& block) { return block.is_anonymous && block.is_unreserved; });
  }
  if (blocks.empty())
    return fail(Code::invalid, "it has no block of RAM above " + format_size(kLargestOtherBlock));
  if (!std::ranges::all_of(blocks, &MappedBlock::is_anonymous))
    return fail(Code::invalid, "its RAM is in a file, a memfd or reserved huge pages");
  if (std::ranges::any_of(blocks, &MappedBlock::is_locked))
    return fail(Code::invalid, "its RAM is locked");
  return blocks;
}

}  // namespace tierswap
