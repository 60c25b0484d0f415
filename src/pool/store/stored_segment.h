// A segment's name, and where it lies on this node's disk.
#pragma once

#include <vector>

#include "format/pool.pb.h"
#include "format/serial.h"
#include "journal/journal.h"

namespace tierswap {

// A segment's name across the pool. Keys sort by owner, then by age.
struct SegmentKey {
  OwnerId owner{};
  Serial name;

  auto operator<=>(const SegmentKey&) const = default;
};

inline SegmentKey decode(const pb::SegmentKey& key) {
  return {OwnerId{key.owner()}, decode(key.name())};
}

inline pb::SegmentKey encode(SegmentKey key) {
  pb::SegmentKey encoded;
  encoded.set_owner(std::to_underlying(key.owner));
  *encoded.mutable_name() = encode(key.name);
  return encoded;
}

// A segment is cut into blocks of one extent each, which need not be adjacent.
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
