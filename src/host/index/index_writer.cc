#include "host/index/index_writer.h"

#include "host/index/changes.h"
#include "host/index/tuning.h"

namespace tierswap {
namespace {

// A removal, or a VM's becoming memory, counts only if somebody has asked for it. Callers know
// that.
bool changes_vms(const pb::HostChange& change) {
  return !change.vms_added().empty() || !change.quotas_changed().empty();
}

// A reboot may undo such a change, unless another node has recorded its commit.
bool only_places_pages(const pb::HostChange& change) {
  return change.has_cleared() || !change.segments_added().empty() ||
         !change.segments_retired().empty() || !change.departures_begun().empty() ||
         !change.departures_ended().empty() || change.ByteSizeLong() == 0;
}

// Any disk that has the beginning of a removal finishes it by itself.
bool is_changed_by_a_free(const VmState& vm) { return vm.is_swap_disk() && !vm.is_being_removed; }

// A disk that comes back has its own local records, and finds those in the pool by their versions.
bool is_harmless_move(PageEntry from, PageEntry to) {
  return from.location.is_stored() && from.version == to.version &&
         (to.location.in_pool() || (to.location.is_local() && from.location.is_local()));
}

}  // namespace

void IndexWriter::set_entry(VmState& vm, PageNo page, PageEntry entry) {
  if (entry.location.is_stored() ? !is_harmless_move(vm.table.get(page), entry)
                                 : is_changed_by_a_free(vm)) {
    note_change();
  }
  // Undoing a move would give up the new record, though the former may go bad meanwhile.
  if (entry.location.is_local() && entry.version == vm.table.get(page).version)
    journal_.seal_at_once();
  begin_change(vm, page, entry);
  add_placed(batches_[vm.id()], vm.id(), page, entry);
  count_update();
}

void IndexWriter::contest(VmState& vm, PageNo page, PageEntry entry) {
  add_entry(*batches_[vm.id()].mutable_contenders_added(), vm.id(), page, vm.table.get(page));
  set_entry(vm, page, entry);
}

// This is no change to a page: the guest had saved that version before this disk was copied.
void IndexWriter::settle(VmState& vm, Contender& contender, bool wins) {
  ensure(!std::exchange(contender.is_settled, true), "a contender is settled once");
  pb::HostChange& batch = batches_[vm.id()];
  if (wins) {
    begin_change(vm, contender.page, contender.entry, /*may_drop=*/false);
    add_placed(batch, vm.id(), contender.page, contender.entry);
  }
  add_entry(*batch.mutable_contenders_removed(), vm.id(), contender.page, contender.entry);
  count_update();
}

void IndexWriter::count_update() {
  if (++batched_updates_ == tuning::kMaxBatchedPageUpdates) append_batches();
  journal_.append_later([this] { append_batches(); });
}

void IndexWriter::set_guest(VmState& vm, VmState::Guest guest) {
  guests_[vm.id()] = vm.pending_guest = guest;
  journal_.append_later([this] { append_batches(); });
}

// A disk that comes back may have counted swap-outs that the guest never heard of. So each
// incarnation counts in a higher range, or those could pass for the ones that it lacks.
void IndexWriter::count_swap_out(VmState& vm) {
  // No other node records this commit before the guest gives up its page, and the rollback marker
  // can be lost. So only a seal keeps later damage from passing for a tear.
  journal_.seal_at_once();
  set_guest(vm, {vm.pending_guest.id, std::max(vm.pending_guest.swap_outs, swap_out_base()) + 1});
}

void IndexWriter::append(const pb::HostChange& change) {
  if (changes_vms(change)) note_change();
  if (!only_places_pages(change)) journal_.seal_at_once();
  append_batches();
  journal_.append(change.SerializeAsString());
}

// A start only copies what another disk had. Dropping a memory guest's record does not count
// either: the guest's own notes say which of its pages are stored, so it never asks for that one.
void IndexWriter::note_change() {
  const pb::HostChange::StartState& start = index_.start_state();
  if (!start.recovering() && !start.is_overtaken()) journal_.set_unchanged_since({});
}

void IndexWriter::append_batches() {
  if (silence_ && !batches_.empty()) {
    pb::HostChange change;
    *change.mutable_silence() = *silence_;
    change.mutable_silence()->set_before(counter().commits);
    journal_.append(change.SerializeAsString());
  }
  for (const auto& [vm, change] : batches_) journal_.append(change.SerializeAsString());
  batches_.clear();
  batched_updates_ = 0;
  if (auto drops = index_.drops().take_change()) {
    pb::HostChange change;
    *change.mutable_drops() = std::move(*drops);
    journal_.append(change.SerializeAsString());
  }
  if (guests_.empty()) return;
  pb::HostChange change;
  for (const auto& [vm, guest] : std::exchange(guests_, {})) add_guest(change, vm, guest);
  journal_.append(change.SerializeAsString());
}

// A page without an entry is not marked busy, since that would take memory. A write to it that is
// appended meanwhile is also applied later, so this change does not undo it.
void IndexWriter::clear(VmState& vm, PageRange pages) {
  if (pages.count == 1 && vm.table.has_entry(pages.first)) {
    return set_entry(vm, pages.first, {});  // This joins the batch.
  }
  bool all_zero = true;
  for (PageNo page = pages.first; page < pages.end(); ++page) {
    all_zero &= vm.table.get(page).location.is_zero();
    if (vm.table.has_entry(page)) begin_change(vm, page, {});
  }
  if (all_zero) return;
  if (is_changed_by_a_free(vm)) note_change();
  pb::HostChange change;
  change.mutable_cleared()->set_vm(vm.spec.id());
  change.mutable_cleared()->set_first(pages.first);
  change.mutable_cleared()->set_count(pages.count);
  append(change);
}

void IndexWriter::begin_change(VmState& vm, PageNo page, PageEntry to, bool may_drop) {
  ensure(!vm.table.is_busy(page), "a page has one change under way at most");
  vm.table.set_busy(page, true);
  const auto [version, from] = vm.table.get(page);
  if (to.location.is_stored() && !from.is_stored()) ++vm.incoming_pages;
  if (!from.is_stored() || is_harmless_move({version, from}, to)) return;
  Departure* departure = vm.departure_of(page);
  if (may_drop && would_drop(vm, page, from)) {
    index_.drops().add({vm.id(), page}, version);
    if (departure) departure->is_dropped = true;
  }
  if (departure) index_.cancel(*departure);
}

}  // namespace tierswap
