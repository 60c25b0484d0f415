#include "host/mover/refiller.h"

#include "base/rare_path.h"
#include "format/bitmap.h"
#include "format/segment.h"
#include "format/serial.h"
#include "host/index/changes.h"
#include "host/mover/tuning.h"
#include "io/gather.h"

namespace tierswap {
namespace {

uint32_t record_room(const Segment& segment) {
  return segment.bytes - summary_bytes(segment.slots);
}

uint32_t gap_bytes(const Segment& segment) {
  const uint32_t free = record_room(segment) - segment.live_bytes;
  return free - std::min(free, segment.wasted_bytes) + segment.cached_bytes;
}

bool has_hole_in_summary(const Segment& segment) {
  for (size_t block = record_room(segment) / kBlockSize; block < 8 * segment.holes.size();
       ++block) {
    if (test_bit(segment.holes, block)) return true;
  }
  return false;
}

struct SegmentGap {
  uint32_t offset = 0;
  uint32_t length = 0;
};

// Adjacent writes become one range.
void add_writes(const std::map<uint32_t, ByteView>& writes, pb::RefillSegment& refill) {
  for (uint32_t end = UINT32_MAX; const auto& [offset, bytes] : writes) {
    if (offset != end) {
      refill.add_offsets(offset);
      refill.add_lengths(0);
    }
    *refill.mutable_lengths()->rbegin() += bytes.size();
    *refill.mutable_data() += bytes;
    end = offset + bytes.size();
  }
}

}  // namespace

struct Refiller::Target {
  // Largest first, each into the smallest gap that it fits. Returns the records that find none.
  static std::vector<MovedRecord> assign(std::vector<MovedRecord> records,
                                         std::vector<Target>& targets) {
    std::multimap<uint32_t, std::pair<Target*, SegmentGap*>> by_length;
    for (Target& target : targets) {
      for (SegmentGap& gap : target.gaps) by_length.emplace(gap.length, std::pair(&target, &gap));
    }
    std::ranges::sort(records, std::greater(), [](const auto& it) { return it.bytes.size(); });
    std::erase_if(records, [&](const MovedRecord& record) {
      const uint32_t length = record.bytes.size();
      auto best = by_length.lower_bound(length);
      while (best != by_length.end() && best->second.first->free_slots.empty())
        best = by_length.erase(best);
      if (best == by_length.end()) return false;
      const auto [target, gap] = by_length.extract(best).mapped();
      target->place(record, *gap);
      by_length.emplace(gap->length, std::pair(target, gap));
      return true;
    });
    return records;
  }

  void place(const MovedRecord& record, SegmentGap& gap) {
    const uint32_t length = record.bytes.size();
    placed.push_back({record, PageLocation::pool(handle, free_slots.back(), gap.offset, length)});
    free_slots.pop_back();
    gap = {gap.offset + length, gap.length - length};
  }

  SegmentHandle handle{};
  std::optional<Summary> summary;
  std::vector<SegmentGap> gaps;
  uint32_t bytes_in_holes = 0;  // Of dead records.
  std::vector<uint32_t> free_slots;
  std::vector<CopiedRecord> placed;
};

// While the pool has room, a new segment is cheaper, and one that is losing records often empties
// by itself.
double Refiller::min_gap_share() const {
  return std::clamp(tuning::kGapSharePerFreeShare * pool_.room.slack(), tuning::kMinGapShare, 1.0);
}

bool Refiller::has_gaps() const {
  const SegmentTable& segments = index_.segments();
  return segments.bytes() - segments.live_bytes() + segments.cached_bytes() >
         static_cast<uint64_t>(tuning::kMinGapShare / 2 * static_cast<double>(segments.bytes()));
}

bool Refiller::is_active() const { return last_filled_ > loop_.now() - tuning::kRefillActiveTime; }

// An empty segment may be on its way to retirement.
bool Refiller::is_worth_filling(const Segment& segment) const {
  return segment.live_bytes > 0 && !segment.is_being_refilled && !segment.is_being_emptied &&
         loop_.now() >= segment.refill_after && gap_bytes(segment) >= kMaxRecordBytes &&
         !has_hole_in_summary(segment) && pool_.room.writable_among(segment.holders) >= 2 &&
         !pool_.room.has_quicker_room(segment.holders, segment.bytes);
}

// It goes round the segments a bounded number at a time, so its work does not grow with them.
std::vector<Refiller::Target> Refiller::choose(uint64_t bytes) {
  SegmentTable& segments = index_.segments();
  const double min_share = min_gap_share();
  std::multimap<double, SegmentHandle, std::greater<>> emptiest;
  auto next = segments.by_name().upper_bound(last_considered_);
  for (uint64_t left = std::min(tuning::kRefillCandidates, segments.count()); left > 0; --left) {
    if (next == segments.by_name().end()) next = segments.by_name().begin();
    const auto [name, handle] = *next++;
    last_considered_ = name;
    const Segment& segment = segments.at(handle);
    const double share = static_cast<double>(gap_bytes(segment)) / segment.bytes;
    if (share >= min_share && is_worth_filling(segment)) emptiest.emplace(share, handle);
  }
  std::vector<Target> targets;
  for (uint64_t found = 0; const auto& [share, handle] : emptiest) {
    Segment& segment = segments.at(handle);
    if (targets.size() == tuning::kMaxRefillTargets) break;
    if (!targets.empty() && found + gap_bytes(segment) / 2 > bytes) break;
    found += gap_bytes(segment);
    segment.is_being_refilled = true;
    targets.push_back({handle});
  }
  return targets;
}

Task<std::vector<MovedRecord>> Refiller::refill(std::vector<MovedRecord> records,
                                                uint64_t& written) {
  // A disk that comes back may point into the gaps. So a refill is a change, and is the first only
  // for the sake of a guest's write.
  if (index_writer_.is_unchanged() && !writer_.has_waiting_writers()) co_return records;
  std::vector<Target> targets = choose(bytes_of(records));
  if (targets.empty()) co_return records;
  index_writer_.note_change();
  std::vector<Task<Done>> reading;
  for (Target& target : targets) reading.push_back(read_owners(target));
  co_await gather(std::move(reading));
  co_await drop_copies(targets);

  for (Target& target : targets) find_gaps(target);
  if (co_await make_gaps_final()) {
    std::erase_if(records, [this](const MovedRecord& it) { return !if_unchanged(index_, it); });
    records = Target::assign(std::move(records), targets);
  }
  std::vector<Task<bool>> filling;
  for (Target& target : targets) filling.push_back(fill(target));
  const std::vector<bool> filled = co_await gather(std::move(filling));
  for (size_t i = 0; i < targets.size(); ++i) {
    for (const CopiedRecord& placed : targets[i].placed) {
      filled[i] ? void(written += placed.record.bytes.size()) : records.push_back(placed.record);
    }
  }
  co_return records;
}

Task<Done> Refiller::read_owners(Target& target) {
  const Segment& segment = index_.segments().at(target.handle);
  auto summary = co_await read_summary(pool_.reader, target.handle, segment, segment.current,
                                       loop_.now() + tuning::kRefillStepTimeout, {}, {},
                                       SummaryProof::signature);
  if (summary) target.summary = std::move(*summary);
  co_return {};
}

Task<> Refiller::drop_copies(const std::vector<Target>& targets) {
  std::vector<PageRef> copies;
  for (const Target& target : targets) {
    if (!target.summary) continue;
    for (const auto& [ref, entry] : target.summary->owners) {
      const VmState* vm = if_unchanged(index_, {ref, entry});
      if (vm && vm->table.is_in_guest(ref.page)) copies.push_back(ref);
    }
  }
  if (!copies.empty()) co_await writer_.drop_copies(std::move(copies));
}

// A slot that a waiting change withholds stays too, even if its page has moved on. If that change
// is given up, the refusal log tells a recovery that the slot is current.
void Refiller::find_gaps(Target& target) {
  if (!target.summary) return;
  const Segment& segment = index_.segments().at(target.handle);
  std::map<uint32_t, uint32_t> staying = {{record_room(segment), 0}};
  Bytes used_slots;
  uint32_t live_bytes = 0;
  for (const auto& [ref, entry] : target.summary->owners) {
    const VmState* vm = index_.find(ref.vm);
    const bool is_live = vm && ref.page < vm->table.pages() && vm->table.get(ref.page) == entry;
    if (!is_live) continue;
    staying[entry.location.offset()] = entry.location.length();
    set_bit(used_slots, entry.location.slot());
    live_bytes += entry.location.length();
  }
  // A fallback is live too, and keeps the whole segment as it is.
  if (live_bytes != segment.live_bytes) return;

  for (uint32_t offset = 0; offset < record_room(segment); offset += kBlockSize) {
    if (test_bit(segment.holes, offset / kBlockSize))
      staying[offset] = std::max<uint32_t>(staying[offset], kBlockSize);
  }
  target.bytes_in_holes = segment.holes.empty() ? 0 : record_room(segment) - live_bytes;
  for (uint32_t begin = 0; const auto [offset, length] : staying) {
    if (begin < offset) {
      target.gaps.push_back({begin, offset - begin});
      target.bytes_in_holes -= std::min(target.bytes_in_holes, offset - begin);
    }
    begin = std::max(begin, offset + length);
  }
  for (uint32_t slot = segment.slots; slot-- > 0;) {
    if (!test_bit(used_slots, slot)) target.free_slots.push_back(slot);
  }
}

// To drop a copy is to make gaps of all its records, so the rules of find_gaps() apply.
Task<> Refiller::drop_outdated_copies(Serial name, const Summary& summary) {
  const Segment* segment = index_.segments().find(name);
  const auto stays = [&](const SlotOwner& it) {
    const VmState* vm = index_.find(it.ref.vm);
    const PageEntry now =
        vm && it.ref.page < vm->table.pages() ? vm->table.get(it.ref.page) : PageEntry{};
    return now == it.entry;
  };
  if (!segment || std::ranges::any_of(summary.owners, stays)) co_return;
  // The summary is only a node's word. Current copies go only if the index needs nothing of them.
  const bool is_unused = segment->live_bytes == 0 && !segment->is_being_refilled;
  if ((summary.generation >= segment->generation && !is_unused) || !co_await make_gaps_final())
    co_return;
  rare_path<"mover: an outdated copy is emptied and dropped">();
  pool_.uploader.drop({name}, summary.generation);
}

Task<bool> Refiller::make_gaps_final() {
  Future<> later_commit = index_writer_.durable();
  if (!co_await ledger_.publish(loop_.now() + tuning::kRefillStepTimeout)) co_return false;
  co_await later_commit;
  co_return co_await ledger_.record_in_pool(loop_.now() + tuning::kRefillStepTimeout);
}

Task<bool> Refiller::fill(Target& target) {
  if (target.placed.empty() || !target.summary) {
    release(target, false);
    co_return false;
  }
  const Segment& segment = index_.segments().at(target.handle);
  Bytes summary = target.summary->bytes;
  Bytes masked = summary;
  std::map<uint32_t, ByteView> writes;
  const Bytes unused(summary_bytes(1), '\0');
  const auto write_slot = [&](uint32_t slot, ByteView bytes) {
    const uint32_t at = summary_bytes(slot);
    bytes.copy(&summary[at], bytes.size());
    unused.copy(&masked[at], unused.size());
    writes[record_room(segment) + at] = ByteView(summary).substr(at, bytes.size());
  };
  for (const auto& [record, location] : target.placed) {
    writes[location.offset()] = record.bytes;
    write_slot(location.slot(), encode_slot(index_.slot_key(), segment.name, location.slot(),
                                            location.offset(), record.bytes));
  }
  // The nodes check that each slot has its record, and a dead one may be about to lose it.
  for (const uint32_t slot : target.free_slots) {
    if (!is_unused_slot(summary, slot)) write_slot(slot, unused);
  }
  const SummaryDigests digests{digest_of_summary(record_room(segment), summary),
                               digest_of_summary(record_room(segment), masked)};
  pb::RefillSegment refill;
  *refill.mutable_base() = encode(target.summary->generation);
  add_writes(writes, refill);
  const Result<Serial> generation =
      co_await pool_.uploader.refill(segment, std::move(refill), digests);
  bool is_filled = false;
  if (generation) {
    rare_path<"mover: a segment is refilled">();
    Segment refilled{segment.name, segment.bytes, segment.slots, *generation};
    pb::HostChange change;
    add_segment(change, target.handle, refilled);
    index_writer_.append(change);
    is_filled = co_await departures_.complete(target.placed);
  } else {
    rare_path<"mover: a refill fails">();
  }
  release(target, is_filled);
  co_return is_filled;
}

void Refiller::release(const Target& target, bool was_filled) {
  Segment& segment = index_.segments().at(target.handle);
  segment.is_being_refilled = false;
  if (segment.live_bytes == 0) index_.segments().mark_changed(segment.name);
  if (!was_filled) {
    segment.wasted_bytes = std::max(segment.wasted_bytes, target.bytes_in_holes);
    segment.refill_after = loop_.now() + tuning::kRefillRetryDelay;
    return;
  }
  last_filled_ = segment.demoted_at = loop_.now();
  segment.wasted_bytes = target.bytes_in_holes;
  for (const SegmentGap gap : target.gaps) {
    segment.wasted_bytes += target.free_slots.empty() ? gap.length : gap.length % kMaxRecordBytes;
  }
}

}  // namespace tierswap
