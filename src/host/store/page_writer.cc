#include "host/store/page_writer.h"

#include "base/rare_path.h"
#include "host/store/tuning.h"

namespace tierswap {
namespace {

// A client takes a refusal to mean that its page is as safe as before, so the refusal waits until a
// recovery would find the page again. A memory guest still has the page itself, and background work
// has no client, so those do not wait.
Task<std::unexpected<Error>> refuse(const VmState& vm, Withholding& withheld, bool in_background,
                                    std::unexpected<Error> refusal) {
  if (!in_background && !vm.spec.is_memory()) co_await withheld.undo();
  co_return refusal;
}

bool exceeds_quota(const VmState& vm, PageNo page) {
  return !vm.table.get(page).location.is_stored() && !vm.table.is_busy(page) && vm.at_quota();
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

// Returns when no page in the ranges is busy, none needs a catalog, and the next commit has room
// for more changes.
Task<Result<>> PageWriter::await_changeable(VmState& vm, std::span<const PageRange> ranges,
                                            Withholding& withheld, Deadline timeout,
                                            bool needs_recording, CatalogNeed need) {
  for (;;) {
    if (needs_recording && !co_await unrecorded_.await_reach(timeout)) {
      rare_path<"host: a change is refused because nobody could record it">();
      co_return fail(Code::no_space, "neither etcd nor a majority of the pool can be reached");
    }
    bool busy = index_writer_.next_commit_is_full();
    bool listed = false;
    const bool needs_catalog = !vm.guest_checks_versions;
    for (const PageRange pages : ranges) {
      vm.table.for_each(pages, [&](PageNo page, PageEntry entry) {
        busy |= vm.table.is_busy(page);
        listed |= needs_catalog && entry.location.in_pool() && withheld.add(page, need);
        if (Departure* departure = vm.departure_of(page))
          listed |= catalog_.unlist(*departure, need) && needs_catalog;
      });
    }
    if (listed) {
      if (co_await catalog_.publish(timeout, need)) continue;
      co_return pool_is_away();
    }
    if (!busy) co_return {};
    rare_path<"host: a change waits for an earlier one">();
    co_await index_writer_.durable();
  }
}

Task<Result<size_t>> PageWriter::store(VmState& vm, std::span<const SealedPage> pages,
                                       Time deadline, StillWanted wanted) {
  const Deadline timeout{loop_.now(), deadline};
  if (wanted && on_background_change)
    on_background_change(vm.id(), pages[0].page, BackgroundChange::promotion);
  std::vector<PageRange> ranges;
  for (const SealedPage& one : pages) ranges.push_back({one.page, 1});
  Withholding withheld = catalog_.withhold(index_, vm.id());
  const bool needs_recording = !wanted && vm.is_swap_disk();
  // That refusal needs no other node.
  if (needs_recording && exceeds_quota(vm, pages[0].page)) co_return over_quota();
  size_t stored = 0;
  for (bool has_queued = false;; has_queued = true) {
    const auto cleared = co_await await_changeable(vm, ranges, withheld, timeout, needs_recording);
    if (!cleared) co_return co_await refuse(vm, withheld, bool(wanted), fail(cleared));
    if (wanted && !wanted()) co_return fail(Code::cancelled);
    if (exceeds_quota(vm, pages[0].page)) co_return over_quota();
    // A new write must queue behind waiting ones, or it could starve them.
    if (has_queued || !local_.has_waiting_writers()) stored = append(vm, pages);
    if (stored > 0) break;
    if (!co_await local_.wait_for_room(vm.id(), timeout)) {
      co_return co_await refuse(vm, withheld, bool(wanted),
                                fail(Code::no_space, "every reachable tier is full"));
    }
  }
  if (needs_recording) {
    for (const PageRange page : std::span(ranges).first(stored)) unrecorded_.add(vm.id(), page);
    co_await unrecorded_.await_recorded(vm.id(), ranges[stored - 1]);
  } else {
    if (!wanted) index_writer_.count_swap_out(vm);
    co_await index_writer_.durable();
  }
  co_await loop_.yield();  // One commit completes many writes. Let faults run in between.
  co_return stored;
}

size_t PageWriter::append(VmState& vm, std::span<const SealedPage> pages) {
  size_t count = 0;
  for (const SealedPage& one : pages) {
    if (exceeds_quota(vm, one.page) || (count > 0 && index_writer_.next_commit_is_full()) ||
        !local_.append(LocalLog::Writer::guest, vm, one.page, one.version, one.record)) {
      break;
    }
    ++count;
  }
  return count;
}

Task<Result<>> PageWriter::submit_free(VmState& vm, PageRange pages, Time deadline,
                                       CatalogNeed need) {
  Withholding withheld = catalog_.withhold(index_, vm.id());
  const auto cleared = co_await await_changeable(vm, {&pages, 1}, withheld, {loop_.now(), deadline},
                                                 vm.is_swap_disk(), need);
  if (!cleared) co_return co_await refuse(vm, withheld, false, fail(cleared));

  index_writer_.clear(vm, pages);
  if (vm.is_swap_disk()) unrecorded_.add(vm.id(), pages);
  co_return {};
}

Task<Result<>> PageWriter::await_unlisted(VmId vm, Time deadline) {
  if (has_listed_pages(vm) &&
      !co_await catalog_.publish({loop_.now(), deadline}, CatalogNeed::pair))
    co_return pool_is_away();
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
                                                    record.from.version, record.bytes))
                                    written += record.bytes.size();
                                });
  co_return written;
}

// Calls `change` for each page that is still as it was found, once it needs no catalog. It passes
// over departing pages.
Task<> PageWriter::change_in_background(BackgroundChange kind, std::span<const MovedRecord> records,
                                        std::function<void(VmState&, const MovedRecord&)> change) {
  std::map<VmId, std::unique_ptr<Withholding>> withheld;
  std::vector<MovedRecord> due;
  for (const MovedRecord& record : records) {
    const VmState* vm = if_unchanged(index_, record);
    const bool in_pool = record.from.location.in_pool();
    if (!vm || (in_pool && !can_change_pool_pages(*vm))) continue;
    due.push_back(record);
    if (in_pool && on_background_change) on_background_change(vm->id(), record.ref.page, kind);
    if (!in_pool || vm->guest_checks_versions) continue;
    auto& slots = withheld[vm->id()];
    if (!slots) slots.reset(new Withholding(catalog_.withhold(index_, vm->id())));
    slots->add(record.ref.page);
  }
  const bool is_unlisted =
      withheld.empty() || co_await catalog_.publish(loop_.now() + tuning::kBackgroundChangeTimeout);
  for (const MovedRecord& record : due) {
    while (index_writer_.next_commit_is_full()) co_await index_writer_.durable();
    VmState* vm = if_unchanged(index_, record);
    if (!vm || vm->departing.contains(record.ref.page)) continue;
    if (is_unlisted || record.from.location.is_local() || !withheld.contains(vm->id()))
      change(*vm, record);
  }
  withheld.clear();
  if (!due.empty()) co_await index_writer_.durable();
}

}  // namespace tierswap
