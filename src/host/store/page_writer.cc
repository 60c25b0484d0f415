#include "host/store/page_writer.h"

#include "base/rare_path.h"

namespace tierswap {
namespace {

// A client takes a refusal to mean that its page is as safe as before, so the refusal waits until a
// recovery would find the page again. A memory guest still has the page itself, and background work
// has no client, so those do not wait.
Task<Result<>> refuse(const VmState& vm, Withholding& withheld, bool in_background,
                      Result<> refusal) {
  if (!in_background && !vm.spec.is_memory()) co_await withheld.undo();
  co_return refusal;
}

bool exceeds_quota(const VmState& vm, PageNo page) {
  return !vm.table.get(page).location.is_stored() && !vm.table.is_busy(page) && vm.at_quota();
}

}  // namespace

// Returns when no page in the range is busy, the catalog lists none of them, and the next commit
// has room for more changes.
Task<Result<>> PageWriter::await_changeable(VmState& vm, PageRange pages, Withholding& withheld,
                                            Deadline timeout) {
  for (;;) {
    bool busy = index_writer_.next_commit_is_full();
    bool listed = false;
    vm.table.for_each(pages, [&](PageNo page, PageEntry entry) {
      busy |= vm.table.is_busy(page);
      listed |= entry.location.in_pool() && withheld.add(page);
    });
    if (listed) {
      if (co_await catalog_.publish(timeout)) continue;
      rare_path<"host: a change to a pool page is refused">();
      co_return fail(Code::no_space, "the page is in the pool, which cannot be reached");
    }
    if (!busy) co_return {};
    rare_path<"host: a change waits for an earlier one">();
    co_await index_writer_.durable();
  }
}

Task<Result<>> PageWriter::store(VmState& vm, PageNo page, Version version, Bytes record,
                                 Time deadline, StillWanted wanted) {
  const Deadline timeout{loop_.now(), deadline};
  if (wanted && on_background_change) on_background_change(vm.id(), page);
  Withholding withheld = catalog_.withhold(vm);
  for (bool has_queued = false;; has_queued = true) {
    const auto cleared = co_await await_changeable(vm, {page, 1}, withheld, timeout);
    if (!cleared) co_return co_await refuse(vm, withheld, bool(wanted), cleared);
    if (wanted && !wanted()) co_return fail(Code::cancelled);
    if (exceeds_quota(vm, page)) co_return fail(Code::over_quota, "the VM is at its swap quota");
    // A new write must queue behind waiting ones, or it could starve them.
    const bool may_append = has_queued || !local_.has_waiting_writers();
    if (may_append && local_.append(LocalLog::Stream::fresh, vm, page, version, record)) break;
    if (!co_await local_.wait_for_room(vm.id(), timeout)) {
      co_return co_await refuse(vm, withheld, bool(wanted),
                                fail(Code::no_space, "every reachable tier is full"));
    }
  }
  Bytes().swap(record);  // The journal has its own copy.
  co_await index_writer_.durable();
  co_await loop_.yield();  // One commit completes many writes. Let faults run in between.
  co_return {};
}

Task<Result<>> PageWriter::submit_free(VmState& vm, PageRange pages, Time deadline,
                                       StillWanted wanted) {
  if (wanted && on_background_change) on_background_change(vm.id(), pages.first);
  Withholding withheld = catalog_.withhold(vm);
  const auto cleared = co_await await_changeable(vm, pages, withheld, {loop_.now(), deadline});
  if (!cleared) co_return co_await refuse(vm, withheld, bool(wanted), cleared);
  if (wanted && !wanted()) co_return fail(Code::cancelled);

  index_writer_.clear(vm, pages);
  co_return {};
}

}  // namespace tierswap
