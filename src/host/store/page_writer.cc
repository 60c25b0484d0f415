#include "host/store/page_writer.h"

#include "base/rare_path.h"
#include "host/ledger/tuning.h"
#include "host/store/tuning.h"

namespace tierswap {
namespace {

bool exceeds_quota(const VmState& vm, PageNo page) {
  return !vm.table.get(page).location.is_stored() && !vm.table.is_busy(page) && vm.at_quota();
}

// How many pages the VM may hold before it stores these.
uint64_t quota_beside(const VmState& vm, std::span<const SealedPage> pages) {
  const uint64_t quota = vm.spec.quota_bytes() / kPageSize;
  const uint64_t added = std::ranges::count_if(
      pages, [&](const SealedPage& one) { return !vm.table.get(one.page).location.is_stored(); });
  return added == 0 ? UINT64_MAX : quota - std::min(quota, added);
}

std::unexpected<Error> over_quota() {
  return fail(Code::over_quota, "the VM is at its swap quota");
}

std::unexpected<Error> pool_is_away() {
  rare_path<"host: a change to a pool page is refused">();
  return fail(Code::no_space, "the page is in the pool, which cannot be reached");
}

}  // namespace

VmState* if_unchanged(Index& index, const MovedRecord& record) {
  VmState* vm = index.find(record.ref.vm);
  const PageNo page = record.ref.page;
  if (!vm || page >= vm->table.pages()) return nullptr;  // A pool node may have named the page.
  return vm->table.get(page) == record.from && !vm->table.is_busy(page) ? vm : nullptr;
}

// Returns when no page in the ranges is busy, the ledger can take the change, and the next commit
// has room for more.
Task<Result<>> PageWriter::await_changeable(VmState& vm, std::span<const PageRange> ranges,
                                            Deadline timeout, bool needs_recording) {
  for (std::optional<Ledger::Need> reached;;) {
    bool busy = index_writer_.next_commit_is_full();
    Ledger::Need need;
    for (const PageRange pages : ranges) {
      vm.table.for_each(pages, [&](PageNo page, PageEntry entry) {
        busy |= vm.table.is_busy(page);
        if (!would_drop(vm, page, entry.location)) return;
        ++need.drops;
        need.leaves_pool |= entry.location.in_pool();
      });
    }
    if ((needs_recording || need.drops > 0) && std::exchange(reached, need) != need) {
      if (co_await ledger_.await_reach(timeout, need)) continue;
      if (need.drops > 0) co_return pool_is_away();
      rare_path<"host: a change is refused because nobody could record it">();
      co_return fail(Code::no_space,
                     "neither etcd nor a majority of the host's witnesses can be reached");
    }
    if (!busy) co_return {};
    rare_path<"host: a change waits for an earlier one">();
    reached.reset();
    co_await index_writer_.durable();
  }
}

Task<Result<size_t>> PageWriter::store(VmState& vm, std::span<const SealedPage> pages,
                                       Time deadline, StillWanted wanted) {
  const Deadline timeout{loop_.now(), deadline};
  if (wanted && on_background_change)
    on_background_change(vm.id(), pages[0].page, BackgroundChange::promotion);
  std::vector<PageRange> ranges;
  ranges.reserve(pages.size());
  for (const SealedPage& one : pages) ranges.push_back({one.page, 1});
  const bool needs_recording = !wanted && vm.is_swap_disk();
  // That refusal needs no other node.
  if (needs_recording && exceeds_quota(vm, pages[0].page)) co_return over_quota();
  size_t stored = 0;
  for (bool has_queued = false;;) {
    const auto cleared = co_await await_changeable(vm, ranges, timeout, needs_recording);
    if (!cleared) co_return fail(cleared);
    if (wanted && !wanted()) co_return fail(Code::cancelled);
    if (exceeds_quota(vm, pages[0].page)) co_return over_quota();
    if (const uint64_t drop =
            needs_recording ? ledger_.free_to_await(vm, quota_beside(vm, pages)) : 0) {
      if (!co_await ledger_.record(loop_.now() + tuning::kRecordRetryDelay, drop) &&
          !co_await ledger_.await_reach(timeout, {.drops = 1}))
        co_return pool_is_away();
      continue;
    }
    // A new write must queue behind waiting ones, or it could starve them.
    if (has_queued || !local_.has_waiting_writers()) stored = append(vm, pages);
    if (stored > 0) break;
    if (!co_await local_.wait_for_room(vm.id(), timeout)) {
      co_return fail(Code::no_space, "every reachable tier is full");
    }
    has_queued = true;
  }
  if (needs_recording) {
    for (const PageRange page : std::span(ranges).first(stored)) unrecorded_.add(vm.id(), page);
    co_await unrecorded_.await_recorded(vm.id(), ranges[stored - 1]);
    if (stored > 1) co_await await_drops(vm.id(), std::span(ranges).first(stored - 1));
  } else {
    if (!wanted) index_writer_.count_swap_out(vm);
    co_await index_writer_.durable();
    if (!wanted && !vm.guest_checks_versions)
      co_await await_drops(vm.id(), std::span(ranges).first(stored));
  }
  co_await loop_.yield();  // One commit completes many writes. Let faults run in between.
  co_return stored;
}

size_t PageWriter::append(VmState& vm, std::span<const SealedPage> pages) {
  const bool fits_quota =
      vm.used_pages() + vm.incoming_pages + pages.size() <= vm.spec.quota_bytes() / kPageSize;
  size_t count = 0;
  while (count < pages.size() && (count == 0 || !index_writer_.next_commit_is_full())) {
    const SealedPage& next = pages[count];
    if (const size_t joined = fits_quota ? local_.append_batch(vm, pages.subspan(count)) : 0) {
      count += joined;
    } else if (!exceeds_quota(vm, next.page) &&
               local_.append(LocalLog::Writer::guest, vm, next.page, next.version, next.record)) {
      ++count;
    } else {
      break;
    }
  }
  return count;
}

Task<Result<>> PageWriter::submit_free(VmState& vm, PageRange pages, Time deadline) {
  const auto cleared =
      co_await await_changeable(vm, {&pages, 1}, {loop_.now(), deadline}, vm.is_swap_disk());
  if (!cleared) co_return cleared;

  index_writer_.clear(vm, pages);
  if (vm.is_swap_disk()) unrecorded_.add(vm.id(), pages);
  co_return {};
}

Task<> PageWriter::await_drops(VmId vm, std::span<const PageRange> ranges) {
  uint64_t last = 0;
  for (const PageRange pages : ranges) last = std::max(last, index_.drops().last_of(vm, pages));
  if (last > 0) co_await ledger_.record(kNever, last);
}

Task<Result<>> PageWriter::await_unlisted(VmId vm, Time deadline) {
  if (has_listed_pages(vm) && !co_await ledger_.publish_on_two(deadline)) co_return pool_is_away();
  co_return {};
}

// If a page's eviction starts first, its copy may be needed, and stays.
Task<> PageWriter::drop_copies(std::vector<PageRef> pages) {
  std::vector<MovedRecord> copies;
  for (const PageRef ref : pages) {
    const VmState* vm = index_.find(ref.vm);
    if (vm && vm->table.is_in_guest(ref.page) && vm->table.get(ref.page).location.is_stored())
      copies.push_back({ref, vm->table.get(ref.page)});
  }
  co_await change_in_background(BackgroundChange::copy_dropped, copies,
                                [this](VmState& vm, const MovedRecord& copy) {
                                  if (vm.table.is_in_guest(copy.ref.page))
                                    index_writer_.clear(vm, {copy.ref.page, 1});
                                });
}

Task<uint64_t> PageWriter::take_back(std::span<const MovedRecord> records) {
  uint64_t written = 0;
  co_await change_in_background(BackgroundChange::taken_back, records,
                                [&](VmState& vm, const MovedRecord& record) {
                                  if (!local_.has_waiting_writers() &&
                                      local_.append(LocalLog::Writer::guest, vm, record.ref.page,
                                                    record.from.version, Bytes(record.bytes)))
                                    written += record.bytes.size();
                                });
  co_return written;
}

// Calls `change` for each page that is still as it was found. It passes over departing pages.
Task<> PageWriter::change_in_background(BackgroundChange kind, std::span<const MovedRecord> records,
                                        std::function<void(VmState&, const MovedRecord&)> change) {
  bool has_changed = false;
  for (const MovedRecord& record : records) {
    while (index_writer_.next_commit_is_full()) co_await index_writer_.durable();
    VmState* vm = if_unchanged(index_, record);
    const PageNo page = record.ref.page;
    if (!vm || vm->departing.contains(page)) continue;
    if (would_drop(*vm, page, record.from.location) &&
        !ledger_.seems_in_reach({.drops = 1, .leaves_pool = true}))
      continue;
    if (record.from.location.in_pool() && on_background_change)
      on_background_change(vm->id(), page, kind);
    change(*vm, record);
    has_changed = true;
  }
  if (has_changed) co_await index_writer_.durable();
}

}  // namespace tierswap
