#include "host/store/unrecorded_changes.h"

#include <algorithm>
#include <ranges>

#include "base/rare_path.h"

namespace tierswap {
namespace {

constexpr size_t kLastSlot = std::tuple_size_v<RollbackMarker::UnrecordedSlots> - 1;
constexpr RollbackMarker::Unrecorded kEveryPage{.pages = {0, UINT32_MAX}};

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
      slots_(machine.rollback_marker.unrecorded()),
      has_recorded_(machine.loop) {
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
  const uint64_t number = ++added_;
  {
    const std::scoped_lock lock(mutex_);
    changes_.emplace_hint(changes_.end(), number, change);
  }
  co_await index_writer_.durable();
  co_await ledger_.record(kNever, change.vm == kEveryPage.vm
                                      ? drops_.committed()
                                      : drops_.last_of(change.vm, change.pages));
  {
    const std::scoped_lock lock(mutex_);
    changes_.erase(number);
  }
  if (change.slot != kLastSlot) free_slots_.push_back(change.slot);
  if (change.slot != kLastSlot || --last_slot_users_ == 0) slots_[change.slot].pages.count = 0;
  has_recorded_.notify();
}

// Once the last change counts, only the drops of earlier ones may not.
Task<> UnrecordedChanges::await_recorded(VmId vm, PageRange pages) {
  const auto last = std::ranges::find_if(
      std::views::reverse(changes_), [&](const auto& it) { return it.second.touches(vm, pages); });
  if (last == changes_.rend()) co_return;
  for (const uint64_t number = last->first; changes_.contains(number);)
    co_await has_recorded_.wait();
  if (const uint64_t drop = drops_.last_of(vm, pages); drop > 0 && pages.count > 1)
    co_await ledger_.record(kNever, drop);
}

std::optional<Duration> UnrecordedChanges::longest_wait(VmId vm, PageRange pages) const {
  const std::scoped_lock lock(mutex_);
  for (const auto& [number, change] : changes_) {
    if (change.touches(vm, pages)) return loop_.now() - change.added_at;
  }
  return {};
}

}  // namespace tierswap
