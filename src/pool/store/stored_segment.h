// Where one segment lies on this node's disk. It is cut into blocks of one extent each.
#pragma once

#include <vector>

#include "format/pool.pb.h"
#include "journal/journal.h"
#include "pool/store/segment_key.h"

namespace tierswap {

struct StoredSegment {
  struct Block {
    ExtentId extent{};
    uint32_t checksum = 0;
  };

  uint32_t bytes = 0;
  bool original = false;   // Put here by its owner, not by a repair.
  bool had_holes = false;  // It arrived with bad blocks, and may still have them.
  std::vector<Block> blocks;
};

inline StoredSegment decode(const pb::StoredSegment& encoded) {
  StoredSegment segment{
      .bytes = encoded.bytes(), .original = encoded.original(), .had_holes = encoded.had_holes()};
  segment.blocks.reserve(encoded.extents_size());
  for (int i = 0; i < std::min(encoded.extents_size(), encoded.checksums_size()); ++i) {
    segment.blocks.push_back({ExtentId{encoded.extents(i)}, encoded.checksums(i)});
  }
  return segment;
}

inline pb::StoredSegment encode(SegmentKey key, const StoredSegment& segment) {
  pb::StoredSegment encoded;
  *encoded.mutable_key() = encode(key);
  encoded.set_bytes(segment.bytes);
  encoded.set_original(segment.original);
  encoded.set_had_holes(segment.had_holes);
  for (const StoredSegment::Block& block : segment.blocks) {
    encoded.add_extents(std::to_underlying(block.extent));
    encoded.add_checksums(block.checksum);
  }
  return encoded;
}

}  // namespace tierswap
