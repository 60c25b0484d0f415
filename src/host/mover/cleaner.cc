#include "host/mover/cleaner.h"

#include "base/rare_path.h"
#include "format/plain.h"
#include "host/mover/tuning.h"
#include "io/yield_budget.h"

namespace tierswap {
namespace {

// Finds the live records by walking the extent's record headers.
Task<std::vector<MovedRecord>> live_by_headers(Loop& loop, Index& index, ExtentId extent,
                                               ByteView bytes) {
  std::vector<MovedRecord> live;
  YieldBudget yield_budget(loop);
  for (size_t offset = 0; offset + sizeof(RecordHeader) <= bytes.size();) {
    const auto header = load<RecordHeader>(bytes.substr(offset));
    if (header.packed_bytes == 0 || header.packed_bytes > kPageSize) {
      offset = round_up(offset + 1, kSectorSize);  // The padding after a commit.
      continue;
    }
    const uint32_t length = record_bytes(header.packed_bytes);
    const PageEntry entry{header.version, PageLocation::local(extent, offset, length)};
    co_await yield_budget.step();
    const VmState* vm = index.find(header.vm);
    if (vm && header.page < vm->table.pages() && vm->table.get(header.page) == entry) {
      live.push_back({{header.vm, header.page}, entry, bytes.substr(offset, length)});
    }
    offset += length;
  }
  co_return live;
}

// Finds them by scanning every page table. That is slow, and needed only if a header is damaged.
std::vector<MovedRecord> live_by_tables(Index& index, ExtentId extent, ByteView bytes) {
  rare_path<"mover: an extent's headers are damaged">();
  std::vector<MovedRecord> live;
  for (const auto& [id, vm] : index.vms()) {
    vm.table.for_each([&](PageNo page, PageEntry entry) {
      const PageLocation location = entry.location;
      if (!location.is_local() || location.extent() != extent) return;
      live.push_back({{id, page}, entry, bytes.substr(location.offset(), location.length())});
    });
  }
  return live;
}

uint64_t bytes_of(const std::vector<MovedRecord>& records) {
  uint64_t bytes = 0;
  for (const MovedRecord& record : records) bytes += record.bytes.size();
  return bytes;
}

}  // namespace

Cleaner::Cleaner(Loop& loop, Index& index, IndexWriter& index_writer, const DramTier& dram,
                 LocalLog& local, const PoolRoom& pool_room, BatchUploader& uploader,
                 const Promoter& promoter, MoverStats& stats)
    : loop_(loop),
      index_(index),
      index_writer_(index_writer),
      dram_(dram),
      local_(local),
      pool_room_(pool_room),
      uploader_(uploader),
      promoter_(promoter),
      stats_(stats),
      chooser_(loop, index, local, pool_room) {
  scope_.spawn(cleaning_loop());
}

Task<> Cleaner::cleaning_loop() {
  for (;;) {
    Time next_attempt = kNever;
    if (in_progress_ <
        std::min(local_.free_extent_deficit(), tuning::kMaxCleaningBytes / local_.extent_bytes())) {
      if (!pool_room_.takes_uploads() || !local_.has_full_extents()) {
        local_.no_progress_timer().note_failure();
      }
      if (const auto victim = co_await chooser_.choose(excluded_)) {
        scope_.spawn(clean(*victim));
        continue;
      }
      next_attempt = loop_.now() + (local_.has_waiting_writers() ? tuning::kCleanerRetryDelay
                                                                 : tuning::kCleanerIdleDelay);
    }
    co_await local_.filled().wait(next_attempt);
  }
}

Task<> Cleaner::clean(Victim victim) {
  ++in_progress_;
  excluded_.insert(victim.extent);
  std::vector<MovedRecord> damaged;
  {
    const MoveBatch batch = co_await read_live_records(victim.extent);
    co_await demote_cold(batch.records, victim.min_warmth_to_stay);
    co_await rewrite_rest(batch.records);
    damaged = batch.damaged;
  }
  co_await index_writer_.durable();

  // An emptied extent becomes free one commit later. Any other is skipped for a moment.
  bool is_stuck = false;
  if (index_.live_bytes(victim.extent) == 0) {
    co_await index_writer_.durable();
  } else if (!co_await reuse_around(victim.extent, damaged)) {
    is_stuck = !damaged.empty() || !index_.fallbacks_in(victim.extent).empty();
    co_await loop_.sleep(tuning::kCleanerRetryDelay);
  }
  --in_progress_;
  if (is_stuck) {
    local_.no_progress_timer().note_failure();
    local_.filled().notify();
    co_await loop_.sleep(tuning::kDamagedExtentRetryDelay);
  }
  excluded_.erase(victim.extent);
  local_.filled().notify();
}

Task<MoveBatch> Cleaner::read_live_records(ExtentId extent) {
  MoveBatch batch;
  const ByteView bytes = batch.keep(co_await local_.read(extent));
  std::vector<MovedRecord> live = co_await live_by_headers(loop_, index_, extent, bytes);
  if (bytes_of(live) < index_.live_bytes(extent)) {
    live = live_by_tables(index_, extent, bytes);
  }
  YieldBudget yield_budget(loop_);
  for (const MovedRecord& record : live) {
    co_await yield_budget.step();
    if (is_authentic(index_, record)) {
      batch.records.push_back(record);
    } else {
      co_await reread(record, batch);
    }
  }
  co_return batch;
}

// Reads the record again, since the extent may have been reused during the first read. If it is
// still bad it stays where it is: the device may return the right bytes later, and a copy of the
// wrong ones never would.
Task<> Cleaner::reread(MovedRecord record, MoveBatch& batch) {
  const Result<Bytes> again = co_await local_.read(record.from.location);
  VmState* vm = if_unchanged(index_, record);
  if (!vm) co_return;
  const Version version = record.from.version;
  if (const auto cached = dram_.find(version)) {
    rare_path<"mover: a damaged record is rebuilt from DRAM">();
    record.bytes =
        batch.keep(vm->cipher.seal(record.ref.page, version, loop_.random(), {Bytes(*cached)}));
  } else {
    record.bytes = batch.keep(again.value_or(""));
  }
  if (is_authentic(index_, record)) co_return batch.records.push_back(record);

  ++stats_.corrupt_records;
  if (vm->table.is_in_guest(record.ref.page)) {
    index_writer_.clear(*vm, {record.ref.page, 1});  // The guest's memory has the page.
  } else {
    rare_path<"mover: a damaged record stays behind">();
    batch.damaged.push_back({record.ref, record.from});
  }
}

// If the records that are still in place account for all of the extent's live bytes, no other
// record is live there, whatever has happened to the extent since it was read.
Task<bool> Cleaner::reuse_around(ExtentId extent, std::vector<MovedRecord> damaged) {
  std::vector<PageLocation> locations = index_.fallbacks_in(extent);
  for (const MovedRecord& record : damaged) {
    if (if_unchanged(index_, record)) locations.push_back(record.from.location);
  }
  uint32_t bytes = 0;
  for (const PageLocation location : locations) bytes += location.length();
  if (bytes != index_.live_bytes(extent) || !local_.is_closed(extent)) co_return false;
  co_return co_await local_.reuse_around(extent, std::move(locations));
}

Task<> Cleaner::demote_cold(const std::vector<MovedRecord>& records, float min_warmth_to_stay) {
  const Time now = loop_.now();
  const bool demote_all = min_warmth_to_stay == INFINITY;
  std::vector<MovedRecord> cold;
  uint64_t returning_bytes = 0;
  YieldBudget yield_budget(loop_);
  for (const MovedRecord& record : records) {
    co_await yield_budget.step();
    VmState* vm = if_unchanged(index_, record);
    if (!vm || vm->table.is_in_guest(record.ref.page)) continue;
    if (vm->warmth(record.ref.page, now) >= min_warmth_to_stay) continue;
    // A promoted page has a minimum stay, which only the need for room cuts short.
    const bool returning = promoter_.promoted_recently(record.from.version);
    if (returning && !demote_all) continue;
    cold.push_back(record);
    if (returning) returning_bytes += record.bytes.size();
  }
  if (!demote_all && bytes_of(cold) < local_.extent_bytes() / tuning::kMinDemotionDivisor)
    co_return;

  uint64_t written = 0;
  if (co_await uploader_.upload(cold, now, false, written)) {
    stats_.pingpong_bytes += 2 * returning_bytes;
    if (written > 0) local_.no_progress_timer().note_progress();
  } else {
    local_.no_progress_timer().note_failure();
  }
  stats_.demoted_bytes += 2 * written;
}

// Once only the reserve is left, this does not yield. Otherwise concurrent cleanings could each
// take a part of it, and none of them finish.
Task<> Cleaner::rewrite_rest(const std::vector<MovedRecord>& records) {
  bool has_room = local_.can_clean();
  YieldBudget yield_budget(loop_);
  for (const MovedRecord& record : records) {
    if (!local_.is_down_to_reserve()) {
      co_await yield_budget.step();
      has_room = local_.can_clean();
    }
    VmState* vm = if_unchanged(index_, record);
    if (!vm) continue;
    if (vm->table.is_in_guest(record.ref.page)) {
      index_writer_.clear(*vm, {record.ref.page, 1});
    } else if (has_room && local_.append(LocalLog::Stream::survivors, *vm, record.ref.page,
                                         record.from.version, record.bytes)) {
      stats_.cleaned_bytes += record.bytes.size();
    }
  }
}

}  // namespace tierswap
