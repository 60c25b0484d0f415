#include "host/store/free_gaps.h"

#include <algorithm>

#include "format/record.h"
#include "host/swap/sealed_page.h"

namespace tierswap {

std::vector<Gap> gaps_between(ExtentId extent, uint32_t extent_bytes,
                              std::vector<Occupied> occupied) {
  std::ranges::sort(occupied, {}, &Occupied::offset);
  occupied.push_back({extent_bytes, 0});
  std::vector<Gap> gaps;
  uint32_t begin = 0;
  for (const auto [end, length] : occupied) {
    if (begin < end) {
      gaps.push_back({.extent = extent, .begin = begin, .end = end});
      begin = round_up(end, kSectorSize);
    }
    begin = std::max(begin, end + length);
  }
  return gaps;
}

void copy_edges(std::span<Gap> gaps, ByteView image) {
  std::shared_ptr<Block> latest;
  uint64_t latest_offset = 0;
  const auto block_around = [&](uint32_t offset) -> std::shared_ptr<Block> {
    if (offset % kBlockSize == 0) return nullptr;
    if (!latest || latest_offset != block_of(offset)) {
      latest = std::make_shared_for_overwrite<Block>();
      latest_offset = block_of(offset);
      image.copy(latest->data(), kBlockSize, latest_offset);
    }
    return latest;
  };
  for (Gap& gap : gaps)
    gap.edges =
        std::make_shared<GapEdges>(GapEdges{block_around(gap.begin), block_around(gap.end)});
}

void FreeGaps::add(Gap gap) {
  const uint32_t size = gap.size();
  const bool fits_batch = size >= JoinedRecords::kMinBytes;
  bytes_ += size;
  by_size_.emplace(
      Key{fits_batch ? size : std::min(size, kMaxRecordBytes), gap.open_sequence, gap.begin},
      std::move(gap));
}

std::optional<Gap> FreeGaps::take(uint32_t length) {
  const auto best = by_size_.lower_bound({length});
  if (best == by_size_.end()) return {};
  bytes_ -= best->second.size();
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
  for (auto at = by_size_.lower_bound({length}); at != by_size_.end() && room < enough; ++at) {
    room += usable_bytes(at->second, length);
  }
  return room;
}

}  // namespace tierswap
