#include "pool/store/segment_refill.h"

#include "format/segment.h"
#include "pool/store/changes.h"

namespace tierswap {
namespace {

bool is_well_formed(const pb::RefillSegment& request, uint64_t segment_bytes) {
  if (request.offsets_size() != request.lengths_size() || request.generation().count() == 0)
    return false;
  uint64_t end = 0;
  uint64_t bytes = 0;
  for (int i = 0; i < request.offsets_size(); ++i) {
    if (request.offsets(i) < end) return false;
    end = uint64_t{request.offsets(i)} + request.lengths(i);
    bytes += request.lengths(i);
  }
  return end <= segment_bytes && bytes == request.data().size();
}

void write_ranges(const pb::RefillSegment& request, Bytes& image) {
  ByteView data = request.data();
  for (int i = 0; i < request.offsets_size(); data.remove_prefix(request.lengths(i++))) {
    data.copy(&image[request.offsets(i)], request.lengths(i));
  }
}

// A variant of the summary would keep the former slots, so no hole may be there either.
bool avoids_holes(const StoredSegment& segment, const pb::PutSegment& copy) {
  std::vector<ByteRange> ranges = segment.masked;
  const uint32_t summary = std::min(summary_bytes(segment.slots), segment.bytes);
  ranges.push_back({segment.bytes - summary, summary});
  return std::ranges::none_of(ranges, [&](ByteRange it) { return touches_a_hole(copy, it); });
}

// The bytes of a segment that lie under its mask.
class MaskedBytes {
 public:
  explicit MaskedBytes(const StoredSegment& segment) {
    for (const auto [offset, length] : segment.masked) {
      if (length > 0) ends_[offset] = std::max(ends_[offset], offset + length);
    }
    for (uint64_t furthest = 0; auto& [offset, end] : ends_)
      end = furthest = std::max(furthest, end);
  }

  bool touch(ByteRange range) const {
    const auto after = ends_.lower_bound(range.offset + range.length);
    return after != ends_.begin() && std::prev(after)->second > range.offset;
  }

 private:
  std::map<uint64_t, uint64_t> ends_;  // The furthest end of the ranges that start here or before.
};

// Every record was checked when it got its generation, by a refill or as a copy. Since then its
// checksums vouch for each record that a refill leaves alone.
bool is_known_to_be_whole(const StoredSegment& segment) {
  return !segment.had_holes && segment.generation != Serial{};
}

bool has_records_outside_holes(const SegmentView& view, const StoredSegment& masked,
                               const pb::PutSegment& copy) {
  const uint32_t summary = masked.bytes - summary_bytes(view.slots());
  const MaskedBytes changed(masked);
  for (uint32_t number = 0; number < view.slots(); ++number) {
    const std::optional<SlotSummary> slot = view.slot(number);
    if (!slot) {
      if (copy.holes().empty() && !is_unused_slot(ByteView(copy.data()).substr(summary), number))
        return false;
      continue;
    }
    const ByteRange record{slot->offset, slot->record_bytes};
    const bool is_as_it_was = is_known_to_be_whole(masked) && !changed.touch(record) &&
                              !changed.touch({summary + summary_bytes(number), summary_bytes(1)});
    if (!is_as_it_was && !touches_a_hole(copy, record) && !view.has_record(number, *slot))
      return false;
  }
  return true;
}

// The blocks of `masked`, with the checksums that this image gives those under its mask.
std::vector<StoredSegment::Block> blocks_of(const StoredSegment& masked, ByteView image,
                                            uint64_t block_bytes) {
  std::vector<StoredSegment::Block> blocks = masked.blocks;
  const MaskedBytes changed(masked);
  for (uint64_t offset = 0; offset < image.size(); offset += block_bytes) {
    const ByteView block = image.substr(offset, block_bytes);
    if (changed.touch({offset, block.size()}))
      blocks[offset / block_bytes].checksum = block_checksum(block);
  }
  return blocks;
}

// It may have lost variants since, but a new one shows damage that the plan does not know of.
bool is_same_copy(const StoredSegment& one, const StoredSegment& other) {
  const auto fields = [](StoredSegment::Block it) { return std::pair(it.extent, it.checksum); };
  const auto had = [&](const auto& it) { return std::ranges::count(other.variants, it) > 0; };
  return std::ranges::equal(one.blocks, other.blocks, {}, fields, fields) &&
         std::ranges::all_of(one.variants, had);
}

std::unexpected<Error> no_room() {
  return fail(Code::no_space, "the pool node's journal has no room for a refill");
}

std::unexpected<Error> damaged() {
  return fail(Code::corrupt, "this copy of the segment is damaged");
}

// The owner sets two numbers aside for each refill, and sends the second.
Serial masked_generation(const pb::RefillSegment& request) {
  return {Epoch{request.generation().epoch()}, request.generation().count() - 1};
}

}  // namespace

// A mask that an earlier, unfinished refill has left is kept, and lifted with this one.
Result<RefillPlan> plan_refill(StoredSegment base, uint64_t block_bytes, pb::PutSegment copy,
                               const pb::RefillSegment& request, const Digest& signed_summary) {
  if (base.is_packed()) return fail(Code::conflict, "this copy is packed, so it has no gaps");
  Bytes& image = *copy.mutable_data();
  if (!is_well_formed(request, image.size()))
    return fail(Code::invalid, "a refill's ranges do not fit its segment");
  if (base.masked.size() + request.offsets_size() > 4 * kMaxSegmentSlots) return no_room();
  RefillPlan plan{.base = std::move(base)};
  for (int i = 0; i < request.offsets_size(); ++i)
    plan.base.masked.push_back({request.offsets(i), request.lengths(i)});
  if (!avoids_holes(plan.base, copy)) return damaged();
  for (const pb::Hole& hole : copy.holes()) plan.holes.insert(hole.offset() / block_bytes);

  plan.base.apply_mask(0, image);
  plan.masked_blocks = blocks_of(plan.base, image, block_bytes);
  write_ranges(request, image);
  plan.refilled_blocks = blocks_of(plan.base, image, block_bytes);
  // No other node would ever take a copy of such a result.
  const SegmentView view(decode(request.name()), image, plan.base.slots);
  if (view.summary_digest() != signed_summary || !has_records_outside_holes(view, plan.base, copy))
    return fail(Code::conflict, "this copy is not the one that the refill was made for");
  plan.image = std::move(image);
  return plan;
}

Result<std::unique_ptr<SegmentRefill>> SegmentRefill::begin(Journal& journal, SegmentStore& store,
                                                            SegmentKey key,
                                                            const pb::RefillSegment& request,
                                                            RefillPlan plan) {
  const Serial base = decode(request.base());
  if (!store.is_at_rest(key, base) || masked_generation(request) <= base ||
      !is_same_copy(*store.find(key), plan.base))
    return fail(Code::conflict, "this node has another generation of the segment");
  if (journal.reserve_is_short()) return no_room();
  if (!plan.holes.empty() && store.is_changing_variants(key)) return damaged();
  return std::unique_ptr<SegmentRefill>(
      new SegmentRefill(journal, store, key, request, std::move(plan)));
}

SegmentRefill::SegmentRefill(Journal& journal, SegmentStore& store, SegmentKey key,
                             const pb::RefillSegment& request, RefillPlan plan)
    : journal_(journal),
      store_(store),
      key_(key),
      request_(request),
      plan_(std::move(plan)),
      segment_(*store.find(key)) {
  store_.set_changing(key_, true);
  std::erase_if(segment_.variants, [this](const auto& it) {
    return !plan_.holes.contains(it.block) && (!it.former || plan_.holes.empty());
  });
  segment_.generation_signature =
      store.signatures().shorten(key.owner, request.generation_signature());
  segment_.masked = plan_.base.masked;
  segment_.release.clear();
  commit_generation(masked_generation(request), plan_.masked_blocks);
}

Task<Result<>> SegmentRefill::finish() {
  co_await journal_.durable();
  if (!store_.find(key_)) co_return fail(Code::not_found, "the segment has been dropped");
  write_masked_sectors();
  segment_.masked.clear();
  commit_generation(decode(request_.generation()), plan_.refilled_blocks);
  co_await journal_.durable();
  co_return {};
}

void SegmentRefill::commit_generation(Serial generation,
                                      const std::vector<StoredSegment::Block>& blocks) {
  segment_.generation = generation;
  segment_.blocks = blocks;
  journal_.append(pool_change::add_segment(key_, segment_));
}

// Hands the journal the whole block of the disk in which this byte of the segment lies.
void SegmentRefill::surround(uint64_t disk_offset, uint64_t segment_offset) {
  journal_.surround(
      {block_of(disk_offset),
       std::make_shared<const Bytes>(plan_.image, block_of(segment_offset), kBlockSize)});
}

// The live bytes that share these sectors are written again as they are, so a tear cannot hurt
// them.
void SegmentRefill::write_masked_sectors() {
  std::ranges::sort(segment_.masked, {}, &ByteRange::offset);
  uint64_t written_to = 0;
  for (const auto [offset, length] : segment_.masked) {
    uint64_t at = std::max(written_to, offset - offset % kSectorSize);
    written_to = std::max(written_to, round_up(offset + length, kSectorSize));
    for (const ByteRange run : store_.on_disk(segment_, {at, written_to - at})) {
      journal_.write(run.offset, ByteView(plan_.image).substr(at, run.length));
      surround(run.offset, at);
      surround(run.offset + run.length - 1, at + run.length - 1);
      at += run.length;
    }
  }
}

}  // namespace tierswap
