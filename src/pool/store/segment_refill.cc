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
bool avoids_holes(const pb::RefillSegment& request, const StoredSegment& segment,
                  const pb::PutSegment& copy) {
  std::vector<ByteRange> ranges = segment.masked;
  for (int i = 0; i < request.offsets_size(); ++i)
    ranges.push_back({request.offsets(i), request.lengths(i)});
  const uint32_t summary = std::min(summary_bytes(segment.slots), segment.bytes);
  ranges.push_back({segment.bytes - summary, summary});
  return std::ranges::none_of(ranges, [&](ByteRange it) { return touches_a_hole(copy, it); });
}

bool has_records_outside_holes(const SegmentView& view, const pb::PutSegment& copy) {
  if (copy.holes().empty()) return view.has_all_records();
  for (uint32_t number = 0; number < view.slots(); ++number) {
    const std::optional<SlotSummary> slot = view.slot(number);
    if (slot && !touches_a_hole(copy, {slot->offset, slot->record_bytes}) &&
        !view.has_record(number, *slot))
      return false;
  }
  return true;
}

// The owner sets two numbers aside for each refill, and sends the second.
Serial masked_generation(const pb::RefillSegment& request) {
  return {Epoch{request.generation().epoch()}, request.generation().count() - 1};
}

}  // namespace

Result<std::unique_ptr<SegmentRefill>> SegmentRefill::begin(Journal& journal, SegmentStore& store,
                                                            SegmentKey key,
                                                            const pb::RefillSegment& request,
                                                            pb::PutSegment copy,
                                                            const Digest& signed_summary) {
  const Bytes& image = copy.data();
  const Serial base = decode(request.base());
  if (!store.is_at_rest(key, base) || masked_generation(request) <= base)
    return fail(Code::conflict, "this node has another generation of the segment");
  if (!is_well_formed(request, image.size()))
    return fail(Code::invalid, "a refill's ranges do not fit its segment");
  const size_t ranges = store.find(key)->masked.size() + request.offsets_size();
  if (ranges > 4 * kMaxSegmentSlots || journal.reserve_is_short())
    return fail(Code::no_space, "the pool node's journal has no room for a refill");
  // No other node would ever take a copy of such a result.
  Bytes result = image;
  write_ranges(request, result);
  const SegmentView view(key.name, result, store.find(key)->slots);
  if (!copy.holes().empty() &&
      (store.is_changing_variants(key) || !avoids_holes(request, *store.find(key), copy)))
    return fail(Code::corrupt, "this copy of the segment is damaged");
  if (view.summary_digest() != signed_summary || !has_records_outside_holes(view, copy))
    return fail(Code::conflict, "this copy is not the one that the refill was made for");
  return std::unique_ptr<SegmentRefill>(
      new SegmentRefill(journal, store, key, request, std::move(copy)));
}

// A mask that an earlier, unfinished refill has left is kept, and lifted with this one.
SegmentRefill::SegmentRefill(Journal& journal, SegmentStore& store, SegmentKey key,
                             const pb::RefillSegment& request, pb::PutSegment copy)
    : journal_(journal),
      store_(store),
      key_(key),
      request_(request),
      image_(std::move(*copy.mutable_data())),
      segment_(*store.find(key)) {
  store_.set_changing(key_, true);
  for (const pb::Hole& hole : copy.holes()) holes_.insert(hole.offset() / journal.extent_bytes());
  std::erase_if(segment_.variants, [this](const auto& it) {
    return !holes_.contains(it.block) && (!it.former || holes_.empty());
  });
  segment_.generation_signature =
      store.signatures().shorten(key.owner, request.generation_signature());
  for (int i = 0; i < request.offsets_size(); ++i) {
    segment_.masked.push_back({request.offsets(i), request.lengths(i)});
  }
  segment_.apply_mask(0, image_);
  commit_generation(masked_generation(request));
}

Task<Result<>> SegmentRefill::finish() {
  co_await journal_.durable();
  if (!store_.find(key_)) co_return fail(Code::not_found, "the segment has been dropped");
  write_ranges(request_, image_);
  write_masked_sectors();
  segment_.masked.clear();
  commit_generation(decode(request_.generation()));
  co_await journal_.durable();
  co_return {};
}

void SegmentRefill::commit_generation(Serial generation) {
  segment_.generation = generation;
  for (size_t block = 0; block < segment_.blocks.size(); ++block) {
    if (holes_.contains(block)) continue;
    const auto [offset, length] = store_.range_of(segment_, block);
    segment_.blocks[block].checksum = block_checksum(ByteView(image_).substr(offset, length));
  }
  journal_.append(pool_change::add_segment(key_, segment_));
}

// Hands the journal the whole block of the disk in which this byte of the segment lies.
void SegmentRefill::surround(uint64_t disk_offset, uint64_t segment_offset) {
  journal_.surround({block_of(disk_offset),
                     std::make_shared<const Bytes>(image_, block_of(segment_offset), kBlockSize)});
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
      journal_.write(run.offset, ByteView(image_).substr(at, run.length));
      surround(run.offset, at);
      surround(run.offset + run.length - 1, at + run.length - 1);
      at += run.length;
    }
  }
}

}  // namespace tierswap
