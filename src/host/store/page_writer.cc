#include "host/store/page_writer.h"

#include "base/rare_path.h"

namespace tierswap {
namespace {

// Returns when no page in the range is busy, the catalog has none of them, and the next commit has
// room for more changes.
Task<Result<>> clear_the_way(Tiers tiers, VmState& vm, PageRange pages, Withholding& withheld,
                             Deadline hold) {
  for (;;) {
    bool busy = tiers.index_writer.is_backed_up();
    bool listed = false;
    vm.table.for_each(pages, [&](PageNo page, PageEntry entry) {
      busy |= vm.table.is_busy(page);
      listed |= entry.place.in_pool() && withheld.add(page);
    });
    if (listed) {
      if (co_await tiers.pool.catalog.publish(hold)) continue;
      rare_path<"host: a change to a pool page is refused">();
      co_return fail(Code::no_space, "the page is in the pool, which cannot be reached");
    }
    if (!busy) co_return {};
    rare_path<"host: a change waits for an earlier one">();
    co_await tiers.index_writer.durable();
  }
}

// A client takes a refusal to mean that its page is as safe as before. A memory guest still has the
// page itself, and background work has no client, so neither waits for that.
Task<Result<>> refuse(const VmState& vm, Withholding& withheld, bool in_background,
                      Result<> refusal) {
  if (!in_background && !vm.spec.is_memory()) co_await withheld.undo();
  co_return refusal;
}

bool exceeds_quota(const VmState& vm, PageNo page) {
  return !vm.table.get(page).place.is_stored() && !vm.table.is_busy(page) && vm.at_quota();
}

}  // namespace

Task<Result<>> store_page(Tiers tiers, VmState& vm, PageNo page, Version version, Bytes record,
                          Time deadline, StillWanted wanted) {
  const Deadline hold{tiers.loop.now(), deadline};
  Withholding withheld = tiers.pool.catalog.withhold(vm);
  for (bool has_queued = false;; has_queued = true) {
    const auto cleared = co_await clear_the_way(tiers, vm, {page, 1}, withheld, hold);
    if (!cleared) co_return co_await refuse(vm, withheld, bool(wanted), cleared);
    if (wanted && !wanted()) co_return fail(Code::cancelled);
    if (exceeds_quota(vm, page)) co_return fail(Code::over_quota, "the VM is at its swap quota");
    // A newcomer that took room as it came free would starve those who wait for it.
    const bool its_turn = has_queued || !tiers.local.writers_wait();
    if (its_turn && tiers.local.append(LocalLog::Stream::fresh, vm, page, version, record)) break;
    if (!co_await tiers.local.wait_for_room(vm.id(), hold)) {
      co_return co_await refuse(vm, withheld, bool(wanted),
                                fail(Code::no_space, "every reachable tier is full"));
    }
  }
  Bytes().swap(record);  // The journal has its own copy.
  co_await tiers.index_writer.durable();
  co_await tiers.loop.yield();  // A commit answers many, and faults must get in between them.
  co_return {};
}

Task<Result<>> submit_clearing(Tiers tiers, VmState& vm, PageRange pages, Time deadline,
                               StillWanted wanted) {
  Withholding withheld = tiers.pool.catalog.withhold(vm);
  const auto cleared =
      co_await clear_the_way(tiers, vm, pages, withheld, {tiers.loop.now(), deadline});
  if (!cleared) co_return co_await refuse(vm, withheld, bool(wanted), cleared);
  if (wanted && !wanted()) co_return fail(Code::cancelled);

  tiers.index_writer.clear(vm, pages);
  co_return {};
}

}  // namespace tierswap
