#include "host/store/unrecorded_changes.h"

#include <algorithm>
#include <ranges>

#include "base/rare_path.h"

namespace tierswap {
namespace {

constexpr size_t kLastSlot = std::tuple_size_v<RollbackMarker::UnrecordedSlots> - 1;
constexpr RollbackMarker::Unrecorded kEveryPage{.pages = {0, UINT32_MAX}};
constexpr PageRef kSeveralPages{kEveryPage.vm, 0};

}  // namespace

bool UnrecordedChanges::Change::touches(VmId other_vm, PageRange other) const {
  return (vm == other_vm || vm == kEveryPage.vm) && pages.first < other.end() &&
         other.first < pages.end();
}

UnrecordedChanges::UnrecordedChanges(Machine machine, Index& index, IndexWriter& index_writer,
                                     Ledger& ledger)
    : loop_(machine.loop),
      drops_(index.drops()),
      index_writer_(index_writer),
      ledger_(ledger),
      slots_(machine.rollback_marker.unrecorded()) {
  for (size_t slot = 0; slot <= kLastSlot; ++slot) {
    if (slots_[slot].pages.count > 0) {
      rare_path<"host: a change is still unrecorded after a restart">();
      scope_.spawn(follow({slots_[slot], slot, loop_.now()}));
    } else if (slot != kLastSlot) {
      free_slots_.push_back(slot);
    }
  }
}

void UnrecordedChanges::add(VmId vm, PageRange pages) {
  Change change{{vm, pages}, kLastSlot, loop_.now()};
  if (free_slots_.empty()) {
    slots_[kLastSlot] = kEveryPage;
  } else {
    change.slot = free_slots_.back();
    free_slots_.pop_back();
    slots_[change.slot] = {vm, pages};
  }
  scope_.spawn(follow(change));
}

// It goes on if the change's own task is destroyed. A change without a drop needs fewer nodes, so
// it may overtake one with a drop.
Task<> UnrecordedChanges::follow(Change change) {
  if (change.slot == kLastSlot) ++last_slot_users_;
  std::unique_lock lock(mutex_);
  const auto followed = changes_.emplace(
      std::piecewise_construct,
      std::tuple(change.pages.count == 1 ? PageRef{change.vm, change.pages.first} : kSeveralPages),
      std::forward_as_tuple(loop_, change, ++added_));
  lock.unlock();
  co_await index_writer_.durable();
  co_await ledger_.record(kNever, change.vm == kEveryPage.vm
                                      ? drops_.committed()
                                      : drops_.last_of(change.vm, change.pages));
  followed->second.recorded.notify();
  lock.lock();
  changes_.erase(followed);
  lock.unlock();
  if (change.slot != kLastSlot) free_slots_.push_back(change.slot);
  if (change.slot != kLastSlot || --last_slot_users_ == 0) slots_[change.slot].pages.count = 0;
}

void UnrecordedChanges::for_each_touching(this auto& self, VmId vm, PageRange pages, auto visit) {
  const auto visit_from = [&](PageRef first, PageRef end) {
    for (auto at = self.changes_.lower_bound(first); at != self.changes_.end() && at->first < end;
         ++at) {
      if (at->second.change.touches(vm, pages)) visit(at->second);
    }
  };
  visit_from(kSeveralPages, {kSeveralPages.vm, 1});
  visit_from({vm, pages.first}, {vm, pages.end()});
}

// Once the last change counts, only the drops of earlier ones may not.
Task<> UnrecordedChanges::await_recorded(VmId vm, PageRange pages) {
  Followed* last = nullptr;
  for_each_touching(vm, pages, [&](Followed& it) {
    if (!last || it.number > last->number) last = &it;
  });
  if (!last) co_return;
  co_await last->recorded.wait();
  if (const uint64_t drop = drops_.last_of(vm, pages); drop > 0 && pages.count > 1)
    co_await ledger_.record(kNever, drop);
}

std::optional<Duration> UnrecordedChanges::longest_wait(VmId vm, PageRange pages) const {
  const std::scoped_lock lock(mutex_);
  Time first = kNever;
  for_each_touching(vm, pages,
                    [&](const Followed& it) { first = std::min(first, it.change.added_at); });
  return first == kNever ? std::nullopt : std::optional(loop_.now() - first);
}

}  // namespace tierswap
