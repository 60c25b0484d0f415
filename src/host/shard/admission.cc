#include "host/shard/admission.h"

#include <fmt/format.h>

#include "base/deferred.h"
#include "base/size.h"
#include "host/index/changes.h"
#include "host/store/backing.h"

namespace tierswap {
namespace {

constexpr Duration kMirrorRetry = 1s;
constexpr int kMirrorEvery = 30;
constexpr Duration kRoomPatience = 3s;

Result<> fits(const VmState& vm, uint64_t quota_bytes) {
  const uint64_t used_bytes = (vm.used_pages() + vm.incoming_pages) * kPageSize;
  if (used_bytes <= quota_bytes) return {};
  return fail(Code::over_quota,
              fmt::format("VM {} has {} swapped out, which is more than {}; free some of it first",
                          vm.spec.name(), format_size(used_bytes), format_size(quota_bytes)));
}

std::unexpected<Error> no_such_vm(const std::string& name) {
  return fail(Code::not_found, fmt::format("no VM is named '{}'", name));
}

}  // namespace

Admission::Admission(Machine machine, Tiers tiers, const ShardOptions& options,
                     uint32_t incarnation, Policy& policy, Promoter& promoter,
                     Shard::Callbacks callbacks)
    : tiers_(tiers),
      nvm_bytes_(machine.nvm.size()),
      registry_(machine.etcd),
      options_(options),
      incarnation_(incarnation),
      policy_(policy),
      promoter_(promoter),
      callbacks_(std::move(callbacks)),
      turn_(machine.loop) {
  for (auto& [id, state] : tiers_.index.vms()) open(state);
  scope_.spawn(keep_mirroring());
  scope_.spawn(keep_erasing_tombstones());
}

Admission::~Admission() {
  for (auto& [name, vm] : vms_) callbacks_.on_close(vm);
}

Task<Result<>> Admission::add(pb::VmSpec spec) { return one_at_a_time(admit(std::move(spec))); }

Task<Result<>> Admission::remove(std::string name) {
  return one_at_a_time(dismiss(std::move(name)));
}

Task<Result<>> Admission::set_quota(std::string name, uint64_t quota_bytes) {
  return one_at_a_time(change_quota(std::move(name), quota_bytes));
}

Task<Result<>> Admission::one_at_a_time(Task<Result<>> work) {
  while (busy_) co_await turn_.wait();
  busy_ = true;
  const Deferred next([this] {
    busy_ = false;
    turn_.notify();
  });
  const Result<> result = co_await work;
  mirror_in_doubt_ |= failed_with(result, Code::unreachable);
  co_return result;
}

Task<Result<>> Admission::admit(pb::VmSpec spec) {
  if (const auto valid = validate(spec); !valid) co_return valid;
  spec.set_id(tiers_.loop.random());
  spec.set_owner(std::to_underlying(options_.owner));

  if (const auto reserved = co_await reserve(spec); !reserved) co_return reserved;
  if (const auto named = co_await registry_.add_vm(spec); !named) {
    release_unneeded_backing();
    co_return named;
  }
  pb::HostChange change;
  add_vm(change, spec, PageLocation::zero());
  tiers_.index_writer.append(change);
  co_await tiers_.index_writer.durable();
  open(*tiers_.index.find(VmId{spec.id()}));
  co_return {};
}

Task<Result<>> Admission::dismiss(std::string name) {
  const auto found = vms_.find(name);
  if (found == vms_.end()) co_return no_such_vm(name);
  const pb::VmSpec spec = found->second.spec();
  callbacks_.on_close(found->second);
  vms_.erase(found);
  pb::HostChange change;
  change.add_vms_removed(spec.id());
  tiers_.index_writer.append(change);
  co_await tiers_.index_writer.durable();
  release_unneeded_backing();

  // The name is given up last, so a crash cannot leave this VM alive while another host takes it.
  const Result<> erased = co_await registry_.erase_vm(spec);
  if (erased || failed_with(erased, Code::conflict)) co_return {};
  co_return fail(erased.error().code,
                 fmt::format("VM {} is removed, but etcd still lists it ({}); repeat the command",
                             name, erased.error().message));
}

// Only `unreachable` leaves in doubt which quota the registry has. An unchanged quota is written
// there too, so that an operator can end the doubt either way.
Task<Result<>> Admission::change_quota(std::string name, uint64_t quota_bytes) {
  const auto found = vms_.find(name);
  if (found == vms_.end()) co_return no_such_vm(name);
  pb::VmSpec spec = found->second.spec();
  VmState& vm = *tiers_.index.find(VmId{spec.id()});
  spec.set_quota_bytes(quota_bytes);

  Result<> result = fits(vm, quota_bytes);
  if (result) result = co_await reserve(spec);
  if (result) result = co_await registry_.put_vm(spec);
  if (result && !(result = fits(vm, quota_bytes))) {
    // The guest has gone on writing. A refusal must leave nothing that a recovery could find.
    const Result<> undone = co_await registry_.put_vm(vm.spec);
    if (!undone) result = fail(Code::unreachable, undone.error().message);
  }
  if (result) {
    // A lower quota binds from here on, or writes could pass it before it is durable.
    vm.spec.set_quota_bytes(std::min(quota_bytes, vm.spec.quota_bytes()));
    pb::HostChange change;
    *change.add_quotas_changed() = spec;
    tiers_.index_writer.append(change);
    co_await tiers_.index_writer.durable();
  }
  release_unneeded_backing();
  co_return result;
}

Result<> Admission::validate(const pb::VmSpec& spec) const {
  if (vms_.contains(spec.name())) {
    return fail(Code::conflict,
                fmt::format("a VM named '{}' exists; choose another name", spec.name()));
  }
  if (spec.size_bytes() == 0 || spec.size_bytes() % kPageSize != 0 ||
      spec.size_bytes() > kMaxVmBytes) {
    return fail(Code::invalid, fmt::format("the size must be a multiple of 4 KiB, from 4 KiB to {}",
                                           format_size(kMaxVmBytes)));
  }
  return {};
}

// For a new VM, or in place of what the VM has now.
Task<Result<>> Admission::reserve(pb::VmSpec spec) {
  if (spec.quota_bytes() < kPageSize || spec.quota_bytes() > kMaxVmBytes) {
    co_return fail(Code::invalid,
                   fmt::format("the quota must be from 4 KiB to {}", format_size(kMaxVmBytes)));
  }
  const VmState* present = tiers_.index.find(VmId{spec.id()});
  if (present && spec.quota_bytes() <= present->spec.quota_bytes()) co_return {};
  const auto refuse = [&](const std::string& why) {
    return fail(Code::no_space,
                fmt::format("cannot reserve a quota of {} for a VM of {}: {}",
                            format_size(spec.quota_bytes()), format_size(spec.size_bytes()), why));
  };
  Footprint total = Footprint::of_vm(spec.size_bytes(), spec.quota_bytes());
  for (const auto& [id, vm] : tiers_.index.vms()) {
    if (&vm != present) total += Footprint::of_vm(vm.spec.size_bytes(), vm.spec.quota_bytes());
  }
  if (const auto indexed = check_index_fits(total, nvm_bytes_, options_.index_memory); !indexed) {
    co_return refuse(indexed.error().message);
  }
  if (!present && !co_await await_journal_room()) {
    co_return refuse("local NVM is full, and no page can leave it now; see `tierswap status`");
  }
  const uint64_t reservation = pool_backing(total, nvm_bytes_, options_.overbook);
  auto raised = co_await tiers_.pool.credit.raise_reservation(reservation);
  // Pool nodes that lose their disks while this host is away go by the registry.
  const uint64_t guaranteed = tiers_.pool.credit.guaranteed_bytes();
  if (raised && guaranteed > 0)
    raised = co_await registry_.put_reservation(options_.owner, guaranteed);
  if (failed_with(raised, Code::unreachable)) release_unneeded_backing();
  if (!failed_with(raised, Code::no_space)) co_return raised;
  co_return refuse(raised.error().message + "; lower the quota, add pool nodes or raise overbook");
}

// A new VM makes the index grow. The cleaner soon makes room for that, if it can at all.
Task<bool> Admission::await_journal_room() {
  const Time deadline = tiers_.loop.now() + kRoomPatience;
  while (tiers_.index_writer.is_overdrawn() && tiers_.loop.now() < deadline) {
    co_await tiers_.loop.sleep(kRoomPatience / 100);
  }
  co_return !tiers_.index_writer.is_overdrawn();
}

uint64_t Admission::backing() const {
  return pool_backing(total_footprint(tiers_.index), nvm_bytes_, options_.overbook);
}

void Admission::release_unneeded_backing() {
  tiers_.pool.credit.lower_reservation(backing());
  mirror_in_doubt_ = true;
}

void Admission::open(VmState& state) {
  callbacks_.on_open(vms_.try_emplace(state.spec.name(), tiers_, state, policy_, promoter_)
                         .first->second.backends());
}

// Also without cause now and then, since a change that timed out may take effect much later.
Task<> Admission::keep_mirroring() {
  const auto is_memory = [](const auto& named) { return named.second.spec().is_memory(); };
  for (int64_t round = 1, memories = 0;; ++round) {
    const int64_t before = std::exchange(memories, std::ranges::count_if(vms_, is_memory));
    mirror_in_doubt_ |= memories != before;
    if (std::exchange(mirror_in_doubt_, false) || round % kMirrorEvery == 0) {
      std::ignore = co_await one_at_a_time(mirror());
    }
    co_await tiers_.loop.sleep(tiers_.loop.jitter(kMirrorRetry));
  }
}

// A tombstone is needed until the pool has a catalog that was made after the VM's removal.
Task<> Admission::keep_erasing_tombstones() {
  for (;;) {
    co_await tiers_.loop.sleep(tiers_.loop.jitter(kMirrorEvery * kMirrorRetry));
    std::set<VmId> removed =
        (co_await registry_.tombstones(options_.owner)).value_or(std::set<VmId>());
    std::erase_if(removed, [this](VmId vm) { return tiers_.index.find(vm) != nullptr; });
    if (removed.empty() || !co_await tiers_.pool.catalog.publish(kNever)) continue;
    for (const VmId vm : removed)
      std::ignore = co_await registry_.erase_tombstone(options_.owner, vm);
  }
}

Task<Result<>> Admission::mirror() {
  const auto listed = co_await registry_.vms_of(options_.owner);
  if (!listed) co_return fail(listed);
  // A successor takes its incarnation before it changes a VM. If there is none yet, none of the
  // differences in the list are its work.
  const auto disk = co_await registry_.disk(disk_name(options_.owner));
  if (!disk) co_return fail(disk);
  if (disk->issued() > incarnation_) co_return fail(Code::fenced);
  std::set<uint64_t> mirrored;
  for (const pb::VmSpec& spec : *listed) {
    const VmState* vm = tiers_.index.find(VmId{spec.id()});
    if (vm && vm->spec.SerializeAsString() == spec.SerializeAsString()) mirrored.insert(spec.id());
    if (vm) continue;
    if (const auto erased = co_await registry_.erase_vm(spec); !erased) co_return erased;
  }
  for (const auto& [name, vm] : vms_) {
    if (mirrored.contains(vm.spec().id())) continue;
    // A name that another host has must not keep the other VMs out of the registry.
    const auto put = co_await registry_.put_vm(vm.spec());
    if (!put && !failed_with(put, Code::conflict)) co_return put;
    mirror_in_doubt_ |= !put;
  }
  co_return co_await registry_.put_reservation(options_.owner,
                                               tiers_.pool.credit.guaranteed_bytes());
}

}  // namespace tierswap
