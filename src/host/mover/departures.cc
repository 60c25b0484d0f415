#include "host/mover/departures.h"

#include "base/rare_path.h"
#include "host/index/changes.h"
#include "host/mover/move_batch.h"
#include "host/mover/tuning.h"

namespace tierswap {

Departures::Departures(Loop& loop, Index& index, IndexWriter& index_writer, Ledger& ledger)
    : loop_(loop), index_(index), index_writer_(index_writer), ledger_(ledger) {
  std::vector<PageRef> pages;
  for (const auto& [id, vm] : index_.vms()) {
    for (const auto& [page, departure] : vm.departing) pages.push_back({id, page});
  }
  if (!pages.empty()) rare_path<"mover: a restart finds departing pages">();
  scope_.spawn(cancel(std::move(pages)));
}

Task<bool> Departures::complete(std::vector<CopiedRecord> copies) {
  // A page in doubt may yet return to its fallback, which waits for no catalog. And a recovery
  // would take the new copy of a page for the one that it has just dropped.
  std::erase_if(copies, [this](const CopiedRecord& it) {
    const PageRef ref = it.record.ref;
    return !if_movable(index_, it.record) || find(ref) || index_.fallbacks().contains(ref) ||
           index_.drops().last_of(ref.vm, {ref.page, 1}) > 0;
  });
  pb::HostChange begun;
  for (const CopiedRecord& it : copies) add_page(*begun.mutable_departures_begun(), it.record.ref);
  if (!copies.empty()) index_writer_.append(begun);
  co_await index_writer_.durable();

  // A change that began before that commit was applied has not seen the departure, but it has made
  // its page busy or different. Any later one cancels the departure.
  const bool may_list = !is_blocked();
  pb::HostChange unlisted;
  std::erase_if(copies, [&](const CopiedRecord& it) {
    const Departure* departure = find(it.record.ref);
    if (may_list && departure && !departure->is_cancelled && if_movable(index_, it.record))
      return false;
    add_page(*unlisted.mutable_departures_ended(), it.record.ref);
    return true;
  });
  // No catalog has ever listed those copies, so their departures end without the pool.
  if (!unlisted.departures_ended().empty()) index_writer_.append(unlisted);
  if (copies.empty()) co_return may_list || unlisted.departures_ended().empty();
  for (const auto& [record, location] : copies)
    index_.segments().mark_current(find(record.ref)->listed.emplace(record.from.version, location));
  const bool is_stored = co_await ledger_.publish(loop_.now() + tuning::kDepartureTimeout);

  // The cleaner may have moved a record meanwhile, which leaves its version as it was.
  pb::HostChange ended;
  std::vector<PageRef> staying;
  for (const auto& [record, location] : copies) {
    Departure* departure = find(record.ref);
    VmState* vm = index_.find(record.ref.vm);
    if (is_stored && departure && departure->listed && !vm->table.is_busy(record.ref.page)) {
      departure->listed.reset();  // The slot is the page's own from here on, and stays listed.
      index_writer_.set_entry(*vm, record.ref.page, {record.from.version, location});
      add_page(*ended.mutable_departures_ended(), record.ref);
    } else {
      staying.push_back(record.ref);
    }
  }
  scope_.spawn(cancel(std::move(staying)));
  if (ended.departures_ended().empty()) co_return is_stored;
  index_writer_.append(ended);
  co_await index_writer_.durable();
  co_return true;
}

Departure* Departures::find(PageRef ref) {
  VmState* vm = index_.find(ref.vm);
  return vm ? vm->departure_of(ref.page) : nullptr;
}

// The journal forgets a departure only once no recovery would find its copy.
Task<> Departures::cancel(std::vector<PageRef> pages) {
  if (pages.empty()) co_return;
  pb::HostChange ended;
  for (const PageRef ref : pages) {
    if (Departure* departure = find(ref)) index_.cancel(*departure);
    add_page(*ended.mutable_departures_ended(), ref);
  }
  co_await ledger_.publish(kNever);
  index_writer_.append(ended);
}

}  // namespace tierswap
