// A segment's name, and where it lies on this node's disk.
#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "format/checksum.h"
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

inline uint32_t block_checksum(ByteView data) { return static_cast<uint32_t>(checksum(data)); }

// A segment is cut into blocks of one extent each, which need not be adjacent.
struct StoredSegment {
  struct Block {
    ExtentId extent{};
    uint32_t checksum = 0;
  };
  struct Former {
    Serial generation;
    Bytes signature;

    bool operator==(const Former&) const = default;
  };
  // What another node reads of a block that is bad here too, or what this node had in it before a
  // later generation came. See pool/repair/scrub.h.
  struct Variant {
    uint32_t block = 0;
    ExtentId extent{};
    std::optional<Former> former;  // If its slots may be those of an earlier generation.

    bool operator==(const Variant&) const = default;
  };

  uint32_t variants_of(size_t block) const {
    return std::ranges::count(variants, block, &Variant::block);
  }
  // Number 0 is the block itself.
  const Variant* variant_of(size_t block, uint32_t number) const {
    for (const Variant& variant : variants) {
      if (number > 0 && variant.block == block && --number == 0) return &variant;
    }
    return nullptr;
  }
  ExtentId extent_of(size_t block, uint32_t number) const {
    const Variant* variant = variant_of(block, number);
    return variant ? variant->extent : blocks[block].extent;
  }

  // Zeroes the masked part of bytes that were read from this offset of the segment.
  void apply_mask(uint64_t offset, Bytes& data) const {
    for (const ByteRange range : masked) {
      const uint64_t from = std::max(offset, range.offset);
      const uint64_t to = std::min(offset + data.size(), range.offset + range.length);
      if (from < to) std::fill_n(&data[from - offset], to - from, '\0');
    }
  }

  uint32_t bytes = 0;
  uint32_t slots = 0;
  bool original = false;   // Put here by its owner, not by a repair.
  bool had_holes = false;  // It arrived with bad blocks, and may still have them.
  std::vector<Block> blocks;
  // With the name, it stands for one content. A higher one has every record of a lower one that is
  // still live.
  Serial generation;
  Bytes generation_signature;     // The owner's, shortened. No node takes a copy without it.
  std::vector<ByteRange> masked;  // See segment_refill.h.
  std::vector<Variant> variants;
};

inline StoredSegment decode(const pb::StoredSegment& encoded) {
  StoredSegment segment{.bytes = encoded.bytes(),
                        .slots = encoded.slots(),
                        .original = encoded.original(),
                        .had_holes = encoded.had_holes()};
  segment.blocks.reserve(encoded.extents_size());
  for (int i = 0; i < std::min(encoded.extents_size(), encoded.checksums_size()); ++i) {
    segment.blocks.push_back({ExtentId{encoded.extents(i)}, encoded.checksums(i)});
  }
  segment.generation = decode(encoded.generation());
  segment.generation_signature = encoded.generation_signature();
  for (int i = 0; i < std::min(encoded.masked_offsets_size(), encoded.masked_lengths_size()); ++i) {
    segment.masked.push_back({encoded.masked_offsets(i), encoded.masked_lengths(i)});
  }
  for (int i = 0; i < std::min(encoded.variant_blocks_size(), encoded.variant_extents_size()); ++i)
    segment.variants.push_back({encoded.variant_blocks(i), ExtentId{encoded.variant_extents(i)}});
  for (const pb::StoredSegment::Former& it : encoded.formers())
    segment.variants.at(it.variant()).former = {decode(it.generation()), it.signature()};
  return segment;
}

inline pb::StoredSegment encode(SegmentKey key, const StoredSegment& segment) {
  pb::StoredSegment encoded;
  *encoded.mutable_key() = encode(key);
  encoded.set_bytes(segment.bytes);
  encoded.set_slots(segment.slots);
  encoded.set_original(segment.original);
  encoded.set_had_holes(segment.had_holes);
  for (const StoredSegment::Block& block : segment.blocks) {
    encoded.add_extents(std::to_underlying(block.extent));
    encoded.add_checksums(block.checksum);
  }
  if (segment.generation != Serial{}) *encoded.mutable_generation() = encode(segment.generation);
  encoded.set_generation_signature(segment.generation_signature);
  for (const auto [offset, length] : segment.masked) {
    encoded.add_masked_offsets(offset);
    encoded.add_masked_lengths(length);
  }
  for (const auto& [block, extent, former] : segment.variants) {
    if (former) {
      pb::StoredSegment::Former& entry = *encoded.add_formers();
      entry.set_variant(encoded.variant_blocks_size());
      *entry.mutable_generation() = encode(former->generation);
      entry.set_signature(former->signature);
    }
    encoded.add_variant_blocks(block);
    encoded.add_variant_extents(std::to_underlying(extent));
  }
  return encoded;
}

}  // namespace tierswap
