// A segment's name, and where it lies on this node's disk.
#pragma once

#include <algorithm>
#include <bit>
#include <optional>
#include <ranges>
#include <vector>

#include "format/bitmap.h"
#include "format/checksum.h"
#include "format/pool.pb.h"
#include "format/serial.h"
#include "journal/journal.h"
#include "pool/store/omissions.h"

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

// A segment is cut into blocks of one extent each, which need not be adjacent. A packed copy has
// as many blocks, but what it stores of them fills only the extents of the first few.
struct StoredSegment {
  static constexpr ExtentId kNoExtent{UINT32_MAX};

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

  bool is_packed() const { return !omitted.empty(); }
  uint64_t stored_bytes() const { return bytes - omitted.bytes(); }
  auto extents() const {
    return blocks | std::views::transform(&Block::extent) |
           std::views::take_while([](ExtentId it) { return it != kNoExtent; });
  }
  bool is_in_same_place(const StoredSegment& other) const {
    return blocks.front().extent == other.blocks.front().extent;
  }
  // A release must cover this generation, and may only add to the one before it.
  bool gains_by(const pb::Release& offered) const {
    pb::Release held;
    held.ParseFromString(release);
    return generation < decode(offered.below()) &&
           (release.empty() || (is_subset(offered.needed(), held.needed()) &&
                                !is_subset(held.needed(), offered.needed())));
  }

  uint32_t needed_slots() const {
    if (release.empty()) return slots;
    pb::Release held;
    held.ParseFromString(release);
    uint32_t count = 0;
    for (const char bits : held.needed()) count += std::popcount(static_cast<uint8_t>(bits));
    return count;
  }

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
  bool original = false;         // Put here by its owner, not by a repair.
  bool had_holes = false;        // It arrived with bad blocks, and may still have them.
  bool is_release_used = false;  // Packing it again would free nothing.
  std::vector<Block> blocks;
  // With the name, it stands for one content. A higher one has every record of a lower one that is
  // still live.
  Serial generation;
  Bytes generation_signature;     // The owner's, shortened. No node takes a copy without it.
  std::vector<ByteRange> masked;  // See segment_refill.h.
  std::vector<Variant> variants;
  Bytes release;  // The owner's last, as in pb::StoredSegment. A refill ends it.
  Omissions omitted;
};

inline StoredSegment decode(const pb::StoredSegment& encoded) {
  StoredSegment segment{.bytes = encoded.bytes(),
                        .slots = encoded.slots(),
                        .original = encoded.original(),
                        .had_holes = encoded.had_holes()};
  segment.blocks.reserve(encoded.checksums_size());
  for (int i = 0; i < encoded.checksums_size(); ++i) {
    segment.blocks.push_back(
        {i < encoded.extents_size() ? ExtentId{encoded.extents(i)} : StoredSegment::kNoExtent,
         encoded.checksums(i)});
  }
  segment.release = encoded.release();
  segment.is_release_used = encoded.is_release_used();
  segment.omitted = Omissions::of(encoded);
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
  for (const ExtentId extent : segment.extents()) encoded.add_extents(std::to_underlying(extent));
  for (const StoredSegment::Block& block : segment.blocks) encoded.add_checksums(block.checksum);
  encoded.set_release(segment.release);
  encoded.set_is_release_used(segment.is_release_used);
  segment.omitted.add_to(encoded);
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
