#include "pool/store/segment_store.h"

#include <algorithm>
#include <bit>

#include "base/limits.h"
#include "io/salvage.h"
#include "pool/store/changes.h"

namespace tierswap {
namespace {

constexpr uint64_t kMinExtentBytes = 4 * kKiB;
constexpr uint64_t kMaxExtentBytes = 128 * kKiB;

bool is_block_of_some_node(const pb::Hole& hole, uint64_t segment_bytes) {
  for (uint64_t size = kMinExtentBytes; size <= kMaxExtentBytes; size *= 2) {
    if (hole.offset() < segment_bytes && hole.offset() % size == 0 &&
        hole.length() == std::min(size, segment_bytes - hole.offset()))
      return true;
  }
  return false;
}

// The journal writes whole blocks.
NewBlock new_block(ByteView data) {
  NewBlock block{.padded = SharedBytes::aligned(round_up(data.size(), kBlockSize))};
  const std::span<char> padded = block.padded.span();
  std::ranges::fill(padded.subspan(data.copy(padded.data(), data.size())), '\0');
  block.padded_checksum = checksum(block.padded);
  block.checksum = block.padded.size() == data.size() ? static_cast<uint32_t>(block.padded_checksum)
                                                      : block_checksum(data);
  return block;
}

}  // namespace

std::vector<NewBlock> cut_into_blocks(ByteView segment, uint64_t block_bytes,
                                      const Omissions& omitted) {
  std::vector<NewBlock> blocks;
  if (!omitted.empty()) {
    blocks = cut_into_blocks(omitted.pack({0, segment.size()}, segment), block_bytes);
    blocks.resize(divide_up(segment.size(), block_bytes));
    for (size_t block = 0; block < blocks.size(); ++block)
      blocks[block].checksum = block_checksum(segment.substr(block * block_bytes, block_bytes));
    return blocks;
  }
  for (uint64_t offset = 0; offset < segment.size(); offset += block_bytes)
    blocks.push_back(new_block(segment.substr(offset, block_bytes)));
  return blocks;
}

std::vector<NewBlock> cut_in_place(const SharedBytes& segment, uint64_t block_bytes) {
  std::vector<NewBlock> blocks;
  for (uint64_t offset = 0; offset < segment.size(); offset += block_bytes) {
    SharedBytes block = segment.slice(offset, std::min(block_bytes, segment.size() - offset));
    if (block.size() % kBlockSize != 0) {
      blocks.push_back(new_block(block));
    } else {
      const uint64_t sum = checksum(block);
      blocks.push_back({static_cast<uint32_t>(sum), std::move(block), sum});
    }
  }
  return blocks;
}

uint64_t pool_extent_bytes(uint64_t disk_bytes) {
  if (disk_bytes < 32 * kMiB) return kMinExtentBytes;  // Its reserve takes no large segments.
  return std::clamp(std::bit_floor(disk_bytes >> 22), 16 * kKiB, kMaxExtentBytes);
}

pb::Hole hole_at(ByteRange range, uint32_t right_checksum) {
  pb::Hole hole;
  hole.set_offset(range.offset);
  hole.set_length(range.length);
  hole.set_checksum(right_checksum);
  return hole;
}

bool has_possible_holes(const pb::PutSegment& copy) {
  uint64_t end = 0;
  for (const pb::Hole& hole : copy.holes()) {
    if (hole.offset() < end || !is_block_of_some_node(hole, copy.data().size())) return false;
    end = hole.offset() + hole.length();
  }
  return true;
}

bool touches_a_hole(const pb::PutSegment& copy, ByteRange range) {
  return std::ranges::any_of(copy.holes(), [range](const pb::Hole& hole) {
    return hole.offset() < range.offset + range.length &&
           range.offset < uint64_t{hole.offset()} + hole.length();
  });
}

// The state does not change before the journal has started.
Task<> SegmentStore::claim_extents() {
  for (const auto& [key, segment] : state_.segments()) {
    for (const ExtentId extent : segment.extents()) journal_.claim(extent);
    for (const StoredSegment::Variant& variant : segment.variants) {
      journal_.claim(variant.extent);
      count_variant(key.owner, 1);
      if (variant.former) signatures_.note_in_use(key.owner, variant.former->signature);
    }
    present_.insert(present_.end(), key);
    count_in(key.owner, segment);
    signatures_.note_in_use(key.owner, segment.generation_signature);
    if (pb::Release release; release.ParseFromString(segment.release))
      signatures_.note_in_use(key.owner, release.signature());
    if (present_.size() % tuning::kClaimedSegmentsPerYield == 0) co_await loop_.yield();
  }
  state_.on_drop([this](SegmentKey key, const StoredSegment& segment) { forget(key, segment); });
  state_.on_add(std::bind_front(&SegmentStore::note_changed, this));
}

Result<> SegmentStore::add(OwnerId owner, const pb::PutSegment& put, uint64_t bytes,
                           std::vector<NewBlock> blocks, bool original,
                           const Completion& completion) {
  const SegmentKey key{owner, decode(put.name())};
  const StoredSegment* former = find(key);
  const Serial generation = decode(put.generation());
  const bool replaces = former && !changing_.contains(key) &&
                        (completion ? former->generation <= generation
                                    : former->generation < generation && put.holes().empty());
  if (!replaces && (present_.contains(key) || dropping_.contains(key) || changing_.contains(key))) {
    return fail(Code::conflict, "this node has a segment of that name already");
  }
  const uint64_t block_bytes = journal_.extent_bytes();
  const Omissions omitted = Omissions::of(put);
  if (divide_up(bytes - omitted.bytes(), block_bytes) > journal_.free_extents()) {
    return fail(Code::no_space, "the pool node's disk is full; add a pool node");
  }
  if (!has_possible_holes(put))
    return fail(Code::invalid, "a hole is not one block, or does not follow the one before it");
  StoredSegment segment{.bytes = static_cast<uint32_t>(bytes),
                        .slots = put.slots(),
                        .original = original,
                        .had_holes = !put.holes().empty(),
                        .generation = generation,
                        .omitted = omitted};
  if (put.has_release()) segment.release = shorten(owner, put.release());
  if (segment.generation != Serial{})
    segment.generation_signature = signatures_.shorten(owner, put.generation_signature());
  if (replaces && completion) {
    segment.variants = *completion;
    for (const StoredSegment::Variant& variant : segment.variants) {
      inherited_.insert(variant.extent);
      count_variant(owner, 1);
    }
  }
  if (replaces) drop(key);
  for (uint64_t offset = 0; offset < bytes; offset += block_bytes) {
    NewBlock& block = blocks.at(offset / block_bytes);
    // A hole of another size does not tell this block's right checksum. A wrong one keeps it bad.
    if (touches_a_hole(put, {offset, block_bytes})) block.checksum = ~block.checksum;
    segment.blocks.push_back(place(std::move(block)));
  }
  for (const pb::Hole& hole : put.holes()) {
    if (is_block(hole, bytes))
      segment.blocks[hole.offset() / block_bytes].checksum = hole.checksum();
  }
  journal_.append(pool_change::add_segment(key, segment));
  present_.insert(key);
  count_in(owner, segment);
  on_use_changed_(owner);
  return {};
}

StoredSegment::Block SegmentStore::place(NewBlock block) {
  const uint32_t sum = block.checksum;
  if (block.padded.empty()) return {StoredSegment::kNoExtent, sum};
  const std::optional<ExtentId> extent = journal_.allocate();
  if (!extent) broken("a free extent can be allocated");
  write(*extent, std::move(block));
  return {*extent, sum};
}

Bytes SegmentStore::shorten(OwnerId owner, const pb::Release& release) {
  pb::Release kept;
  *kept.mutable_below() = encode(decode(release.below()));
  kept.set_needed(release.needed());
  kept.set_signature(signatures_.shorten(owner, release.signature()));
  return kept.SerializeAsString();
}

void SegmentStore::add_release(OwnerId owner, const pb::Release& release) {
  journal_.append(pool_change::release({owner, decode(release.name())}, shorten(owner, release)));
}

pb::Release SegmentStore::release_of(SegmentKey key, const StoredSegment& segment) const {
  pb::Release release;
  release.ParseFromString(segment.release);
  *release.mutable_name() = encode(key.name);
  release.set_signature(signatures_.restore(key.owner, release.signature()));
  return release;
}

// No change names the new extents until they have been read back, so a crash frees them.
Task<Result<>> SegmentStore::pack(SegmentKey key, ByteView image, Omissions omitted) {
  const ByteRange all{0, image.size()};
  const Bytes stored = omitted.pack(all, image);
  if (changing_variants_.contains(key)) co_return fail(Code::conflict);
  if (divide_up(stored.size(), journal_.extent_bytes()) > journal_.free_extents())
    co_return fail(Code::no_space);
  StoredSegment packed = *find(key);
  packed.had_holes = false;
  packed.masked.clear();
  packed.variants.clear();
  packed.blocks.clear();
  for (NewBlock& block :
       cut_into_blocks(omitted.unpack(all, stored), journal_.extent_bytes(), omitted))
    packed.blocks.push_back(place(std::move(block)));
  packed.omitted = std::move(omitted);
  changing_.insert(key);
  count_in(key.owner, packed);
  on_use_changed_(key.owner);

  co_await journal_.durable();
  const Promise<Result<Bytes>> read_back;
  reads_.read({key, packed.generation, on_disk(packed, all), Cache::bypassed}, read_back);
  const bool reads_right = co_await read_back.future() == stored;
  const StoredSegment* former = find(key);
  if (reads_right && former) {
    packed.is_release_used = packed.release == former->release;
    packed.release = former->release;
    journal_.append(pool_change::add_segment(key, packed));
    co_await journal_.durable();
  } else {
    release_extents(key.owner, packed);
  }
  changing_.erase(key);
  if (!reads_right) co_return fail(Code::corrupt, "the disk does not return what was written");
  co_return {};
}

void SegmentStore::note_changed(SegmentKey key, const StoredSegment& former) {
  if (former.blocks.empty() || former.generation != state_.segments().at(key).generation)
    new_.push_back(key);
  release_variants(key, former);
  if (!former.blocks.empty() && !former.is_in_same_place(state_.segments().at(key)))
    release_extents(key.owner, former);
}

void SegmentStore::count_in(OwnerId owner, const StoredSegment& segment) {
  const uint64_t space = space_for(segment.stored_bytes());
  usage_[owner].bytes += space;
  if (segment.original) usage_[owner].original_bytes += space;
  ++usage_[owner].segments;
  used_ += space;
}

void SegmentStore::release_extents(OwnerId owner, const StoredSegment& segment) {
  for (const ExtentId extent : segment.extents()) {
    if (inherited_.erase(extent) == 0) journal_.release(extent);
  }
  const uint64_t space = space_for(segment.stored_bytes());
  usage_[owner].bytes -= space;
  if (segment.original) usage_[owner].original_bytes -= space;
  --usage_[owner].segments;
  used_ -= space;
  on_use_changed_(owner);
}

void SegmentStore::count_variant(OwnerId owner, int sign) {
  const uint64_t bytes = sign * journal_.extent_bytes();
  usage_[owner].bytes += bytes;
  used_ += bytes;
  used_by_variants_ += bytes;
}

void SegmentStore::set_variants(SegmentKey key, std::vector<StoredSegment::Variant> kept,
                                const NewVariants& added) {
  if (changing_variants_.contains(key)) return;
  StoredSegment segment = *find(key);
  segment.variants = std::move(kept);
  for (const auto& [block, data] : added) {
    const std::optional<ExtentId> extent = journal_.allocate();
    if (!extent) break;
    write(*extent, new_block(data));
    segment.variants.push_back({block, *extent});
    count_variant(key.owner, 1);
  }
  if (segment.variants == find(key)->variants) return;
  segment.had_holes = true;
  changing_variants_.insert(key);
  journal_.append(pool_change::add_segment(key, segment));
  on_use_changed_(key.owner);
}

// Of those that the segment had, the ones that the state no longer lists.
void SegmentStore::release_variants(SegmentKey key, const StoredSegment& former) {
  changing_variants_.erase(key);
  const auto now = state_.segments().find(key);
  for (const StoredSegment::Variant& variant : former.variants) {
    if (now != state_.segments().end() && std::ranges::count(now->second.variants, variant) > 0)
      continue;
    if (inherited_.erase(variant.extent) == 0) journal_.release(variant.extent);
    count_variant(key.owner, -1);
    on_use_changed_(key.owner);
  }
}

bool SegmentStore::is_block(const pb::Hole& hole, uint64_t segment_bytes) const {
  return hole.offset() < segment_bytes && hole.offset() % journal_.extent_bytes() == 0 &&
         hole.length() == std::min(journal_.extent_bytes(), segment_bytes - hole.offset());
}

void SegmentStore::drop(SegmentKey key) {
  if (present_.erase(key) == 0) return;
  dropping_.insert(key);
  journal_.append(pool_change::drop_segment(key));
  if (on_drop_) on_drop_(key);
}

void SegmentStore::forget(SegmentKey key, const StoredSegment& segment) {
  dropping_.erase(dropping_.find(key));
  release_extents(key.owner, segment);
  release_variants(key, segment);
}

const StoredSegment* SegmentStore::find(SegmentKey key) const {
  const auto found = state_.segments().find(key);
  return found == state_.segments().end() || dropping_.contains(key) ? nullptr : &found->second;
}

bool SegmentStore::is_pending(SegmentKey key) const { return present_.contains(key) && !find(key); }

bool SegmentStore::is_at_rest(SegmentKey key, Serial generation) const {
  const StoredSegment* segment = find(key);
  return segment && segment->generation == generation && !changing_.contains(key);
}

void SegmentStore::set_changing(SegmentKey key, bool changing) {
  changing ? void(changing_.insert(key)) : void(changing_.erase(key));
}

pb::Segments SegmentStore::list(OwnerId owner, Serial after) const {
  const int limit = tuning::kPartsPerSegmentList * state_.catalog_part_segments();
  pb::Segments list;
  const auto& segments = state_.segments();
  for (auto at = segments.upper_bound({owner, after});
       at != segments.end() && at->first.owner == owner && !list.has_more(); ++at) {
    if (dropping_.contains(at->first)) continue;
    *list.add_names() = encode(at->first.name);
    *list.add_generations() = encode(at->second.generation);
    list.set_has_more(list.names_size() == limit);
  }
  return list;
}

std::optional<SegmentKey> SegmentStore::first_after(std::optional<SegmentKey> key) const {
  const auto next = key ? present_.upper_bound(*key) : present_.begin();
  return next == present_.end() ? std::nullopt : std::optional(*next);
}

Task<Result<Bytes>> SegmentStore::read(SegmentKey key, ByteRange range, Cache cache,
                                       uint32_t variant) {
  const StoredSegment* segment = find(key);
  if (!segment) co_return fail(Code::not_found);
  if (range.offset + range.length > segment->bytes) {
    co_return fail(Code::invalid, "the read goes past the segment's end");
  }
  const std::vector<ByteRange> runs = on_disk(*segment, range, variant);
  const StoredSegment mask{.masked = segment->masked};
  const Promise<Result<Bytes>> done;
  reads_.read({key, segment->generation, runs, cache}, done);
  Result<Bytes> data = co_await done.future();
  if (!data) co_return fail(Code::corrupt, data.error().message);
  // If it was dropped meanwhile, its extents may hold another owner's bytes by now.
  segment = find(key);
  if (!segment || on_disk(*segment, range, variant) != runs) {
    if (!segment || !segment->is_packed()) co_return fail(Code::not_found);
    co_return co_await read(key, range, cache, variant);  // It has only moved.
  }
  *data = segment->omitted.unpack(range, std::move(*data));
  mask.apply_mask(range.offset, *data);
  co_return data;
}

uint32_t SegmentStore::combinations(const StoredSegment& segment, ByteRange range) const {
  uint32_t count = 1;
  const uint64_t end = std::min<uint64_t>(range.offset + range.length, segment.bytes);
  for (size_t block = range.offset / journal_.extent_bytes();
       !segment.variants.empty() && block * journal_.extent_bytes() < end; ++block)
    count = std::min(count * (1 + segment.variants_of(block)), kMaxVariantsOfRead);
  return count;
}

StoredSegment::Former SegmentStore::origin(const StoredSegment& segment, ByteRange range,
                                           uint32_t variant) const {
  StoredSegment::Former earliest{segment.generation, segment.generation_signature};
  const uint64_t end = std::min<uint64_t>(range.offset + range.length, segment.bytes);
  for (size_t block = range.offset / journal_.extent_bytes();
       variant > 0 && block * journal_.extent_bytes() < end; ++block) {
    const uint32_t choices = 1 + segment.variants_of(block);
    const StoredSegment::Variant* chosen = segment.variant_of(block, variant % choices);
    if (chosen && chosen->former && chosen->former->generation < earliest.generation)
      earliest = *chosen->former;
    variant /= choices;
  }
  return earliest;
}

std::vector<ByteRange> SegmentStore::on_disk(const StoredSegment& segment, ByteRange range,
                                             uint32_t variant) const {
  const uint64_t block_bytes = journal_.extent_bytes();
  const uint64_t end = std::min<uint64_t>(range.offset + range.length, segment.bytes);
  std::vector<ByteRange> runs;
  const auto add_run = [&](ExtentId extent, uint64_t at, uint64_t length) {
    const uint64_t offset = journal_.offset_of(extent) + at % block_bytes;
    if (runs.empty() || runs.back().offset + runs.back().length != offset)
      runs.push_back({.offset = offset});
    runs.back().length += length;
  };
  for (uint64_t at = range.offset; at < end;) {
    const size_t block = at / block_bytes;
    const uint32_t choices = 1 + segment.variants_of(block);
    const StoredSegment::Variant* chosen = segment.variant_of(block, variant % choices);
    variant /= choices;
    const uint64_t length = std::min(block_bytes - at % block_bytes, end - at);
    for (const auto [piece, packed_at] : segment.omitted.stored_of({at, length})) {
      if (chosen) {  // A variant is never packed.
        add_run(chosen->extent, piece.offset, piece.length);
        continue;
      }
      const size_t first = packed_at / block_bytes;
      const uint64_t in_first = std::min(block_bytes - packed_at % block_bytes, piece.length);
      add_run(segment.blocks[first].extent, packed_at, in_first);
      if (in_first < piece.length)
        add_run(segment.blocks[first + 1].extent, 0, piece.length - in_first);
    }
    at += length;
  }
  return runs;
}

ByteRange SegmentStore::range_of(const StoredSegment& segment, size_t block) const {
  const uint64_t offset = block * journal_.extent_bytes();
  return {offset, std::min(journal_.extent_bytes(), segment.bytes - offset)};
}

Task<Result<Bytes>> SegmentStore::salvage(SegmentKey key, ByteRange range, Cache cache,
                                          uint32_t variant) {
  const StoredSegment* segment = find(key);
  if (!segment) co_return fail(Code::not_found);
  if (range.offset + range.length > segment->bytes) {
    co_return fail(Code::invalid, "the read goes past the segment's end");
  }
  const std::vector<ByteRange> runs = on_disk(*segment, range, variant);
  const auto how = cache == Cache::bypassed ? &Nvm::read_uncached : &Nvm::read;
  Bytes data;
  for (const auto [offset, length] : runs) {
    const uint64_t lead = offset % kSectorSize;
    data.append((co_await tierswap::salvage(nvm_, offset - lead, lead + length, how)).bytes, lead);
  }
  segment = find(key);
  if (!segment || on_disk(*segment, range, variant) != runs) {
    if (!segment || !segment->is_packed()) co_return fail(Code::not_found);
    co_return co_await salvage(key, range, cache, variant);
  }
  data = segment->omitted.unpack(range, std::move(data));
  segment->apply_mask(range.offset, data);
  co_return data;
}

void SegmentStore::forget_cached(const StoredSegment& segment, size_t block) {
  for (const ByteRange run : on_disk(segment, range_of(segment, block))) nvm_.forget_cached(run);
}

bool SegmentStore::is_right(const StoredSegment& segment, size_t block, ByteView data) {
  return segment.blocks[block].checksum == block_checksum(data);
}

// In place, so it needs no space. A torn write can only make more of the block right.
void SegmentStore::rewrite(const StoredSegment& segment, size_t block, ByteView data) {
  ensure(!segment.is_packed(), "a packed copy is not mended in place");
  write(segment.blocks[block].extent, new_block(data));
}

void SegmentStore::write(ExtentId extent, NewBlock block) {
  journal_.write_summed({journal_.offset_of(extent), std::move(block.padded)},
                        block.padded_checksum);
}

uint64_t SegmentStore::used_by(OwnerId owner) const {
  const auto found = usage_.find(owner);
  return found == usage_.end() ? 0 : found->second.bytes;
}

std::vector<OwnerId> SegmentStore::owners() const {
  std::vector<OwnerId> owners;
  for (const auto& [owner, usage] : usage_) owners.push_back(owner);
  return owners;
}

uint64_t SegmentStore::used_by_originals(OwnerId owner) const {
  const auto found = usage_.find(owner);
  return found == usage_.end() ? 0 : found->second.original_bytes;
}

uint64_t SegmentStore::segments_of(OwnerId owner) const {
  const auto found = usage_.find(owner);
  return found == usage_.end() ? 0 : found->second.segments;
}

}  // namespace tierswap
