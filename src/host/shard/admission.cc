#include "host/shard/admission.h"

#include <fmt/format.h>

#include <ranges>

#include "base/deferred.h"
#include "base/rare_path.h"
#include "base/size.h"
#include "format/manifest.h"
#include "format/serial.h"
#include "host/index/changes.h"
#include "host/index/tuning.h"
#include "host/ledger/tuning.h"
#include "host/shard/tuning.h"
#include "host/store/capacity.h"
#include "host/swap/vm_mode.h"

namespace tierswap {
namespace {

constexpr auto kNotInPool =
    "no majority of the pool nodes has recorded that, so a restored etcd could still bring it back";

Result<> fits(const VmState& vm, uint64_t quota_bytes, uint64_t pages_not_counted = 0) {
  const uint64_t used_bytes = (vm.used_pages() + vm.incoming_pages - pages_not_counted) * kPageSize;
  if (used_bytes <= quota_bytes) return {};
  return fail(Code::over_quota,
              fmt::format("VM {} has {} swapped out, which is more than {}; free some of it first",
                          vm.spec.name(), format_size(used_bytes), format_size(quota_bytes)));
}

std::unexpected<Error> no_such_vm(const std::string& name) {
  return fail(Code::not_found, fmt::format("no VM is named '{}'", name));
}

void note_missed_swap_outs(const VmState& vm, uint64_t swap_out_base, pb::Manifest& manifest) {
  const VmState::Guest guest = vm.guest.with_missed_swap_outs(swap_out_base);
  if (!vm.spec.is_memory() || vm.used_pages() == 0 || guest.missed_up_to == 0) return;
  pb::Manifest::MissedSwapOuts& missed = *manifest.add_missed();
  missed.set_vm(vm.spec.id());
  missed.set_after(guest.missed_after);
  missed.set_up_to(guest.missed_up_to);
}

}  // namespace

pb::Manifest make_manifest(Index& index, Serial last_admission, uint64_t swap_out_base) {
  pb::Manifest manifest;
  *manifest.mutable_last_admission() = encode(last_admission);
  for (const auto& [id, vm] : index.vms()) {
    if (vm.is_being_removed) continue;
    *manifest.add_vms() = vm.spec;
    note_missed_swap_outs(vm, swap_out_base, manifest);
  }
  // The pool's catalog may still list a removed VM's pages, which name it only by its id.
  for (const VmId id : index.removed_vms()) {
    pb::VmSpec& vm = *manifest.add_vms();
    vm.set_id(std::to_underlying(id));
    vm.set_is_removed(true);
  }
  return manifest;
}

Admission::Admission(Machine machine, const ShardOptions& options, uint32_t incarnation,
                     Index& index, IndexWriter& index_writer, PoolLinks& links,
                     CreditManager& credit, Ledger& ledger, Callbacks callbacks)
    : loop_(machine.loop),
      nvm_bytes_(machine.nvm.size()),
      registry_(machine.etcd),
      options_(options),
      incarnation_(incarnation),
      index_(index),
      index_writer_(index_writer),
      credit_(credit),
      ledger_(ledger),
      name_check_(machine.loop, links),
      callbacks_(std::move(callbacks)),
      idle_(machine.loop) {
  for (auto& [id, state] : index_.vms()) {
    if (!state.is_being_removed) open(callbacks_.make(state));
  }
  last_removal_ = publish_manifest();
  for (const auto& [id, state] : index_.vms()) {
    if (!state.is_being_removed) continue;
    rare_path<"host: a removal is finished after a restart">();
    scope_.spawn(discard(id));
  }
  scope_.spawn(registry_sync_loop());
  scope_.spawn(tombstone_sweep_loop());
}

Admission::~Admission() {
  for (auto& [name, vm] : vms_) callbacks_.on_close(*vm);
}

// The check may wait for another host's sync_now(), so it must not hold up this one's. A transient
// VM's name has its host's number.
Task<Result<>> Admission::add(pb::VmSpec spec) {
  if (!is_transient(spec) && !vms_.contains(spec.name())) {
    if (const auto is_free = co_await name_check_.run(spec.name()); !is_free) co_return is_free;
  }
  co_return co_await one_at_a_time(add_now(std::move(spec)));
}

Task<Result<>> Admission::remove(std::string name, bool is_abandoned) {
  return one_at_a_time(remove_now(std::move(name), is_abandoned));
}

Task<Result<>> Admission::set_quota(std::string name, uint64_t quota_bytes,
                                    std::optional<uint64_t> swap_rate_bytes) {
  if (quota_bytes == 0 && swap_rate_bytes)
    return one_at_a_time(set_rate_now(std::move(name), *swap_rate_bytes));
  return one_at_a_time(set_quota_now(std::move(name), quota_bytes, swap_rate_bytes));
}

Task<Result<>> Admission::one_at_a_time(Task<Result<>> work) {
  while (busy_) co_await idle_.wait();
  busy_ = true;
  const Deferred next([this] {
    busy_ = false;
    idle_.notify();
  });
  const Result<> result = co_await work;
  registry_may_differ_ |= failed_with(result, Code::unreachable);
  if (has_unneeded_backing_) release_unneeded_backing();
  co_return result;
}

Task<Result<>> Admission::add_now(pb::VmSpec spec) {
  if (const auto valid = validate(spec); !valid) co_return valid;
  if (const auto able = check_no_order_is_due(); !able) co_return able;
  spec.set_id(loop_.random());
  spec.set_owner(std::to_underlying(options_.owner));
  *spec.mutable_admission() = encode(Serial{ledger_.epoch(), ++admissions_});

  if (const auto reserved = co_await reserve(spec); !reserved) co_return reserved;
  Result<> named = co_await registry_.add_vm(with_checksum(spec));
  if (named) named = co_await registry_.void_check(options_.owner);
  if (!named) {
    release_unneeded_backing();
    co_return named;
  }
  pb::HostChange change;
  add_vm(change, spec, PageLocation::zero());
  index_writer_.append(change);
  co_await index_writer_.durable();
  Result<> recorded = co_await record_new_vm();
  std::unique_ptr<Vm> vm = callbacks_.make(*index_.find(VmId{spec.id()}));
  if (recorded && !is_transient(spec)) recorded = co_await record_name(spec.name());
  // Only now can a guest start in it, so none is there if it is taken back.
  open(std::move(vm));
  if (!recorded) {
    rare_path<"host: a new VM is taken back, since nobody has recorded it">();
    std::ignore = co_await remove_now(spec.name(), /*is_abandoned=*/false);
  } else if (is_transient(spec)) {
    co_await record_in_manifest();
  }
  co_return recorded;
}

// Without a pool, nothing is recorded until that order.
Result<> Admission::check_no_order_is_due() const {
  if (!ledger_.is_without_pool() || !ledger_.awaits_order()) return {};
  return fail(Code::unreachable, fmt::format("no VM is added while the host waits for {}; see "
                                             "`tierswap status`",
                                             ledger_.roll_call_waits_for()));
}

Task<Result<>> Admission::record_new_vm() {
  while (!co_await ledger_.record(
      ledger_.is_without_pool() ? loop_.now() + tuning::kRecordRetryDelay : kNever)) {
    if (const Result<> may_come = check_no_order_is_due(); !may_come) co_return may_come;
  }
  co_return {};
}

// Only the pool can keep a restored etcd from giving the name again; see name_check.h.
Task<Result<>> Admission::record_name(std::string name) {
  const uint64_t manifest = publish_manifest();
  co_await ledger_.await_manifest(manifest);
  if (ledger_.has_any_node_manifest(manifest)) co_return {};
  co_return fail(Code::unreachable,
                 fmt::format("VM {} is not added, since no pool node has recorded its name; try "
                             "again when the host reaches one",
                             name));
}

Task<Result<>> Admission::remove_now(std::string name, bool is_abandoned) {
  const auto found = vms_.find(name);
  if (found == vms_.end()) {
    if (const auto confirmed = co_await confirm_removals(); !confirmed) co_return confirmed;
    co_return no_such_vm(name);
  }
  const pb::VmSpec spec = found->second->spec();
  callbacks_.on_close(*found->second);
  vms_.erase(found);
  pb::HostChange change;
  change.add_vms_being_removed(spec.id());
  if (!is_abandoned) index_writer_.note_change();
  index_writer_.append(change);
  co_await index_writer_.durable();
  last_removal_ = publish_manifest();
  scope_.spawn(discard(VmId{spec.id()}));
  for (const Time end = loop_.now() + tuning::kDiscardPatience;
       index_.find(VmId{spec.id()}) && loop_.now() < end;)
    co_await discarded_.wait(end);
  release_unneeded_backing();
  if (const auto recorded = co_await record_removals(); !recorded) co_return recorded;
  if (!co_await ledger_.await_manifest(last_removal_)) {
    std::ignore = co_await mark_removed(spec);
    co_return fail(Code::unreachable,
                   fmt::format("VM {} is removed, but {}; repeat the command", name, kNotInPool));
  }

  // The name is given up last, so a crash cannot leave this VM alive while another host takes it.
  const Result<> erased = co_await give_up_name(spec);
  if (erased || failed_with(erased, Code::conflict)) co_return {};
  co_return fail(erased.error().code,
                 fmt::format("VM {} is removed, but etcd still lists it ({}); repeat the command",
                             name, erased.error().message));
}

// A run does not know whether the pool has heard of the removals of the run before it.
Task<Result<>> Admission::confirm_removals() {
  if (co_await ledger_.await_manifest(last_removal_)) {
    const Result<> recorded = co_await record_removals();
    co_return recorded ? co_await record_in_registry() : recorded;
  }
  co_return fail(
      Code::unreachable,
      fmt::format("the VM may have been removed, but {}; repeat the command", kNotInPool));
}

uint64_t Admission::publish_manifest() {
  return ledger_.publish(
      make_manifest(index_, {ledger_.epoch(), admissions_}, index_writer_.swap_out_base()));
}

// While the pool is out of reach etcd has the only other record, and the pool gets it afterwards.
Task<> Admission::record_in_manifest() { co_await ledger_.await_manifest(publish_manifest()); }

// The record stays, so that a repeated command still comes here. A recovery passes over it.
Task<Result<>> Admission::mark_removed(pb::VmSpec spec) {
  spec.set_is_removed(true);
  return registry_.put_vm(with_checksum(std::move(spec)));
}

Task<Result<>> Admission::give_up_name(pb::VmSpec spec) {
  const Result<> recorded = co_await record_in_registry();
  co_return recorded ? co_await registry_.erase_vm(with_checksum(std::move(spec))) : recorded;
}

// Before a removal counts as done. The registry can then expose an older disk by itself, even if
// the pool nodes that have recorded the removal lose their disks too.
Task<Result<>> Admission::record_in_registry() {
  const Time end = loop_.now() + tuning::kRemovalRecordTimeout;
  for (Retry retry(loop_, tuning::kRemovalRegistryRetry);; co_await retry.wait()) {
    if (co_await ledger_.record_in_registry()) co_return {};
    if (!retry.is_exhausted()) continue;
    // In a new era etcd answers, but records nothing until the roll call has ended.
    if (loop_.now() >= end || !co_await registry_.era())
      co_return fail(Code::unreachable, "etcd does not answer");
  }
}

// Until then an old disk could bring a removed VM back.
Task<Result<>> Admission::record_removals() {
  if (co_await ledger_.record(loop_.now() + tuning::kRemovalRecordTimeout)) co_return {};
  co_return fail(Code::unreachable,
                 "the VM may have been removed, but neither etcd nor a majority of the pool has "
                 "heard so; repeat the command");
}

// Forgetting millions of pages in one commit would hold up the loop for most of a second. A slice
// in which a page is being moved is left to the last commit.
Task<> Admission::discard(VmId id) {
  ++discards_;
  VmState& vm = *index_.find(id);
  const PageTable& table = vm.table;
  Time turn_end = loop_.now() + tuning::kRemovalTimePerCommit;
  for (PageNo page = 0;
       (page = table.first_in_use({page, table.pages() - page})) < table.pages();) {
    const PageRange slice{page, std::min(tuning::kFreeSlicePages, table.pages() - page)};
    const auto is_busy = [&](PageNo one) { return table.is_busy(one); };
    if (std::ranges::none_of(std::views::iota(slice.first, slice.end()), is_busy))
      index_writer_.clear(vm, slice);
    table.for_each(slice,
                   [&, now = loop_.now()](PageNo one, PageEntry) { vm.forget_heat(one, now); });
    page = slice.end();
    if (!loop_.is_past(turn_end)) continue;
    co_await index_writer_.durable();
    turn_end = loop_.now() + tuning::kRemovalTimePerCommit;
  }
  pb::HostChange change;
  change.add_vms_removed(vm.spec.id());
  index_writer_.append(change);
  co_await index_writer_.durable();
  // An operation that is under way may have reserved room for what the index does not show yet.
  busy_ ? void(has_unneeded_backing_ = true) : release_unneeded_backing();
  --discards_;
  discarded_.notify();
}

const VmState* Admission::find_living(VmId id) const {
  const VmState* vm = index_.find(id);
  return vm && !vm->is_being_removed ? vm : nullptr;
}

// Only `unreachable` leaves in doubt which quota the registry has. An unchanged quota is written
// there too, so that an operator can end the doubt either way.
Task<Result<>> Admission::set_quota_now(std::string name, uint64_t quota_bytes,
                                        std::optional<uint64_t> swap_rate_bytes) {
  const auto found = vms_.find(name);
  if (found == vms_.end()) co_return no_such_vm(name);
  pb::VmSpec spec = found->second->spec();
  VmState& vm = *index_.find(VmId{spec.id()});
  spec.set_quota_bytes(quota_bytes);
  if (swap_rate_bytes) spec.set_swap_rate_bytes(*swap_rate_bytes);
  *spec.mutable_quota_change() = encode(Serial{ledger_.epoch(), ++admissions_});

  Result<> result = fits(vm, quota_bytes, vm.cached_pages);
  if (result) result = co_await reserve(spec);
  if (result) result = co_await registry_.put_vm(with_checksum(spec));
  if (result) co_await found->second->shed_copies(quota_bytes / kPageSize);
  if (result && !(result = co_await fits_after_recovery(vm, quota_bytes))) {
    // A refusal must leave nothing that a recovery could find.
    const Result<> undone = co_await registry_.put_vm(with_checksum(vm.spec));
    if (!undone) result = fail(Code::unreachable, undone.error().message);
  }
  if (result) {
    // A lower quota binds from here on, or writes could pass it before it is durable.
    vm.spec.set_quota_bytes(std::min(quota_bytes, vm.spec.quota_bytes()));
    pb::HostChange change;
    *change.add_quotas_changed() = spec;
    index_writer_.append(change);
    co_await index_writer_.durable();
    co_await ledger_.record(kNever);
    co_await record_in_manifest();
  }
  release_unneeded_backing();
  co_return result;
}

// For a guest's start, which must not wait for etcd. A rate reserves nothing, so the registry may
// learn of it later.
Task<Result<>> Admission::set_rate_now(std::string name, uint64_t swap_rate_bytes) {
  const auto found = vms_.find(name);
  if (found == vms_.end()) co_return no_such_vm(name);
  pb::HostChange change;
  pb::VmSpec& spec = *change.add_quotas_changed() = found->second->spec();
  spec.set_swap_rate_bytes(swap_rate_bytes);
  *spec.mutable_quota_change() = encode(Serial{ledger_.epoch(), ++admissions_});
  index_writer_.append(change);
  co_await index_writer_.durable();
  registry_may_differ_ = true;
  co_await ledger_.record(loop_.now() + tuning::kRemovalRecordTimeout);
  co_await record_in_manifest();
  co_return {};
}

// The guest may have gone on writing. And a recovery also finds the dead pages that no catalog has
// reported yet, and would raise the quota to hold them.
Task<Result<>> Admission::fits_after_recovery(const VmState& vm, uint64_t quota_bytes) {
  const Time deadline = loop_.now() + tuning::kManifestUnreachableTimeout;
  while (fits(vm, quota_bytes)) {
    if (const uint64_t drop = ledger_.free_to_await(vm, quota_bytes / kPageSize)) {
      if (co_await ledger_.record(deadline, drop)) continue;
    } else if (ledger_.catalogs().listed_pages(vm.id()) * kPageSize > quota_bytes) {
      if (co_await ledger_.publish_on_two(deadline)) continue;
    } else {
      break;
    }
    co_return fail(Code::no_space,
                   fmt::format("the pool may still hold more than {} of VM {}, and cannot be "
                               "reached; try again when it is back",
                               format_size(quota_bytes), vm.spec.name()));
  }
  co_return fits(vm, quota_bytes);
}

Result<> Admission::validate(const pb::VmSpec& spec) const {
  if (vms_.contains(spec.name())) {
    return fail(Code::conflict,
                fmt::format("a VM named '{}' exists; choose another name", spec.name()));
  }
  size_t bytes = manifest_bytes(spec);
  for (const auto& [name, vm] : vms_) bytes += manifest_bytes(vm->spec());
  if (bytes > kMaxManifestVmBytes) {
    return fail(
        Code::no_space,
        fmt::format("this host can list no more than its {} VMs; use another host", vms_.size()));
  }
  return check_size(spec);
}

// Reserves memory, journal room and pool space for a new VM, or for a VM's new quota. It waits for
// the room of removed VMs only if it cannot do without.
Task<Result<>> Admission::reserve(pb::VmSpec spec) {
  for (;;) {
    const size_t discards = discards_;
    const Result<> reserved = co_await try_to_reserve(spec);
    if (discards == 0 || !failed_with(reserved, Code::no_space)) co_return reserved;
    while (discards_ == discards) co_await discarded_.wait();
  }
}

Task<Result<>> Admission::try_to_reserve(pb::VmSpec spec) {
  if (const auto valid = check_quota(spec); !valid) co_return valid;
  const VmState* present = index_.find(VmId{spec.id()});
  if (present && spec.quota_bytes() <= present->spec.quota_bytes()) co_return {};
  const auto refuse = [&](const std::string& why) {
    return fail(Code::no_space,
                fmt::format("cannot reserve a quota of {} for a VM of {}: {}",
                            format_size(spec.quota_bytes()), format_size(spec.size_bytes()), why));
  };
  Footprint total = Footprint::of_vm(spec.size_bytes(), spec.quota_bytes());
  for (const auto& [id, vm] : index_.vms()) {
    if (&vm != present) total += Footprint::of_vm(vm.spec.size_bytes(), vm.spec.quota_bytes());
  }
  if (const auto indexed = check_index_fits(total, nvm_bytes_, options_.index_memory); !indexed) {
    co_return refuse(indexed.error().message);
  }
  if (!present && !co_await await_journal_room()) {
    co_return refuse("local NVM is full, and no page can leave it now; see `tierswap status`");
  }
  const uint64_t reservation = pool_backing(total, nvm_bytes_, options_.overbook);
  auto raised = co_await credit_.raise_reservation(reservation);
  // A pool node that loses its disk while this host is down restores the reservation from etcd.
  const uint64_t guaranteed = credit_.guaranteed_bytes();
  if (raised && guaranteed > 0)
    raised = co_await registry_.put_reservation(options_.owner, guaranteed);
  if (failed_with(raised, Code::unreachable)) release_unneeded_backing();
  if (!failed_with(raised, Code::no_space)) co_return raised;
  co_return refuse(raised.error().message + "; lower the quota, add pool nodes or raise overbook");
}

uint64_t Admission::room_bytes() const {
  Footprint present;
  for (const auto& [id, vm] : index_.vms()) {
    if (!vm.is_being_removed)
      present += Footprint::of_vm(vm.spec.size_bytes(), vm.spec.quota_bytes());
  }
  const auto would_fit = [&](uint64_t pages) {
    Footprint total = present;
    total += Footprint::of_vm(pages * kPageSize, pages * kPageSize);
    return check_index_fits(total, nvm_bytes_, options_.index_memory) &&
           credit_.could_reserve(pool_backing(total, nvm_bytes_, options_.overbook));
  };
  uint64_t pages = 0;
  for (uint64_t step = kMaxVmBytes / kPageSize / 2; step > 0; step /= 2) {
    if (would_fit(pages + step)) pages += step;
  }
  return pages * kPageSize;
}

// A new VM makes the index grow. The cleaner soon makes room for that, if it can at all. It may
// need a refill, which waits for the run's first change.
Task<bool> Admission::await_journal_room() {
  if (index_writer_.reserve_is_short()) {
    index_writer_.note_change();
    co_await index_writer_.durable();
  }
  Retry retry(loop_, tuning::kJournalRoomRetry);
  while (index_writer_.reserve_is_short() && !retry.is_exhausted()) co_await retry.wait();
  co_return !index_writer_.reserve_is_short();
}

uint64_t Admission::backing() const {
  return pool_backing(total_footprint(index_), nvm_bytes_, options_.overbook);
}

void Admission::release_unneeded_backing() {
  has_unneeded_backing_ = false;
  credit_.lower_reservation(backing());
  reservation_may_differ_ = true;
}

void Admission::open(std::unique_ptr<Vm> vm) {
  callbacks_.on_open(*vm);
  const std::string name = vm->spec().name();
  vms_.emplace(name, std::move(vm));
}

// Copies the list of VMs to the registry whenever the two may differ, and now and then regardless.
// That takes a request for each VM, so after a mere change of the reservation only that is copied,
// and likewise a VM that has become memory.
Task<> Admission::registry_sync_loop() {
  std::set<VmId> memory_vms;
  for (int64_t round = 1;; ++round) {
    const std::set<VmId> before = std::exchange(memory_vms, {});
    for (const auto& [name, vm] : vms_) {
      if (vm->spec().is_memory()) memory_vms.emplace(VmId{vm->spec().id()});
    }
    std::vector<VmId> now_memory;
    std::ranges::set_difference(memory_vms, before, std::back_inserter(now_memory));
    if (std::exchange(registry_may_differ_, false) || round % tuning::kRegistrySyncRounds == 0) {
      std::ignore = co_await one_at_a_time(sync_registry());
    } else if (!now_memory.empty()) {
      if (!co_await one_at_a_time(sync_memory_vms(std::move(now_memory))))
        registry_may_differ_ = true;
    } else if (std::exchange(reservation_may_differ_, false)) {
      std::ignore = co_await one_at_a_time(sync_reservation());
    }
    co_await loop_.sleep(loop_.jitter(tuning::kRegistrySyncRetryDelay));
  }
}

// A tombstone is needed until the pool has a catalog that was made after the VM's removal, and
// again if the pool's disks go back to before it. So a record of the sweep first takes its place.
Task<> Admission::tombstone_sweep_loop() {
  for (;;) {
    co_await loop_.sleep(loop_.jitter(tuning::kTombstoneSweepInterval));
    std::set<VmId> removed =
        (co_await registry_.tombstones(options_.owner)).value_or(std::set<VmId>());
    if (removed.size() <= tuning::kKeptTombstones) continue;
    const size_t surplus = removed.size() - tuning::kKeptTombstones;
    std::erase_if(removed, [this](VmId vm) {
      return index_.find(vm) != nullptr || std::ranges::count(index_.removed_vms(), vm) > 0;
    });
    if (removed.empty()) continue;
    if (!ledger_.is_without_pool() && !co_await ledger_.publish(kNever)) continue;
    if (!co_await one_at_a_time(record_sweep())) continue;
    for (const VmId vm : removed | std::views::take(surplus))
      std::ignore = co_await registry_.erase_tombstone(options_.owner, vm);
  }
}

// No VM is being added meanwhile, and no disk that lacks one of the removals can serve again.
Task<Result<>> Admission::record_sweep() {
  if (const auto recorded = co_await record_in_registry(); !recorded) co_return recorded;
  pb::SweepRecord sweep;
  *sweep.mutable_last_admission() = encode(Serial{ledger_.epoch(), admissions_});
  for (const auto& [name, vm] : vms_) sweep.add_vms(vm->spec().id());
  co_return co_await registry_.put_sweep(options_.owner, std::move(sweep));
}

// A registry that was restored from before a VM was added has neither its record nor its tombstone.
Task<Result<>> Admission::restore_tombstones() {
  if (index_.removed_vms().empty() || !ledger_.has_manifest(last_removal_)) co_return {};
  const auto present = co_await registry_.tombstones(options_.owner);
  if (!present) co_return fail(present);
  std::vector<VmId> missing = index_.removed_vms();
  std::erase_if(missing, [&](VmId vm) { return find_living(vm) || present->contains(vm); });
  if (missing.empty()) co_return {};
  // Earlier removals than the index remembers have lost their tombstones too.
  const bool has_forgotten = index_.removed_vms().size() >= tuning::kRememberedRemovals;
  const Result<> recorded = co_await (has_forgotten ? record_sweep() : record_in_registry());
  if (!recorded) co_return recorded;
  for (const VmId vm : missing) {
    if (const auto put = co_await registry_.put_tombstone(options_.owner, vm); !put) co_return put;
  }
  co_return {};
}

Task<Result<>> Admission::sync_registry() {
  publish_manifest();  // A VM may have become memory.
  const auto listed = co_await registry_.vms_of(options_.owner);
  if (!listed) co_return fail(listed);
  // If there is no successor yet, none of the differences in the list are its work.
  if (const auto current = co_await check_no_successor(); !current) co_return current;
  std::set<uint64_t> in_sync;
  for (const pb::VmSpec& spec : *listed) {
    const VmState* vm = find_living(VmId{spec.id()});
    if (vm && with_checksum(vm->spec).SerializeAsString() == spec.SerializeAsString())
      in_sync.insert(spec.id());
    if (vm) continue;
    if (const auto recorded = co_await record_removals(); !recorded) co_return recorded;
    if (!ledger_.has_manifest(last_removal_)) {
      registry_may_differ_ = true;
      if (spec.is_removed()) continue;
      if (const auto marked = co_await mark_removed(spec); !marked) co_return marked;
      continue;
    }
    if (const auto erased = co_await give_up_name(spec); !erased) co_return erased;
  }
  for (const auto& [name, vm] : vms_) {
    if (in_sync.contains(vm->spec().id())) continue;
    // A name that another host has must not keep the other VMs out of the registry.
    const auto put = co_await registry_.put_vm(with_checksum(vm->spec()));
    if (!put && !failed_with(put, Code::conflict)) co_return put;
    registry_may_differ_ |= !put;
  }
  const Result<> reserved = co_await put_reservation();
  co_return reserved ? co_await restore_tombstones() : reserved;
}

Task<Result<>> Admission::sync_memory_vms(std::vector<VmId> vms) {
  publish_manifest();
  if (const auto current = co_await check_no_successor(); !current) co_return current;
  for (const VmId id : vms) {
    const VmState* vm = find_living(id);
    if (!vm) continue;
    if (const auto put = co_await registry_.put_vm(with_checksum(vm->spec)); !put) co_return put;
  }
  co_return {};
}

Task<Result<>> Admission::sync_reservation() {
  const Result<> current = co_await check_no_successor();
  co_return current ? co_await put_reservation() : current;
}

Task<Result<>> Admission::put_reservation() {
  return registry_.put_reservation(options_.owner, credit_.guaranteed_bytes());
}

// A successor takes its incarnation before it changes anything else.
Task<Result<>> Admission::check_no_successor() {
  const auto disk = co_await registry_.disk(host_name(options_.owner));
  if (!disk) co_return fail(disk);
  if (disk->issued() > incarnation_) co_return fail(Code::fenced);
  co_return {};
}

}  // namespace tierswap
