#include "host/mover/cleaner.h"

#include "base/rare_path.h"
#include "format/plain.h"
#include "io/yield_budget.h"

namespace tierswap {
namespace {

constexpr uint32_t kMostBytesAtOnce = 8 * kMiB;
constexpr Duration kRetryPause = 10ms;
constexpr Duration kUnreadablePause = 2s;
constexpr Duration kIdlePause = 250ms;

Task<std::vector<MovedRecord>> live_by_headers(Tiers tiers, ExtentId extent, ByteView bytes) {
  std::vector<MovedRecord> live;
  YieldBudget yield_budget(tiers.loop);
  for (size_t offset = 0; offset + sizeof(RecordHeader) <= bytes.size();) {
    const auto header = load<RecordHeader>(bytes.substr(offset));
    if (header.packed_bytes == 0 || header.packed_bytes > kPageSize) {
      offset = round_up(offset + 1, kSectorSize);  // The padding after a commit.
      continue;
    }
    const uint32_t length = record_bytes(header.packed_bytes);
    const PageEntry entry{header.version, PageLocation::local(extent, offset, length)};
    co_await yield_budget.step();
    const VmState* vm = tiers.index.find(header.vm);
    if (vm && header.page < vm->table.pages() && vm->table.get(header.page) == entry) {
      live.push_back({{header.vm, header.page}, entry, bytes.substr(offset, length)});
    }
    offset += length;
  }
  co_return live;
}

// Slow, and needed only when a header is damaged.
std::vector<MovedRecord> live_by_tables(Index& index, ExtentId extent, ByteView bytes) {
  rare_path<"mover: an extent's headers are damaged">();
  std::vector<MovedRecord> live;
  for (const auto& [id, vm] : index.vms()) {
    vm.table.for_each([&](PageNo page, PageEntry entry) {
      const PageLocation place = entry.place;
      if (!place.is_local() || place.extent() != extent) return;
      live.push_back({{id, page}, entry, bytes.substr(place.offset(), place.length())});
    });
  }
  return live;
}

uint64_t bytes_of(const std::vector<MovedRecord>& cargo) {
  uint64_t bytes = 0;
  for (const MovedRecord& item : cargo) bytes += item.record.size();
  return bytes;
}

}  // namespace

Cleaner::Cleaner(Tiers tiers, Promoter& promoter)
    : tiers_(tiers), promoter_(promoter), chooser_(tiers) {
  scope_.spawn(keep_room());
}

Task<> Cleaner::keep_room() {
  for (LocalLog& local = tiers_.local;;) {
    Time next_look = kNever;
    if (under_way_ < std::min(local.shortfall(), kMostBytesAtOnce / local.extent_bytes())) {
      if (!tiers_.pool.room.takes_uploads() || !local.has_full_extents()) {
        local.no_progress_timer().note_setback();
      }
      if (const auto victim = co_await chooser_.choose(taken_)) {
        scope_.spawn(clean(*victim));
        continue;
      }
      next_look = tiers_.loop.now() + (local.writers_wait() ? kRetryPause : kIdlePause);
    }
    co_await local.filled().wait(next_look);
  }
}

Task<> Cleaner::clean(Victim victim) {
  ++under_way_;
  taken_.insert(victim.extent);
  std::vector<MovedRecord> damaged;
  {
    const MoveBatch haul = co_await read_sound_records(victim.extent);
    co_await demote_cold(haul.cargo, victim.coldest_to_stay);
    co_await rewrite_rest(haul.cargo);
    damaged = haul.damaged;
  }
  co_await tiers_.index_writer.durable();

  // An empty extent is free one commit later. Any other is left alone for a moment.
  bool is_stuck = false;
  if (tiers_.index.live_bytes(victim.extent) == 0) {
    co_await tiers_.index_writer.durable();
  } else if (!co_await reuse_around(victim.extent, damaged)) {
    is_stuck = !damaged.empty();
    co_await tiers_.loop.sleep(kRetryPause);
  }
  --under_way_;
  if (is_stuck) {
    tiers_.local.no_progress_timer().note_setback();
    tiers_.local.filled().notify();
    co_await tiers_.loop.sleep(kUnreadablePause);
  }
  taken_.erase(victim.extent);
  tiers_.local.filled().notify();
}

Task<MoveBatch> Cleaner::read_sound_records(ExtentId extent) {
  MoveBatch haul;
  const ByteView bytes = haul.keep(co_await tiers_.local.read(extent));
  std::vector<MovedRecord> live = co_await live_by_headers(tiers_, extent, bytes);
  if (bytes_of(live) < tiers_.index.live_bytes(extent)) {
    live = live_by_tables(tiers_.index, extent, bytes);
  }
  YieldBudget yield_budget(tiers_.loop);
  for (const MovedRecord& item : live) {
    co_await yield_budget.step();
    if (is_sound(tiers_.index, item)) {
      haul.cargo.push_back(item);
    } else {
      co_await rescue(item, haul);
    }
  }
  co_return haul;
}

// Reads the record again, since the extent may have been reused during the first read. If it is
// still bad it stays where it is: the device may return the right bytes later, and a copy of the
// wrong ones never would.
Task<> Cleaner::rescue(MovedRecord cargo, MoveBatch& haul) {
  const Result<Bytes> again = co_await tiers_.local.read(cargo.from.place);
  VmState* vm = if_unchanged(tiers_.index, cargo);
  if (!vm) co_return;
  const Version version = cargo.from.version;
  if (const auto cached = tiers_.dram.find(version)) {
    rare_path<"mover: a bad record is sealed anew from DRAM">();
    cargo.record =
        haul.keep(vm->cipher.seal(cargo.ref.page, version, tiers_.loop.random(), {Bytes(*cached)}));
  } else {
    cargo.record = haul.keep(again.value_or(""));
  }
  if (is_sound(tiers_.index, cargo)) co_return haul.cargo.push_back(cargo);

  ++tiers_.stats.corrupt_reads;
  if (vm->table.is_in_guest(cargo.ref.page)) {
    tiers_.index_writer.clear(*vm, {cargo.ref.page, 1});  // The guest's memory has the page.
  } else {
    rare_path<"mover: a damaged record stays behind">();
    haul.damaged.push_back({cargo.ref, cargo.from});
  }
}

// If the records that are still in place account for all of the extent's live bytes, no other
// record is live there, whatever has happened to the extent since it was read.
Task<bool> Cleaner::reuse_around(ExtentId extent, std::vector<MovedRecord> damaged) {
  std::vector<PageLocation> places;
  uint32_t bytes = 0;
  for (const MovedRecord& item : damaged) {
    if (!if_unchanged(tiers_.index, item)) continue;
    places.push_back(item.from.place);
    bytes += item.from.place.length();
  }
  if (bytes != tiers_.index.live_bytes(extent) || !tiers_.local.is_closed(extent)) co_return false;
  co_return co_await tiers_.local.reuse_around(extent, std::move(places));
}

Task<> Cleaner::demote_cold(const std::vector<MovedRecord>& cargo, float coldest_to_stay) {
  const Time now = tiers_.loop.now();
  const bool all_leave = coldest_to_stay == INFINITY;
  std::vector<MovedRecord> cold;
  uint64_t returning_bytes = 0;
  YieldBudget yield_budget(tiers_.loop);
  for (const MovedRecord& item : cargo) {
    co_await yield_budget.step();
    VmState* vm = if_unchanged(tiers_.index, item);
    if (!vm || vm->table.is_in_guest(item.ref.page)) continue;
    if (vm->warmth(item.ref.page, now) >= coldest_to_stay) continue;
    // A promoted page has a minimum stay, which only the need for room cuts short.
    const bool returning = promoter_.promoted_lately(item.from.version);
    if (returning && !all_leave) continue;
    cold.push_back(item);
    if (returning) returning_bytes += item.record.size();
  }
  // A crumb of a segment costs the pool more than it saves here.
  if (!all_leave && bytes_of(cold) < tiers_.local.extent_bytes() / 16) co_return;

  uint64_t written = 0;
  if (co_await ship(tiers_, cold, now, false, written)) {
    tiers_.stats.pingpong_bytes += 2 * returning_bytes;
    if (written > 0) tiers_.local.no_progress_timer().note_progress();
  } else {
    tiers_.local.no_progress_timer().note_setback();
  }
  tiers_.stats.demoted_bytes += 2 * written;
}

// The last free extents are filled in one go, so that cleanings cannot each take a part and none
// finish.
Task<> Cleaner::rewrite_rest(const std::vector<MovedRecord>& cargo) {
  LocalLog& local = tiers_.local;
  bool has_room = local.can_clean();
  YieldBudget yield_budget(tiers_.loop);
  for (const MovedRecord& item : cargo) {
    if (!local.is_down_to_reserve()) {
      co_await yield_budget.step();
      has_room = local.can_clean();
    }
    VmState* vm = if_unchanged(tiers_.index, item);
    if (!vm) continue;
    if (vm->table.is_in_guest(item.ref.page)) {
      tiers_.index_writer.clear(*vm, {item.ref.page, 1});
    } else if (has_room && local.append(LocalLog::Stream::survivors, *vm, item.ref.page,
                                        item.from.version, item.record)) {
      tiers_.stats.cleaned_bytes += item.record.size();
    }
  }
}

}  // namespace tierswap
