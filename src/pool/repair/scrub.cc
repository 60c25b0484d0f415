#include "pool/repair/scrub.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "base/limits.h"
#include "base/rare_path.h"
#include "format/bitmap.h"
#include "format/checksum.h"
#include "format/plain.h"
#include "format/segment.h"
#include "pool/repair/tuning.h"
#include "registry/names.h"
#include "registry/signatures.h"

namespace tierswap {
namespace {

using Cache = SegmentStore::Cache;

// The records of an earlier generation's block, beside the slots that `image` has in that block.
Bytes with_present_slots(ByteView image, uint32_t slots, ByteRange block, Bytes former) {
  const uint64_t summary = image.size() - summary_bytes(SegmentView({}, image, slots).slots());
  const uint64_t from = std::max(summary, block.offset);
  if (const uint64_t end = block.offset + block.length; from < end)
    image.copy(&former[from - block.offset], end - from, from);
  return former;
}

}  // namespace

uint32_t Scrub::damage_of(SegmentKey key, const pb::PutSegment& copy,
                          const Variants& variants) const {
  if (copy.holes().empty()) return 0;
  uint64_t sum = 0;
  Bytes image = copy.data();
  if (take_summary(key, copy, image, variants)) {
    const SegmentView view(key.name, image, copy.slots());
    for (const uint32_t number : take_records(key.name, image, copy.slots(), variants))
      sum = checksum(view_of(view.slot(number).value_or(SlotSummary{})), sum);
    return static_cast<uint32_t>(sum) | 1;
  }
  // Any record lies within one of these stretches, which are the same for every size of extent.
  for (uint64_t at = 0; at < image.size(); at += kBlockSize) {
    const ByteRange stretch{
        at, std::min(round_up(kBlockSize + kMaxRecordBytes, kBlockSize), image.size() - at)};
    std::set<uint64_t> versions;
    take_from_variants(image, stretch, variants, [&] {
      versions.insert(checksum(ByteView(image).substr(at, stretch.length)));
      return false;
    });
    for (const uint64_t version : versions) sum = checksum(view_of(version), sum + at);
  }
  return static_cast<uint32_t>(sum) | 1;
}

// Gives the image a summary that lists every record, if some version has one. A segment that was
// never refilled has no signature, but no unused slot either.
bool Scrub::take_summary(SegmentKey key, const pb::PutSegment& copy, Bytes& image,
                         const Variants& variants) const {
  const SegmentView view(key.name, image, copy.slots());
  const Serial generation = decode(copy.generation());
  std::optional<Digest> expected;
  if (generation != Serial{})
    expected = signed_summary(peers_.signer(), key.owner, key.name, generation,
                              copy.generation_signature());
  const auto is_right = [&] {
    if (generation != Serial{}) return view.summary_digest() == expected;
    return std::ranges::all_of(std::views::iota(0U, view.slots()),
                               [&](uint32_t number) { return view.slot(number).has_value(); });
  };
  const uint64_t length = summary_bytes(view.slots());
  return length > 0 &&
         take_from_variants(image, {image.size() - length, length}, variants, is_right);
}

// Of the peers' versions of each hole, it makes one with all that they add, if they add anything.
Variants Scrub::worth_keeping(SegmentKey key, const pb::PutSegment& copy, const Variants& held,
                              Variants offered) const {
  Variants all = held;
  for (const auto& [offset, versions] : offered)
    all[offset].insert(versions.begin(), versions.end());
  Bytes own = copy.data();
  if (take_summary(key, copy, own, held)) take_records(key.name, own, copy.slots(), held);
  Bytes best = own;
  if (!take_summary(key, copy, best, all)) return offered;
  take_records(key.name, best, copy.slots(), all);
  for (const pb::Hole& hole : copy.holes()) {
    Bytes block = best.substr(hole.offset(), hole.length());
    offered[hole.offset()].clear();
    if (block != ByteView(own).substr(hole.offset(), hole.length()))
      offered[hole.offset()].insert(std::move(block));
  }
  return offered;
}

// The signed summary lists every record that is still live. So this copy may go once each of those
// is in the later one, is known not to be here, or stays in a variant.
Task<Completion> Scrub::complete_later_copy(SegmentKey key, pb::PutSegment& later) {
  const StoredSegment* found = store_.find(key);
  Bytes& image = *later.mutable_data();
  if (!found || found->generation >= decode(later.generation()) || found->bytes != image.size() ||
      found->slots != later.slots())
    co_return std::nullopt;
  const StoredSegment segment = *found;
  const auto own = co_await read_verified(key);
  if (!own) co_return std::nullopt;
  Variants versions;
  for (size_t block = 0; block < segment.blocks.size(); ++block) {
    const ByteRange range = store_.range_of(segment, block);
    versions[range.offset].insert(own->data().substr(range.offset, range.length));
    for (uint32_t number = 1; number <= segment.variants_of(block); ++number) {
      const auto variant = co_await store_.salvage(key, range, Cache::bypassed, number);
      if (!variant) co_return std::nullopt;
      versions[range.offset].insert(*variant);
    }
  }
  if (!store_.is_at_rest(key, segment.generation) ||
      store_.find(key)->variants != segment.variants || store_.is_changing_variants(key) ||
      !store_.find(key)->is_in_same_place(segment))
    co_return std::nullopt;
  if (!take_summary(key, later, image, {})) co_return keep_all_that_differs(key, *own, later);

  std::set<uint32_t> kept;
  Bytes completed = image;
  const SegmentView listed(key.name, image, segment.slots);
  const SegmentView here(key.name, own->data(), segment.slots);
  const Omissions omitted = Omissions::of(later);
  const auto is_needed = [&](uint32_t number) {
    return omitted.empty() || test_bit(later.release().needed(), number);
  };
  for (uint32_t number = 0; number < listed.slots(); ++number) {
    const SlotSummary slot = listed.slot(number).value_or(SlotSummary{});
    if (is_needed(number) && omitted.touch({slot.offset, slot.record_bytes}))
      co_return std::nullopt;
  }
  for (const uint32_t number : take_records(key.name, completed, segment.slots, versions)) {
    if (!is_needed(number)) continue;
    const SlotSummary slot = listed.slot(number).value_or(SlotSummary{});
    const ByteRange record{slot.offset, slot.record_bytes};
    const ByteRange place{image.size() - summary_bytes(listed.slots() - number), summary_bytes(1)};
    const bool is_new = ByteView(own->data()).substr(place.offset, place.length) != view_of(slot) &&
                        (here.slot(number) || !touches_a_hole(*own, place));
    if (!touches_a_hole(later, record)) co_return std::nullopt;
    // A record in a hole here may yet read right.
    for (const pb::Hole& hole : own->holes()) {
      const ByteRange block{hole.offset(), hole.length()};
      const uint64_t end = block.offset + block.length;
      if (is_new || end <= record.offset || record.offset + record.length <= block.offset) continue;
      if (!touches_a_hole(later, block)) co_return std::nullopt;
      kept.insert(block.offset / journal_.extent_bytes());
    }
  }
  std::vector<StoredSegment::Variant> variants;
  for (const uint32_t block : kept) {
    // The blocks of a packed copy have no extents of their own.
    if (segment.is_packed() || segment.variants_of(block) == kMaxVariantsOfBlock)
      co_return std::nullopt;
    const auto [offset, length] = store_.range_of(segment, block);
    for (uint32_t number = 0; number <= segment.variants_of(block); ++number) {
      const StoredSegment::Variant* held = segment.variant_of(block, number);
      variants.push_back(held ? *held
                              : StoredSegment::Variant{block, segment.blocks[block].extent});
      if (!variants.back().former && offset + length > image.size() - summary_bytes(segment.slots))
        variants.back().former = {segment.generation, segment.generation_signature};
    }
  }
  rare_path<"scrub: a copy with holes replaces one that has missed a refill">();
  const ByteRange all{0, image.size()};
  image = omitted.unpack(all, omitted.pack(all, completed));
  later.set_checksum(checksum(image));
  co_return variants;
}

// Without the signed summary nothing shows that `later` is real. So all of this copy must stay
// readable under its own generation, and the new one must count as damaged until it is proved.
Completion Scrub::keep_all_that_differs(SegmentKey key, const pb::PutSegment& own,
                                        const pb::PutSegment& later) {
  const StoredSegment& segment = *store_.find(key);
  const auto bytes_in = [](const pb::PutSegment& copy, ByteRange range) {
    return ByteView(copy.data()).substr(range.offset, range.length);
  };
  const bool has_false_hole = std::ranges::any_of(later.holes(), [&](const pb::Hole& hole) {
    return hole.checksum() == block_checksum(bytes_in(later, {hole.offset(), hole.length()}));
  });
  if (has_false_hole || !segment.variants.empty() || segment.is_packed() ||
      !later.omitted_offsets().empty())
    return {};
  std::vector<StoredSegment::Variant> kept;
  uint64_t combinations = 1;  // Of the summary, if its kept blocks get all the variants they can.
  for (uint32_t block = 0; block < segment.blocks.size(); ++block) {
    const ByteRange range = store_.range_of(segment, block);
    const bool has_slots =
        range.offset + range.length + summary_bytes(segment.slots) > segment.bytes;
    const bool stays = touches_a_hole(own, range) || bytes_in(own, range) != bytes_in(later, range);
    if (has_slots && (stays || touches_a_hole(later, range)))
      combinations *= touches_a_hole(later, range) ? 1 + kMaxVariantsOfBlock : 2;
    if (combinations > kMaxVariantsOfRead) return {};
    if (stays)
      kept.push_back({block, segment.blocks[block].extent,
                      StoredSegment::Former{segment.generation, segment.generation_signature}});
  }
  if (!grants_.admit(key.owner, kept.size() * journal_.extent_bytes(), Purpose::repair)) return {};
  // A variant has no mask, so the zeros go to the disk. The other bytes are written as they are.
  for (const StoredSegment::Variant& variant : kept) {
    const ByteRange range = store_.range_of(segment, variant.block);
    if (!segment.masked.empty() && !touches_a_hole(own, range))
      store_.rewrite(segment, variant.block, bytes_in(own, range));
  }
  rare_path<"scrub: a copy with a damaged summary joins one that has missed a refill">();
  return kept;
}

// The caller checks a refilled copy against its owner's signature. Any other must keep each slot
// that is intact here, and may differ only in the records of those, and in the other slots.
Task<bool> Scrub::gives_way_to(SegmentKey key, const pb::PutSegment& whole) {
  const Serial generation = decode(whole.generation());
  const auto is_candidate = [&] {
    const StoredSegment* found = store_.find(key);
    return found && damage(key) != 0 && store_.is_at_rest(key, generation) && found->had_holes &&
           !found->original && found->bytes == whole.data().size() && found->slots == whole.slots();
  };
  if (!is_candidate()) co_return false;
  auto own = co_await read_verified(key);
  if (!own || own->holes().empty() || !is_candidate()) co_return false;
  if (generation != Serial{}) co_return true;
  Bytes& image = *own->mutable_data();
  const SegmentView here(key.name, image, whole.slots());
  const SegmentView there(key.name, whole.data(), whole.slots());
  for (uint32_t number = 0; number < here.slots(); ++number) {
    const std::optional<SlotSummary> slot = here.slot(number);
    const std::optional<SlotSummary> offered = there.slot(number);
    if (!offered || (slot && view_of(*slot) != view_of(*offered))) co_return false;
    if (slot) whole.data().copy(&image[slot->offset], slot->record_bytes, slot->offset);
  }
  co_return here.slots() > 0 && there.has_all_records() &&
      whole.data().starts_with(
          ByteView(image).substr(0, image.size() - summary_bytes(here.slots())));
}

void Scrub::start() {
  for (const SegmentKey key : state_.segments_that_had_holes()) suspect(key);
  scope_.spawn(scrub_loop());
  scope_.spawn(suspect_loop());
}

void Scrub::suspect(SegmentKey key) {
  if (store_.find(key) && suspects_.insert(key).second) wake_.notify();
}

void Scrub::note_arrived_damaged(SegmentKey key, uint32_t damage) {
  if (store_.find(key)) damaged_[key] = damage;
  suspect(key);
}

Task<> Scrub::scrub_loop() {
  const uint64_t rate =
      std::max(tuning::kMinScrubBytesPerSecond,
               journal_.extent_count() * journal_.extent_bytes() / tuning::kMaxSecondsPerScrubPass);
  for (;;) {
    co_await loop_.sleep(interval_);
    for (auto key = store_.first_after({}); key; key = store_.first_after(key)) {
      const auto read = co_await read_verified(*key, Cache::bypassed);
      co_await loop_.sleep(time_to_move(store_.space_for(read ? read->data().size() : 1), rate));
    }
  }
}

Task<> Scrub::suspect_loop() {
  for (Time retry_at = loop_.now();; co_await wake_.wait(damaged_.empty() ? kNever : retry_at)) {
    if (loop_.now() >= retry_at) {
      for (const auto& [key, damage] : damaged_) suspects_.insert(key);
      retry_at = loop_.now() + tuning::kDamagedSegmentRetryDelay;
    }
    while (!suspects_.empty()) {
      const SegmentKey key = *suspects_.begin();
      const auto read = co_await read_verified(key, Cache::bypassed);
      // Where the device is right, the bad bytes that somebody has met may be in the cache.
      const StoredSegment* segment = read ? store_.find(key) : nullptr;
      for (size_t block = 0; segment && block < segment->blocks.size(); ++block) {
        if (!touches_a_hole(*read, store_.range_of(*segment, block)))
          store_.forget_cached(*segment, block);
      }
      if (failed_with(read, Code::not_found)) {
        damaged_.erase(key);
        first_varied_in_.erase(key);
        holes_.erase(key);
      }
      suspects_.erase(key);
    }
  }
}

Task<Result<pb::PutSegment>> Scrub::read_verified(SegmentKey key, Cache cache) {
  Variants unused;
  co_return co_await check(key, cache, unused);
}

// `versions` gets every other version of each hole, whether or not this node has room to keep it.
Task<Result<pb::PutSegment>> Scrub::check(SegmentKey key, Cache cache, Variants& versions) {
  const StoredSegment* found = store_.find(key);
  if (!found) co_return fail(Code::not_found);
  const StoredSegment segment = *found;
  auto read = co_await store_.read(key, {.length = segment.bytes}, cache);
  if (failed_with(read, Code::not_found)) co_return fail(read);

  // A refill makes right bytes look wrong. It has verified the segment itself, just before.
  const auto is_as_it_was = [&] {
    return store_.is_at_rest(key, segment.generation) &&
           store_.find(key)->is_in_same_place(segment);
  };
  if (!is_as_it_was()) co_return fail(Code::conflict, "the segment is being refilled");

  pb::PutSegment copy;
  *copy.mutable_generation() = encode(segment.generation);
  copy.set_slots(segment.slots);
  copy.set_generation_signature(
      store_.signatures().restore(key.owner, segment.generation_signature));
  if (!segment.release.empty()) *copy.mutable_release() = store_.release_of(key, segment);
  segment.omitted.add_to(copy);
  Bytes& data = *copy.mutable_data() = read ? std::move(*read) : Bytes(segment.bytes, '\0');
  std::vector<size_t> bad_blocks;
  for (size_t block = 0; block < segment.blocks.size(); ++block) {
    const auto [offset, length] = store_.range_of(segment, block);
    if (read && SegmentStore::is_right(segment, block, ByteView(data).substr(offset, length)))
      continue;
    if (read && cache == Cache::may_answer) store_.forget_cached(segment, block);
    // A failed read of the whole says nothing about this block, and a bad read may not repeat.
    const auto own = co_await store_.salvage(key, {offset, length}, Cache::bypassed);
    if (!own) co_return fail(own);
    data.replace(offset, length, *own);
    if (!SegmentStore::is_right(segment, block, *own)) bad_blocks.push_back(block);
  }
  Variants held;
  Variants wanted;
  Bytes reference;
  if (!bad_blocks.empty()) reference = co_await with_signed_summary(key, segment, bad_blocks, data);
  // From the end, where the summary is, since the other blocks are checked against that.
  for (const size_t block : bad_blocks | std::views::reverse) {
    const auto [offset, length] = store_.range_of(segment, block);
    std::set<Bytes> theirs;
    if (const auto mended = co_await mend_block(key, segment, block, reference, theirs)) {
      data.replace(offset, length, *mended);
      reference.replace(offset, length, *mended);
      continue;
    }
    *copy.add_holes() = hole_at({offset, length}, segment.blocks[block].checksum);
    for (uint32_t number = 1; number <= segment.variants_of(block); ++number) {
      auto variant = co_await store_.salvage(key, {offset, length}, Cache::bypassed, number);
      if (!variant) co_return fail(variant);
      if (segment.variant_of(block, number)->former)
        *variant = with_present_slots(data, segment.slots, {offset, length}, *variant);
      theirs.erase(*held[offset].insert(*variant).first);
    }
    theirs.erase(data.substr(offset, length));
    versions[offset] = theirs;
    if (held.contains(offset)) versions[offset].insert(held[offset].begin(), held[offset].end());
    wanted[offset] = std::move(theirs);
  }
  if (!store_.find(key)) co_return fail(Code::not_found);
  if (!is_as_it_was()) co_return fail(Code::conflict, "the segment is being refilled");
  std::ranges::reverse(*copy.mutable_holes());
  if (!wanted.empty()) wanted = worth_keeping(key, copy, held, std::move(wanted));
  keep_variants(key, segment, copy, wanted);
  const bool has_varied = !held.empty() || std::ranges::any_of(wanted, [](const auto& it) {
    return !it.second.empty();
  });
  if (has_varied) first_varied_in_.try_emplace(key, segment.generation);
  holes_.erase(key);
  for (const pb::Hole& hole : copy.holes()) {
    for (uint64_t at = 0; at < hole.length(); at += kBlockSize)
      set_bit(holes_[key], (hole.offset() + at) / kBlockSize);
  }
  note_checked(key, !bad_blocks.empty(), damage_of(key, copy, held));
  co_return copy;
}

Task<Result<pb::PutSegment>> Scrub::read_needed(SegmentKey key) {
  Variants variants;
  auto copy = co_await check(key, Cache::bypassed, variants);
  if (!copy) co_return copy;
  const StoredSegment& segment = *store_.find(key);
  Bytes& image = *copy->mutable_data();
  for (const auto& [offset, versions] : variants) {
    for (const Bytes& version : versions) {
      if (may_replace(key, segment, offset / journal_.extent_bytes(), image, version))
        image.replace(offset, version.size(), version);
    }
  }
  if (segment.generation == Serial{}) take_slots(key.name, image, segment.slots, variants);
  if (!copy->has_release() || !take_summary(key, *copy, image, variants))
    co_return fail(Code::corrupt, "the copy's summary is in doubt");
  take_records(key.name, image, segment.slots, variants);
  if (!SegmentView(key.name, image, segment.slots).has_records(copy->release().needed()))
    co_return fail(Code::corrupt, "the copy lacks a record that is needed");
  copy->clear_holes();
  co_return copy;
}

// A disk that has dropped a refill's writes may have outdated slots in several blocks. The owner's
// signature then proves the peers' blocks only all together. If it does not, `image` is returned.
Task<Bytes> Scrub::with_signed_summary(SegmentKey key, StoredSegment segment,
                                       std::vector<size_t> bad_blocks, ByteView image) {
  const size_t summary =
      image.size() - summary_bytes(SegmentView(key.name, image, segment.slots).slots());
  std::erase_if(bad_blocks, [&](size_t block) {
    const auto [offset, length] = store_.range_of(segment, block);
    return offset + length <= summary;
  });
  if (bad_blocks.size() < 2 || segment.generation == Serial{}) co_return Bytes(image);
  Bytes offered(image);
  for (const PoolNodeId peer : peers_.reachable()) {
    for (const size_t block : bad_blocks) {
      const ByteRange range = store_.range_of(segment, block);
      const pb::Reply reply = co_await read_from(peer, key, range, 0);
      if (reply.data().size() == range.length &&
          SegmentStore::is_right(segment, block, reply.data()))
        offered.replace(range.offset, range.length, reply.data());
    }
    // The signature says nothing about the records that share a block with the first slots.
    if (has_signed_summary(key, segment, offered))
      co_return offered.replace(0, summary, image.substr(0, summary));
  }
  co_return Bytes(image);
}

bool Scrub::has_signed_summary(SegmentKey key, const StoredSegment& segment, ByteView image) const {
  return signed_summary(peers_.signer(), key.owner, key.name, segment.generation,
                        store_.signatures().restore(key.owner, segment.generation_signature)) ==
         SegmentView(key.name, image, segment.slots).summary_digest();
}

Task<std::optional<Bytes>> Scrub::mend_block(SegmentKey key, StoredSegment segment, size_t block,
                                             ByteView image, std::set<Bytes>& theirs) {
  const ByteRange range = store_.range_of(segment, block);
  const std::optional<Bytes> right = co_await find_right_bytes(key, segment, block, image, theirs);
  if (!right || !store_.is_at_rest(key, segment.generation)) co_return std::nullopt;
  // The blocks of a packed copy share sectors, so the Packer mends it, by writing it anew.
  if (store_.find(key)->is_packed() || !store_.find(key)->is_in_same_place(segment)) {
    theirs.insert(*right);
    co_return std::nullopt;
  }
  store_.rewrite(*store_.find(key), block, *right);
  co_await journal_.durable();
  // Worn media may take a write, and still not return it. A splice is on no disk yet, so the right
  // bytes then go into a variant.
  if (co_await store_.salvage(key, range, Cache::bypassed) != *right) {
    theirs.insert(*right);
    co_return std::nullopt;
  }
  rare_path<"scrub: a block was mended">();
  co_return right;
}

// If no peer has the right bytes, `theirs` gets the peers' versions that are worth keeping.
Task<std::optional<Bytes>> Scrub::find_right_bytes(SegmentKey key, StoredSegment segment,
                                                   size_t block, ByteView image,
                                                   std::set<Bytes>& theirs) {
  const ByteRange range = store_.range_of(segment, block);
  const uint32_t right_checksum = segment.blocks[block].checksum;
  std::set<Bytes> bad_copies;
  std::optional<Bytes> of_records;
  for (const PoolNodeId peer : peers_.reachable()) {
    for (uint32_t variant = 0; variant <= kMaxVariantsOfBlock; ++variant) {
      pb::Reply reply = co_await read_from(peer, key, range, variant);
      if (reply.data().size() != range.length) break;
      reply.set_data(segment.omitted.unpack(range, segment.omitted.pack(range, reply.data())));
      if (may_replace(key, segment, block, image, reply.data())) {
        theirs.clear();
        co_return reply.data();
      }
      if (variant == 0) bad_copies.insert(reply.data());
      if (decode(reply.generation()) == segment.generation) {
        theirs.insert(reply.data());
      } else {  // Only its records are of use. A recovery would take its slots for current ones.
        MergedBlock merged = merge_records(key.name, image, segment.slots, range, reply.data());
        theirs.insert(std::move(merged.safest));
        if (decode(reply.generation()) < segment.generation)
          theirs.insert(with_present_slots(image, segment.slots, range, reply.data()));
        if (may_replace(key, segment, block, image, merged.likeliest))
          of_records = std::move(merged.likeliest);
      }
      if (!reply.has_more_variants()) break;
    }
  }
  for (const Bytes& bad : bad_copies) {
    auto spliced = splice(image.substr(range.offset, range.length), bad, right_checksum);
    if (spliced && may_replace(key, segment, block, image, *spliced)) {
      rare_path<"scrub: two bad copies of a block were spliced">();
      co_return spliced;
    }
  }
  if (of_records) rare_path<"scrub: a block was mended from another generation's records">();
  co_return of_records;
}

// `image` is the segment as it reads here, with the signed summary if that has been found. The
// offered block must take no slot and no record from it. If no other block is bad, it must also
// leave nothing wrong.
bool Scrub::may_replace(SegmentKey key, const StoredSegment& segment, size_t block, ByteView image,
                        ByteView offered) const {
  if (!SegmentStore::is_right(segment, block, offered)) return false;
  const ByteRange range = store_.range_of(segment, block);
  const Bytes result = Bytes(image).replace(range.offset, range.length, offered);
  const SegmentView before(key.name, image, segment.slots);
  const SegmentView after(key.name, result, segment.slots);
  // A disk that has dropped a write still has the slots from before that refill.
  const bool is_signed = has_signed_summary(key, segment, result);
  if (!is_signed && has_signed_summary(key, segment, image)) return false;
  for (uint32_t number = 0; number < after.slots(); ++number) {
    const std::optional<SlotSummary> former = before.slot(number);
    const std::optional<SlotSummary> slot = after.slot(number);
    if (former && !is_signed && (!slot || view_of(*slot) != view_of(*former))) return false;
    const bool is_touched = slot && slot->offset < range.offset + range.length &&
                            range.offset < slot->offset + slot->record_bytes;
    if (is_touched && !after.has_record(number, *slot) && before.has_record(number, *slot))
      return false;
  }
  for (size_t other = 0; other < segment.blocks.size(); ++other) {
    const auto [offset, length] = store_.range_of(segment, other);
    if (!SegmentStore::is_right(segment, other, ByteView(result).substr(offset, length)))
      return true;
  }
  return (is_signed || segment.generation == Serial{}) &&
         (segment.is_packed() ? after.has_records(store_.release_of(key, segment).needed())
                              : after.has_all_records());
}

Task<pb::Reply> Scrub::read_from(PoolNodeId peer, SegmentKey key, ByteRange range,
                                 uint32_t variant) {
  pb::Request request;
  request.set_owner(std::to_underlying(key.owner));
  pb::ReadSegment& read = *request.mutable_read_segment();
  *read.mutable_name() = encode(key.name);
  read.set_offset(range.offset);
  read.set_length(range.length);
  read.set_variant(variant);
  read.set_uncached(true);
  pb::Reply reply = co_await peers_.call(peer, request);  // The peer notices its own bad sectors.
  read.set_salvage(true);
  if (failed_with(outcome(reply), Code::corrupt)) reply = co_await peers_.call(peer, request);
  co_return reply;
}

// `wanted` has an entry for each hole, with the versions that this node lacks. A variant goes only
// once its block reads right, and one of an earlier generation only once all of the copy is as its
// owner signed it. One that is added counts from the next check, which reads it back.
void Scrub::keep_variants(SegmentKey key, const StoredSegment& segment, const pb::PutSegment& copy,
                          const Variants& wanted) {
  if (store_.find(key)->variants != segment.variants) return;  // Another check has changed them.
  std::vector<StoredSegment::Variant> kept = segment.variants;
  const bool is_proved =
      !kept.empty() && wanted.empty() && is_as_signed(peers_.signer(), key.owner, key.name, copy);
  std::erase_if(kept, [&](const StoredSegment::Variant& it) {
    if (it.former) return is_proved;
    return !wanted.contains(store_.range_of(segment, it.block).offset);
  });
  SegmentStore::NewVariants added;
  for (const auto& [offset, versions] : wanted) {
    const uint32_t block = offset / journal_.extent_bytes();
    for (uint32_t count = segment.variants_of(block); const Bytes& version : versions) {
      if (++count > kMaxVariantsOfBlock) break;
      rare_path<"scrub: another version of a bad block is kept">();
      added.emplace_back(block, version);
    }
  }
  if (added.empty() && kept == segment.variants) return;
  if (!grants_.admit(key.owner, added.size() * journal_.extent_bytes(), Purpose::repair))
    added.clear();
  store_.set_variants(key, std::move(kept), added);
}

void Scrub::note_checked(SegmentKey key, bool met_bad_bytes, uint32_t damage_left) {
  if (met_bad_bytes && !damaged_.contains(key)) {
    ++ever_damaged_;
    spdlog::warn("a segment of {} has bad bytes on this disk", host_name(key.owner));
  }
  if (damage_left == 0) first_varied_in_.erase(key);
  if (damage_left == damage(key)) return;
  if (damage_left == 0) {
    damaged_.erase(key);
  } else {
    damaged_[key] = damage_left;
    wake_.notify();
  }
  // This copy and its partner may no longer hold the same records, so both nodes must ask again.
  replicas_.update(key, kPartnerUnknown);
  peers_.raise_own_version();
}

void Scrub::report_damaged(OwnerId owner, pb::Credit& credit) {
  if (damaged_.empty()) return;
  Serial& last = last_reported_[owner];
  const auto is_owners = [&](auto it) { return it != damaged_.end() && it->first.owner == owner; };
  auto next = damaged_.upper_bound({owner, last});
  if (!is_owners(next)) next = damaged_.lower_bound({.owner = owner});
  for (; is_owners(next) && credit.damaged_size() < tuning::kDamagedSegmentsPerReport; ++next) {
    pb::Credit::Damaged& entry = *credit.add_damaged();
    *entry.mutable_name() = encode(last = next->first.name);
    const StoredSegment* segment = store_.find(next->first);
    if (const auto holes = holes_.find(next->first); holes != holes_.end())
      entry.set_holes(holes->second);
    const auto varied = first_varied_in_.find(next->first);
    entry.set_is_single(
        replicas_.of(next->first) == kNoPartner ||
        (segment && varied != first_varied_in_.end() && varied->second == segment->generation));
  }
}

uint32_t Scrub::damage(SegmentKey key) const {
  const auto found = damaged_.find(key);
  return found == damaged_.end() ? 0 : found->second;
}

}  // namespace tierswap
