#include "host/store/free_gaps.h"

#include <algorithm>

namespace tierswap {

SectorEdges Gap::edges_for(uint32_t length) const {
  const bool reaches_last_sector = round_up(begin + length, kSectorSize) >= end;
  return {before, reaches_last_sector ? ByteView(after) : ByteView()};
}

void Gap::fill(ByteView record) {
  if (first_block)
    record.copy(&(*first_block)[begin % kBlockSize], kBlockSize - begin % kBlockSize);
  begin += record.size();
  if (const uint32_t in_block = begin % kBlockSize; in_block == 0) {
    first_block = nullptr;
  } else if (in_block <= record.size()) {
    if (block_of(begin) == block_of(end)) {
      first_block = last_block;
    } else {
      if (first_block.use_count() != 1) first_block = std::make_shared<Bytes>();
      first_block->assign(kBlockSize, '\0');
    }
    record.copy(first_block->data(), in_block, record.size() - in_block);
  }
  const uint32_t in_sector = begin % kSectorSize;
  if (record.size() < in_sector) {
    before += record;
  } else {
    before = record.substr(record.size() - in_sector);
  }
}

std::vector<Gap> gaps_between(ExtentId extent, ByteView image, std::vector<Occupied> occupied) {
  std::ranges::sort(occupied, {}, &Occupied::offset);
  occupied.push_back({static_cast<uint32_t>(image.size()), 0});
  std::vector<Gap> gaps;
  std::map<uint64_t, std::shared_ptr<Bytes>> blocks;
  const auto block_around = [&](uint32_t offset) -> std::shared_ptr<Bytes> {
    if (offset % kBlockSize == 0) return nullptr;
    std::shared_ptr<Bytes>& block = blocks[block_of(offset)];
    if (!block) block = std::make_shared<Bytes>(image.substr(block_of(offset), kBlockSize));
    return block;
  };
  uint32_t begin = 0;
  for (const auto [end, length] : occupied) {
    if (begin < end) {
      const uint32_t sectors_end = round_up(end, kSectorSize);
      gaps.push_back(
          {.extent = extent,
           .begin = begin,
           .end = end,
           .before = Bytes(image.substr(begin - begin % kSectorSize, begin % kSectorSize)),
           .after = Bytes(image.substr(end, sectors_end - end)),
           .first_block = block_around(begin),
           .last_block = block_around(end)});
      begin = sectors_end;
    }
    begin = std::max(begin, end + length);
  }
  return gaps;
}

std::optional<Gap> FreeGaps::take(uint32_t length) {
  const auto best = by_size_.lower_bound(length);
  if (best == by_size_.end()) return {};
  bytes_ -= best->first;
  return std::move(by_size_.extract(best).mapped());
}

std::vector<Gap> FreeGaps::take_all_of(ExtentId extent) {
  std::vector<Gap> taken;
  for (auto at = by_size_.begin(); at != by_size_.end();) {
    const auto here = at++;
    if (here->second.extent == extent) taken.push_back(std::move(by_size_.extract(here).mapped()));
  }
  for (const Gap& gap : taken) bytes_ -= gap.size();
  return taken;
}

uint64_t FreeGaps::room_for(uint32_t length, uint64_t enough) const {
  uint64_t room = 0;
  for (auto at = by_size_.lower_bound(length); at != by_size_.end() && room < enough; ++at) {
    room += usable_bytes(at->second, length);
  }
  return room;
}

}  // namespace tierswap
