#include "host/mover/compactor.h"

#include "base/deferred.h"
#include "base/rare_path.h"
#include "format/bitmap.h"
#include "host/mover/tuning.h"
#include "host/pool_client/summary.h"
#include "io/gather.h"
#include "io/yield_budget.h"

namespace tierswap {
namespace {

// The refiller prefers the same segments as the compactor. If it put pages into a source, that
// would not be freed, and the compaction could not repay what it borrows from the nodes' reserves.
[[nodiscard]] auto keep_from_refills(SegmentTable& segments, const std::vector<Serial>& names) {
  const auto mark = [&segments, names](bool is_being_emptied) {
    for (const Serial name : names) {
      if (Segment* segment = segments.find(name)) segment->is_being_emptied = is_being_emptied;
    }
  };
  mark(true);
  return Deferred([mark] { mark(false); });
}

bool lists_every_current_slot(const Summary& summary, const Segment& segment) {
  Bytes unlisted = segment.current;
  for (const SlotOwner& owner : summary.owners)
    set_bit(unlisted, owner.entry.location.slot(), false);
  return unlisted.find_first_not_of('\0') == Bytes::npos;
}

}  // namespace

Compactor::Compactor(Loop& loop, Index& index, const PoolRoom& pool_room, PoolReader& reader,
                     Ledger& ledger, const Reclaimer& reclaimer, PageWriter& writer,
                     BatchUploader& uploader, Refiller& refiller, Demoter& demoter,
                     SourceChooser::Limits limits, MoverStats& stats)
    : loop_(loop),
      index_(index),
      pool_room_(pool_room),
      reader_(reader),
      ledger_(ledger),
      reclaimer_(reclaimer),
      writer_(writer),
      uploader_(uploader),
      refiller_(refiller),
      demoter_(demoter),
      stats_(stats),
      chooser_(loop, index.segments(), pool_room, reader, limits) {
  scope_.spawn(compaction_loop());
  scope_.spawn(probing_loop());
}

std::optional<Compactor::Snapshot> Compactor::snapshot_of(Serial name) const {
  SegmentTable& segments = index_.segments();
  const auto found = segments.by_name().find(name);
  if (found == segments.by_name().end()) return {};
  return Snapshot{segments.at(found->second), found->second};
}

// A stand-in spares the segments that it empties, so a compaction would only cost it room.
bool Compactor::may_free_segments() const {
  return ledger_.can_publish() && !writer_.is_stand_in() && !reclaimer_.is_sparing();
}

Task<> Compactor::compaction_loop() {
  for (;;) {
    const uint32_t refusals_before = consecutive_refusals_;
    const bool has_time = !writer_.is_overloaded() && !uploader_.is_pool_busy();
    const bool is_due =
        may_free_segments() && (chooser_.is_needed() || (chooser_.is_useful() && has_time));
    // A page that is taken back has its only copy on this disk. Until the first change, an operator
    // may still replace this disk with another copy of it.
    const uint64_t room = is_due && !writer_.is_unchanged() ? demoter_.room_to_take_back() : 0;
    if (room > 0 && co_await take_back(co_await chooser_.choose_to_take_back(room))) continue;
    if (is_due && co_await compact(co_await chooser_.choose(demoter_.is_refilling()))) continue;
    const bool may_soon_fit = consecutive_refusals_ > refusals_before &&
                              consecutive_refusals_ < tuning::kMaxCompactorRefusals;
    co_await loop_.sleep(
        loop_.jitter(may_soon_fit ? tuning::kCompactorRetryDelay : tuning::kCompactorPollInterval));
  }
}

// Reading a damaged segment takes seconds, so it is tried here, where it holds up no compaction.
Task<> Compactor::probing_loop() {
  for (;; co_await loop_.sleep(tuning::kDamagedSegmentProbeInterval)) {
    for (const Serial name : std::set(chooser_.damaged())) {
      MoveBatch unused;
      if (co_await collect(name, unused)) {
        chooser_.damaged().erase(name);
      } else {
        co_await empty_outdated_copy(name);
      }
    }
    for (const auto& [name, missed] : pool_room_.outdated_segments())
      co_await empty_outdated_copy(name, missed);
    for (const auto& [name, is_single] : pool_room_.damaged_segments())
      co_await rescue(name,
                      is_single ? IfOneIsLost::others_move_in_doubt : IfOneIsLost::none_moves);
    // These take no refill. Moving one frees no room, so that waits until there is plenty.
    for (const Serial name : pool_room_.packed_segments()) {
      if (may_free_segments() && !pool_room_.is_tight())
        co_await rescue(name, IfOneIsLost::none_moves);
    }
    std::erase_if(owners_from_index_,
                  [this](const auto& it) { return !index_.segments().find(it.first); });
  }
}

// A source is read whole, and needs no permit. Hosts often begin to compact together, and faults
// would queue behind all their sources, so each reads one full segment's worth at a time.
Task<MoveBatch> Compactor::collect_all(std::vector<Serial> names) {
  MoveBatch batch;
  std::vector<Result<>> collected;
  for (auto name = names.begin(); name != names.end();) {
    std::vector<Task<Result<>>> collecting;
    for (uint64_t bytes = 0; name != names.end(); ++name) {
      const Segment* segment = index_.segments().find(*name);
      bytes += segment ? segment->bytes : 0;
      if (!collecting.empty() && bytes > tuning::kMaxDemotionBatchBytes) break;
      collecting.push_back(collect(*name, batch));
    }
    for (Result<>& one : co_await gather(std::move(collecting)))
      collected.push_back(std::move(one));
  }
  for (size_t i = 0; i < names.size(); ++i) {
    if (failed_with(collected[i], Code::lost)) {
      rare_path<"mover: a damaged segment stays">();
      chooser_.damaged().insert(names[i]);
      co_await empty_outdated_copy(names[i]);
    } else if (!collected[i]) {
      chooser_.note_unreadable(names[i]);
    }
  }
  co_return batch;
}

Task<bool> Compactor::take_back(std::vector<Serial> names) {
  const auto kept = keep_from_refills(index_.segments(), names);
  const MoveBatch batch = co_await collect_all(std::move(names));
  co_await writer_.drop_copies(batch.copies);
  const uint64_t written = co_await writer_.take_back(batch.records);
  if (written > 0) rare_path<"mover: pages return from a pool that is short of room">();
  stats_.promoted_bytes += written;
  if (batch.demoted_at > loop_.now() - tuning::kPingPongWindow) stats_.pingpong_bytes += written;
  co_return written > 0 && co_await publish();
}

Task<bool> Compactor::compact(std::vector<Serial> names) {
  const auto kept = keep_from_refills(index_.segments(), names);
  MoveBatch batch = co_await collect_all(std::move(names));
  co_return !batch.records.empty() && co_await upload(batch);
}

// Repair replaces a copy that has missed a refill, unless the later copies are damaged or gone. It
// may then have the only good copy of a record, but it can be neither refilled nor paired with
// them. So the records that it shares with them move to a new segment, and it is dropped.
Task<> Compactor::empty_outdated_copy(Serial name, Serial missed_generation) {
  const auto segment = snapshot_of(name);
  if (!segment || index_.has_fallback_in(segment->handle)) co_return;
  // The index knows nothing of a refill that reached only one node.
  const Serial latest = std::max(segment->generation, missed_generation);
  if (latest == Serial{}) co_return;
  const auto is_outdated = [&](const Summary& it) { return it.generation < latest; };
  const auto summary =
      co_await read_summary(reader_, segment->handle, *segment, segment->current,
                            loop_.now() + tuning::kCompactorRequestTimeout, is_outdated);
  if (failed_with(summary, Code::lost)) co_await empty_half_refilled_copy(name, latest);
  MoveBatch batch;
  if (!summary || !co_await collect(*segment, *summary, batch)) co_return;
  if (batch.records.empty() || co_await upload(batch))
    co_await refiller_.drop_outdated_copies(name, *summary);
}

// A copy that was left in the middle of a refill has zeros in place of the new records and their
// slots. It is dropped once every record that can be read has moved, and it has no other live one.
Task<> Compactor::empty_half_refilled_copy(Serial name, Serial latest) {
  if (!pool_room_.outdated_segments().contains(name)) co_return;
  if (!co_await rescue(name, IfOneIsLost::others_move)) co_return;
  const auto segment = snapshot_of(name);
  if (!segment) co_return;
  const auto is_half_refilled = [&](const Summary& it) {
    return it.generation < latest &&
           std::ranges::none_of(
               it.damaged_slots, [&](uint32_t slot) { return test_bit(segment->current, slot); });
  };
  const auto summary =
      co_await read_summary(reader_, segment->handle, *segment, {},
                            loop_.now() + tuning::kCompactorRequestTimeout, is_half_refilled);
  if (!summary) co_return;

  // Damage may have made zeros of a slot too. A refill that was cut short also leaves no record.
  const auto all = co_await find_owners(*segment, IfOneIsLost::others_move);
  if (!all) co_return;
  const auto is_blank = [&](ByteView bytes, Serial generation) {
    return generation == summary->generation && bytes.find_first_not_of('\0') == ByteView::npos;
  };
  for (const auto& [ref, entry] : all->owners) {
    const PageLocation place = entry.location;
    const auto has_slot = [&](const SlotOwner& it) {
      return it.entry.location.slot() == place.slot();
    };
    if (!if_unchanged(index_, {ref, entry}) || std::ranges::any_of(summary->owners, has_slot))
      continue;
    if (!co_await reader_.read({name, place.offset(), place.length(), is_blank},
                               loop_.now() + tuning::kCompactorRequestTimeout))
      co_return;
  }
  co_await refiller_.drop_outdated_copies(name, *summary);
}

// Copies with different bad bytes in one block cannot mend each other, but each record can be taken
// from whichever has it right. Returns whether every record has been tried, and the good ones
// moved.
Task<bool> Compactor::rescue(Serial name, IfOneIsLost if_lost) {
  const auto segment = snapshot_of(name);
  if (!segment || segment->is_being_refilled || !ledger_.can_publish()) co_return false;
  if (if_lost == IfOneIsLost::none_moves && index_.has_fallback_in(segment->handle))
    co_return false;
  const auto summary = co_await find_owners(*segment, if_lost);
  MoveBatch batch;
  if (!summary || !co_await collect(*segment, *summary, batch, if_lost)) co_return false;
  if (batch.records.empty()) co_return true;
  rare_path<"mover: the good records of a damaged segment are written anew">();
  // Moving only some of the records frees nothing, so it may not borrow from the reserves.
  const Segment* now = index_.segments().find(name);
  co_return now&& co_await upload(batch, bytes_of(batch.records) >= now->live_bytes);
}

// If no node has the summary, the page tables are searched. That is slow, so the result is kept
// until a page comes to the segment: by a refill, or because it was still departing for it.
Task<Result<Summary>> Compactor::find_owners(Snapshot segment, IfOneIsLost if_lost) {
  const auto known = owners_from_index_.find(segment.name);
  if (known != owners_from_index_.end() && known->second.generation == segment.generation &&
      lists_every_current_slot(known->second, segment))
    co_return known->second;
  auto read = co_await read_summary(reader_, segment.handle, segment, segment.current,
                                    loop_.now() + tuning::kCompactorRequestTimeout);
  if (!is_missing(read, if_lost)) co_return read;

  Summary found{.generation = segment.generation};
  YieldBudget yield_budget(loop_);
  std::vector<VmId> vms;
  for (const auto& [id, vm] : index_.vms()) vms.push_back(id);
  for (const VmId id : vms) {
    for (uint64_t first = 0; index_.find(id) && first < index_.find(id)->table.pages();
         first += PageTable::kMaskPages) {
      const PageTable& table = index_.find(id)->table;
      const auto begin = static_cast<PageNo>(first);
      const PageRange slice{begin, std::min(PageTable::kMaskPages, table.pages() - begin)};
      table.for_each(slice, [&](PageNo page, PageEntry entry) {
        if (entry.location.in_pool() && entry.location.segment() == segment.handle)
          found.owners.push_back({{id, page}, entry});
      });
      co_await yield_budget.step();
    }
  }
  // Its handle may have gone to another segment meanwhile.
  if (!index_.segments().find(segment.name)) co_return fail(Code::not_found);
  co_return owners_from_index_[segment.name] = std::move(found);
}

Task<bool> Compactor::upload(MoveBatch& batch, bool frees_space) {
  co_await writer_.drop_copies(batch.copies);
  std::erase_if(batch.records, [this](const MovedRecord& it) { return !if_unchanged(index_, it); });
  // Only a new catalog frees the sources. If the catalog must move to another node, it needs room
  // there, so in a tight pool it goes before this upload.
  if (pool_room_.is_tight() && !co_await publish()) co_return false;
  rare_path<"mover: pool segments are compacted">();
  uint64_t written = 0;
  const auto uploaded =
      co_await uploader_.upload(batch.records, batch.demoted_at, frees_space, written);
  consecutive_refusals_ = failed_with(uploaded, Code::no_space) ? consecutive_refusals_ + 1 : 0;
  stats_.compacted_bytes += 2 * written;
  if (!uploaded) co_return false;
  // The old segments are retired after the next catalog; until then they still look like garbage.
  co_return co_await publish();
}

Task<bool> Compactor::publish() {
  return ledger_.publish(loop_.now() + tuning::kCompactorRequestTimeout);
}

Task<Result<>> Compactor::collect(Serial name, MoveBatch& batch) {
  const auto segment = snapshot_of(name);
  if (!segment) co_return {};
  // A fallback cannot move, so it keeps its segment in place as a damaged record does.
  if (index_.has_fallback_in(segment->handle)) co_return fail(Code::lost);
  const auto summary = co_await read_summary(reader_, segment->handle, *segment, segment->current,
                                             loop_.now() + tuning::kCompactorRequestTimeout);
  if (!summary) co_return fail(summary);
  co_return co_await collect(*segment, *summary, batch);
}

Task<Result<>> Compactor::collect(const Segment& segment, const Summary& summary, MoveBatch& batch,
                                  IfOneIsLost if_lost) {
  const Serial name = segment.name;
  batch.demoted_at = std::max(batch.demoted_at, segment.demoted_at);
  auto whole = co_await read(name, 0, segment.bytes, nullptr, batch);
  // If no node has the whole segment, use zeros. Every record then fails below, and is read alone.
  if (is_missing(whole, if_lost)) whole = batch.keep(Bytes(segment.bytes, '\0'));
  if (!whole) co_return fail(whole);

  // All of the segment's live records move, or none, unless the caller says otherwise. Moving some
  // would spend the pool's reserve and free nothing to repay it with.
  std::vector<MovedRecord> live;
  for (const auto& [ref, entry] : summary.owners) {
    const MovedRecord record{ref, entry,
                             whole->substr(entry.location.offset(), entry.location.length())};
    const VmState* vm = if_unchanged(index_, record);
    if (vm && vm->table.is_in_guest(ref.page)) batch.copies.push_back(ref);
    if (vm) live.push_back(record);
  }
  const std::vector<bool> authentic = co_await are_authentic(loop_, index_, live);
  std::vector<MovedRecord> intact;
  for (size_t i = 0; MovedRecord & record : live) {
    if (!authentic[i++]) {
      const PageLocation place = record.from.location;
      const auto good_copy = co_await read(name, place.offset(), place.length(), &record, batch);
      // A resident page must be written again, and not be evicted on the strength of this record.
      if (failed_with(good_copy, Code::lost)) co_await writer_.drop_copies(batch.copies);
      if (!good_copy && !if_unchanged(index_, record)) continue;
      if (is_missing(good_copy, if_lost) && if_lost != IfOneIsLost::none_moves) continue;
      if (!good_copy) co_return fail(good_copy);
      record.bytes = *good_copy;
    }
    intact.push_back(record);
  }
  batch.records.insert(batch.records.end(), intact.begin(), intact.end());
  co_return {};
}

// With `expected`, accepts only a copy that authenticates as that record.
Task<Result<ByteView>> Compactor::read(Serial name, uint32_t offset, uint32_t length,
                                       const MovedRecord* expected, MoveBatch& batch) {
  ByteView kept;
  const auto accept = [&](ByteView bytes, Serial) {
    if (expected && !is_authentic(index_, {expected->ref, expected->from, bytes})) return false;
    kept = batch.keep(Bytes(bytes));
    return true;
  };
  const auto is_live = [&] { return !expected || if_unchanged(index_, *expected); };
  const auto found = co_await reader_.read({name, offset, length, accept, is_live},
                                           loop_.now() + tuning::kCompactorRequestTimeout);
  if (!found) co_return fail(found);
  co_return kept;
}

}  // namespace tierswap
