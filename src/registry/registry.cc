#include "registry/registry.h"
#include "io/signer.h"

#include <fmt/core.h>
#include <google/protobuf/util/message_differencer.h>

#include <algorithm>
#include <ranges>
#include <set>

#include "format/checksum.h"
#include "format/plain.h"
#include "format/serial.h"
#include "io/yield_budget.h"
#include "registry/order.h"
#include "registry/record_json.h"
#include "registry/tuning.h"

namespace tierswap {
namespace {

using Value = KeyValue::Value;

constexpr size_t kReportsNeeded = 2;
constexpr size_t kRecordsPerPause = 16;
// An id takes 23 bytes, and a swap of two such parts must stay within KeyValue::kMaxSwapBytes.
constexpr int kVmsPerSweepPart = 200;
constexpr size_t kMaxSweepParts = 1024;

// By the rest of their keys. It awaits `pause` between runs of them.
template <class Record>
Task<Result<std::map<std::string, Record>>> records_under(
    KeyValue& etcd, std::string prefix,
    std::function<Task<>()> pause = []() -> Task<> { co_return; }) {
  const auto listed = co_await etcd.list(prefix);
  if (!listed) co_return fail(listed);
  etcd.unusable_records.forget_all_under(prefix);
  std::map<std::string, Record> records;
  for (const auto& [key, json] : *listed) {
    auto record = etcd.unusable_records.note(key, from_json<Record>(key, json));
    if (!record) co_return fail(record);
    records.emplace(key.substr(prefix.size()), std::move(*record));
    if (records.size() % kRecordsPerPause == 0) co_await pause();
  }
  co_return records;
}

template <class Record>
Task<Result<std::vector<Record>>> records_in_order(KeyValue& etcd, std::string prefix, auto key) {
  auto by_key = co_await records_under<Record>(etcd, std::move(prefix));
  if (!by_key) co_return fail(by_key);
  std::vector<Record> records;
  for (auto& [name, record] : *by_key) records.push_back(std::move(record));
  std::ranges::sort(records, {}, key);
  co_return records;
}

// Replaces a key's value with what `change` makes of it. A race that another writer has won shows
// that etcd works, so it uses up no attempt.
Task<Result<>> update(KeyValue& etcd, std::string key,
                      std::function<Result<Value>(const Value&)> change) {
  std::optional<Value> refused;  // What the last swap expected, if it met a conflict.
  for (int tried = 0, races = 0; tried - races < tuning::kRegistryUpdateAttempts; ++tried) {
    const Result<Value> present = co_await etcd.get(key);
    if (!present) co_return fail(present);
    if (refused && *refused != *present && races < tuning::kMaxLostRegistryRaces) ++races;
    const Result<Value> desired = change(*present);
    if (!desired) co_return fail(desired);
    if (*desired == *present) co_return {};
    const Result<> swapped = co_await etcd.swap(key, *present, *desired);
    if (swapped) co_return {};
    refused.reset();
    if (failed_with(swapped, Code::conflict)) refused.emplace(*present);
  }
  co_return fail(Code::unreachable, fmt::format("etcd did not take a change to {}", key));
}

Task<Result<>> put(KeyValue& etcd, std::string key, std::string value) {
  return update(etcd, std::move(key), [value](const Value& /*present*/) { return value; });
}

// For a key that is seldom there. Assuming so saves a read.
Task<Result<>> put_new(KeyValue& etcd, std::string key, std::string value) {
  if (co_await etcd.swap(key, {}, value)) co_return {};
  co_return co_await put(etcd, std::move(key), std::move(value));
}

// It tries only once, because the check grows older with each attempt.
Task<Result<>> put_checked(KeyValue& etcd, Registry::Check check, std::string key, Value expected,
                           Value desired) {
  const Result<> swapped = co_await etcd.swap_while(std::move(check), key, expected, desired);
  if (swapped || (co_await etcd.get(key)).value_or(expected) == desired) co_return {};
  if (!failed_with(swapped, Code::conflict)) co_return swapped;
  co_return fail(Code::conflict,
                 "another command or a new VM came in between, so nothing was done");
}

std::string check_key(const std::string& subject) { return "checks/" + subject; }
std::string vm_key(const std::string& name) { return "vms/" + name; }
std::string owned_prefix(OwnerId owner) { return "owned/" + host_name(owner) + "/"; }
std::string tombstone_prefix(OwnerId owner) { return "removed/" + host_name(owner) + "/"; }
std::string sweep_key(OwnerId owner) { return tombstone_prefix(owner) + "swept"; }
std::string sweep_key(OwnerId owner, size_t part, size_t parts) {
  return parts == 1 ? sweep_key(owner) : fmt::format("{}-{}-of-{}", sweep_key(owner), part, parts);
}
std::string owned_key(const pb::VmSpec& vm) {
  return owned_prefix(OwnerId{vm.owner()}) + vm.name();
}

// The VM that now has the name of `vm`, provided that it is the same owner's.
Result<pb::VmSpec> own_vm_named_like(const pb::VmSpec& vm, const std::string& json) {
  auto holder = from_json<pb::VmSpec>(vm_key(vm.name()), json);
  if (!holder || holder->owner() == vm.owner()) return holder;
  return fail(Code::conflict,
              fmt::format("{} already has a VM named {}; choose another name, or remove that VM "
                          "(with `tierswap host rm` if its host is dead for good)",
                          host_name(holder->owner()), vm.name()));
}

// The members are in order of their ids, and stay so.
pb::PoolMember& find_or_add(std::vector<pb::PoolMember>& members, uint32_t id) {
  auto found = std::ranges::lower_bound(members, id, {}, &pb::PoolMember::id);
  if (found == members.end() || found->id() != id) found = members.emplace(found);
  found->set_id(id);
  return *found;
}

// A member that comes back on an empty disk has yet to learn what it has reported.
void keep_reports(const pb::PoolMember& listed, pb::PoolMember& member) {
  *member.mutable_has_seen_leave() = listed.has_seen_leave();
  *member.mutable_seen_departures() = listed.seen_departures();
  for (const pb::Order& order : listed.drain_orders()) {
    if (order.node() != node_name(PoolNodeId{member.id()})) *member.add_drain_orders() = order;
  }
}

Task<Result<>> erase(KeyValue& etcd, std::string key) {
  return update(etcd, std::move(key), [](const Value& /*present*/) { return Value(); });
}

// A record that says nothing is not created.
Result<Value> stored_form(const std::string& key, const google::protobuf::Message& record,
                          const Value& present) {
  if (!present && record.ByteSizeLong() == 0) return Value();
  return to_json(key, record, present);
}

// For both, an absent record is one that says nothing.
template <class Record>
Task<Result<Record>> read_record(KeyValue& etcd, std::string key) {
  const Result<Value> found = co_await etcd.get(key);
  if (!found) co_return fail(found);
  co_return etcd.unusable_records.note(key, from_json<Record>(key, found->value_or("{}")));
}

template <class Record>
Task<Result<>> update_record(KeyValue& etcd, std::string key, std::function<void(Record&)> change) {
  co_return co_await update(etcd, key, [&](const Value& present) -> Result<Value> {
    auto record = from_json<Record>(key, present.value_or("{}"));
    if (!record) return fail(record);
    change(*record);
    return stored_form(key, *record, present);
  });
}

}  // namespace

// A restored etcd issues numbers again, so a low number alone does not show an earlier run.
bool may_have_run_since(const pb::DiskRecord& record, PoolNodeId node,
                        const std::vector<pb::SignedIncarnation>& departures) {
  const std::string_view starts = record.starts();
  const auto last = starts.substr(starts.size() - std::min(starts.size(), kBytesPerStart));
  return record.issued() != 0 && std::ranges::none_of(departures, [&](const auto& departure) {
           return PoolNodeId{departure.node()} == node && record.issued() <= departure.number() &&
                  departure.starts().contains(last);
         });
}

Task<Result<pb::Era>> Registry::era() { return read_record<pb::Era>(etcd_, kEraKey); }

// A damaged record may have told of a restore.
Task<Result<>> Registry::begin_era(EraCause cause, uint64_t random) {
  return update(etcd_, kEraKey, [cause, random](const Value& present) {
    const auto last = from_json<pb::Era>(kEraKey, present.value_or("{}"));
    const pb::Era era =
        next_era(last.value_or(pb::Era()), last ? cause : EraCause::restore, random);
    return to_json(kEraKey, era, present);
  });
}

Task<Result<std::vector<pb::HostRecord>>> Registry::hosts() {
  return records_in_order<pb::HostRecord>(etcd_, "hosts/", &pb::HostRecord::id);
}

Task<Result<>> Registry::update_host(uint32_t id, std::function<void(pb::HostRecord&)> change) {
  return update_record<pb::HostRecord>(etcd_, fmt::format("hosts/{}", id),
                                       [id, change = std::move(change)](pb::HostRecord& record) {
                                         record.set_id(id);
                                         change(record);
                                       });
}

// Nothing counts without the operator's order. After etcd is restored from a backup, a node that
// has left may look active again, and no other node may write its record. So two pool nodes that
// say so outvote the record; one alone could have been broken into, and only brings back the order.
Task<Result<Roster>> Registry::roster() {
  const auto retirements = co_await records_under<pb::Order>(etcd_, retirement_key(""));
  if (!retirements) co_return fail(retirements);
  auto members = co_await records_in_order<pb::PoolMember>(etcd_, "pool/", &pb::PoolMember::id);
  if (!members) co_return fail(members);

  OperatorKey& key = etcd_.operator_key();
  Roster roster;
  std::set<uint32_t> ordered_to_drain;
  std::map<uint32_t, std::set<uint32_t>> saw_leave;
  for (pb::PoolMember& member : *members) {
    for (const uint32_t id : member.has_seen_leave()) saw_leave[id].insert(member.id());
    for (const pb::Order& order : member.drain_orders() | std::views::take(kMaxDrainOrders)) {
      const std::optional<PoolNodeId> id = node_named(order.node());
      if (id && drains(key, order, order.node()) &&
          ordered_to_drain.insert(std::to_underlying(*id)).second)
        roster.orders.push_back(order);
    }
    for (const auto& departure : member.seen_departures() | std::views::take(kMaxDrainOrders))
      roster.seen_departures.push_back(departure);
    member.clear_seen_departures();
    member.clear_has_seen_leave();
    member.clear_drain_orders();
    member.clear_retired();
    // Every node journals it.
    if (member.address().size() > kMaxAddressBytes) member.clear_address();
    if (member.signature().size() > Signer::kMaxSignatureBytes) member.clear_signature();
    if (member.departure().signature().size() > Signer::kMaxSignatureBytes ||
        member.departure().starts().size() > kMaxStartsBytes ||
        member.departure().node() != member.id()) {
      member.clear_departure();
    }
  }
  std::erase_if(roster.seen_departures,
                [&](const auto& it) { return !ordered_to_drain.contains(it.node()); });
  for (pb::PoolMember& member : *members) {
    if (!ordered_to_drain.contains(member.id()) || !pb::PoolMember::State_IsValid(member.state()))
      member.clear_state();
    if (ordered_to_drain.contains(member.id()) && saw_leave.contains(member.id()))
      member.set_state(std::max(member.state(), pb::PoolMember::DRAINING));
  }
  roster.pool_members = std::move(*members);
  for (const auto& [id, reporters] : saw_leave) {
    if (reporters.size() < kReportsNeeded || !ordered_to_drain.contains(id)) continue;
    pb::PoolMember& member = find_or_add(roster.pool_members, id);
    // A node that has been started since, on an old or empty disk, may have taken catalogs again.
    // It has to finish another drain.
    if (member.state() == pb::PoolMember::DRAINING) {
      const auto record = co_await disk(node_name(PoolNodeId{id}));
      if (!record) co_return fail(record);
      if (may_have_run_since(*record, PoolNodeId{id}, roster.seen_departures)) continue;
    }
    member.set_state(pb::PoolMember::LEFT);
  }
  for (const auto& [node, order] : *retirements) {
    if (!retires(key, order, node)) continue;
    roster.retired.insert(node);
    roster.orders.push_back(order);
    const std::optional<PoolNodeId> id = node_named(node);
    if (!id) continue;
    pb::PoolMember& member = find_or_add(roster.pool_members, std::to_underlying(*id));
    member.set_retired(order.kind() == pb::Order::RETIRE);
    member.set_state(pb::PoolMember::LEFT);
  }
  co_return roster;
}

Task<Result<std::vector<pb::PoolMember>>> Registry::pool_members() {
  Result<Roster> all = co_await roster();
  if (!all) co_return fail(all);
  co_return std::move(all->pool_members);
}

bool Registry::has_drain_order(const pb::PoolMember& member) {
  return std::ranges::any_of(member.drain_orders(), [&](const pb::Order& order) {
    return drains(etcd_.operator_key(), order, node_name(PoolNodeId{member.id()}));
  });
}

// The member may not have heard of its drain yet, so the order that is there stays.
Task<Result<>> Registry::put_pool_member(pb::PoolMember member) {
  const std::string key = node_name(PoolNodeId{member.id()});
  co_return co_await update(etcd_, key, [&](const Value& present) {
    pb::PoolMember merged = member;
    if (const auto listed = from_json<pb::PoolMember>(key, present.value_or("{}"))) {
      merged.set_state(std::max(member.state(), listed->state()));
      if (listed->has_departure() && !member.has_departure())
        *merged.mutable_departure() = listed->departure();
      for (const pb::Order& order : listed->drain_orders()) {
        if (order.node() == key && !has_drain_order(merged)) *merged.add_drain_orders() = order;
      }
      if (member.has_seen_leave().empty()) keep_reports(*listed, merged);
    }
    return to_json(key, merged, present);
  });
}

Task<Result<>> Registry::put_unjoined_member(PoolNodeId node) {
  const std::string key = node_name(node);
  const Result<pb::Order> order = sign_order(etcd_.operator_key(), pb::Order::DRAIN, key);
  if (!order) co_return fail(order);
  pb::PoolMember member;
  member.set_id(std::to_underlying(node));
  member.set_state(pb::PoolMember::LEFT);
  *member.add_drain_orders() = *order;
  co_return co_await etcd_.swap(key, {}, *to_json(key, member, {}));
}

// Commands for one host share a check, or two that keep trying could void each other's for ever. A
// write that arrives late must not leave a key of a retired host behind.
Task<Result<Registry::Check>> Registry::begin_host_check(uint32_t host, uint64_t random) {
  const std::string key = check_key(host_name(host));
  const KeyValue::Guard not_retired{retirement_key(host_name(host)), {}};
  const Value own = std::to_string(random);
  if (co_await etcd_.swap_while(not_retired, key, {}, own)) co_return Check{key, own};
  const Result<Value> present = co_await etcd_.get(key);
  if (present && *present) co_return Check{key, *present};
  co_return fail(Code::unreachable,
                 "etcd did not take a change to " + key + "; run this command again");
}

// Once the key is written, an earlier command has either acted, which the members show, or never
// can.
Task<Result<Registry::Check>> Registry::begin_pool_check(std::vector<pb::PoolMember> seen,
                                                         uint64_t random) {
  const std::string own = std::to_string(random);
  const Check check{check_key("pool"), own};
  if (const Result<> begun = co_await put(etcd_, check.key, own); !begun) co_return fail(begun);
  auto members = co_await pool_members();
  if (!members) co_return fail(members);
  for (const pb::PoolMember& member : seen) {
    if (find_or_add(*members, member.id()).state() != member.state())
      co_return fail(Code::conflict,
                     "the pool has changed meanwhile, so nothing was done; run this command again");
  }
  co_return check;
}

// In this order, since a retirement erases the check afterwards.
Task<Result<>> Registry::void_check(OwnerId host) {
  const std::string name = host_name(host);
  if (const Result<> erased = co_await erase(etcd_, check_key(name)); !erased) co_return erased;
  const Result<Value> retirement = co_await etcd_.get(retirement_key(name));
  if (!retirement) co_return fail(retirement);
  if (*retirement) co_return fail(Code::unreachable, name + " has been retired");
  co_return {};
}

Task<Result<>> Registry::put_draining(pb::PoolMember member, std::optional<Check> check) {
  const std::string key = node_name(PoolNodeId{member.id()});
  const Result<pb::Order> order = sign_order(etcd_.operator_key(), pb::Order::DRAIN, key);
  if (!order) co_return fail(order);
  member.set_state(pb::PoolMember::DRAINING);
  *member.add_drain_orders() = *order;
  if (!check) co_return co_await put_pool_member(std::move(member));
  const Result<Value> present = co_await etcd_.get(key);
  if (!present) co_return fail(present);
  const auto listed = from_json<pb::PoolMember>(key, present->value_or("{}"));
  if (!listed) co_return fail(listed);
  if (listed->state() != pb::PoolMember::ACTIVE && has_drain_order(*listed)) co_return {};
  const auto desired = to_json(key, member, *present);
  if (!desired) co_return fail(desired);
  co_return co_await put_checked(etcd_, std::move(*check), key, *present, *desired);
}

bool Registry::is_retirement(const std::string& node, const Value& json) {
  const auto order = from_json<pb::Order>(retirement_key(node), json.value_or("{}"));
  return order && retires(etcd_.operator_key(), *order, node);
}

Task<Result<>> Registry::put_retirement(std::string node, std::optional<Check> check,
                                        bool has_drained) {
  const Result<pb::Order> order = sign_order(
      etcd_.operator_key(), has_drained ? pb::Order::RETIRE_DRAINED : pb::Order::RETIRE, node);
  if (!order) co_return fail(order);
  if (!check) co_return co_await restore_retirement(*order);
  const std::string key = retirement_key(node);
  const Result<> put =
      co_await put_checked(etcd_, std::move(*check), key, {}, *to_json(key, *order, {}));
  // Each signature differs, so the same order from another command is other text.
  if (put || is_retirement(node, (co_await etcd_.get(key)).value_or(Value()))) co_return {};
  co_return put;
}

Task<Result<>> Registry::restore_retirement(pb::Order order) {
  const std::string key = retirement_key(order.node());
  co_return co_await update(etcd_, key, [&](const Value& present) -> Result<Value> {
    return is_retirement(order.node(), present) ? present : to_json(key, order, {});
  });
}

// It reads the VMs' own records, so that it also finds one that the index has missed.
Task<Result<>> Registry::erase_host(uint32_t host) {
  const auto all = co_await vms();
  if (!all) co_return fail(all);
  for (const pb::VmSpec& vm : *all) {
    if (vm.owner() != host) continue;
    // No tombstone is needed, and one whose write timed out could appear after the sweep below.
    const Result<> erased = co_await erase_vm_record(vm);
    if (!erased && !failed_with(erased, Code::conflict)) co_return erased;
  }
  for (const char* folder : {"owned/", "refusals/", "removed/"}) {
    const auto listed = co_await etcd_.list(folder + host_name(host) + "/");
    if (!listed) co_return fail(listed);
    for (const auto& [key, value] : *listed) {
      if (const Result<> erased = co_await erase(etcd_, key); !erased) co_return erased;
    }
  }
  for (const char* folder : {"checks/", "disks/", "secrets/"}) {
    const Result<> erased = co_await erase(etcd_, folder + host_name(host));
    if (!erased) co_return erased;
  }
  co_return co_await erase(etcd_, fmt::format("hosts/{}", host));
}

Task<Result<std::vector<pb::VmSpec>>> Registry::vms(const std::string& name_prefix) {
  return records_in_order<pb::VmSpec>(etcd_, "vms/" + name_prefix, &pb::VmSpec::name);
}

// The index is written before a VM's record and erased after it, so it may name too many VMs but
// never too few. The record alone decides.
Task<Result<std::vector<pb::VmSpec>>> Registry::vms_of(OwnerId owner) {
  const std::string prefix = owned_prefix(owner);
  const auto index = co_await etcd_.list(prefix);
  if (!index) co_return fail(index);
  std::vector<pb::VmSpec> owned;
  for (const auto& [key, id] : *index) {
    const std::string name = key.substr(prefix.size());
    auto vm = co_await find_vm(name);
    if (failed_with(vm, Code::not_found)) continue;
    if (!vm) co_return fail(vm);
    const bool is_own = OwnerId{vm->owner()} == owner;
    // No host may change a record that names another owner, so only an operator can clear it.
    if (!is_own && std::to_string(vm->id()) == id) {
      std::ignore = etcd_.unusable_records.note<void>(
          vm_key(name), fail(Code::corrupt, "etcd's key " + vm_key(name) + " is damaged"));
    }
    if (is_own) owned.push_back(std::move(*vm));
  }
  co_return owned;
}

Task<Result<pb::VmSpec>> Registry::find_vm(std::string name) {
  const Result<Value> found = co_await etcd_.get(vm_key(name));
  if (!found) co_return fail(found);
  auto vm = etcd_.unusable_records.note(vm_key(name),
                                        from_json<pb::VmSpec>(vm_key(name), found->value_or("{}")));
  if (*found) co_return vm;
  co_return fail(Code::not_found,
                 fmt::format("there is no VM named {}; `tierswap vm ls` lists them", name));
}

// The name is nearly always free. If it is not, the record that this replaces may be that of a
// removed VM whose pages are still in the pool.
Task<Result<>> Registry::add_vm(pb::VmSpec vm) {
  const Result<> indexed = co_await put_new(etcd_, owned_key(vm), std::to_string(vm.id()));
  if (!indexed) co_return indexed;
  const std::string key = vm_key(vm.name());
  if (co_await etcd_.swap(key, {}, *to_json(key, vm, {}))) co_return {};

  const Result<pb::VmSpec> former = co_await find_vm(vm.name());
  if (!former && !failed_with(former, Code::not_found)) co_return fail(former);
  if (former && former->owner() == vm.owner() && former->id() != vm.id()) {
    const Result<> noted =
        co_await put_tombstone(OwnerId{vm.owner()}, VmId{former->id()}, vm.name());
    if (!noted) co_return noted;
  }
  co_return co_await write_vm(std::move(vm), /*is_new=*/true);
}

Task<Result<>> Registry::put_vm(pb::VmSpec vm) {
  const Result<> indexed = co_await put(etcd_, owned_key(vm), std::to_string(vm.id()));
  co_return indexed ? co_await write_vm(std::move(vm), /*is_new=*/false) : indexed;
}

Task<Result<>> Registry::write_vm(pb::VmSpec vm, bool is_new) {
  co_return co_await update(etcd_, vm_key(vm.name()), [&](const Value& present) -> Result<Value> {
    if (!present) return to_json(vm_key(vm.name()), vm, {});
    const auto holder = own_vm_named_like(vm, *present);
    if (!holder) return fail(holder);
    if (holder->id() == vm.id()) return to_json(vm_key(vm.name()), vm, present);
    // An earlier VM of this name passes none of its fields on.
    if (is_new) return to_json(vm_key(vm.name()), vm, {});
    return fail(Code::conflict, fmt::format("etcd lists another VM as {}; try again", vm.name()));
  });
}

Task<Result<std::set<VmId>>> Registry::tombstones(OwnerId owner) {
  const std::string prefix = tombstone_prefix(owner);
  const auto listed = co_await etcd_.list(prefix);
  if (!listed) co_return fail(listed);
  std::set<VmId> vms;
  for (const auto& [key, name] : *listed) {
    if (!key.starts_with(sweep_key(owner)))
      vms.insert(VmId{std::strtoull(&key[prefix.size()], nullptr, 10)});
  }
  co_return vms;
}

// Each part is true by itself, so those of an interrupted sweep may mix with the former ones.
Task<Result<pb::SweepRecord>> Registry::last_sweep(OwnerId owner) {
  const auto listed = co_await etcd_.list(tombstone_prefix(owner));
  if (!listed) co_return fail(listed);
  for (size_t parts = kMaxSweepParts; parts > 0; parts /= 2) {
    pb::SweepRecord sweep;
    for (size_t number = 0; number < parts; ++number) {
      const auto found = listed->find(sweep_key(owner, number, parts));
      if (found == listed->end()) break;
      const auto part = from_json<pb::SweepRecord>(found->first, found->second);
      if (!etcd_.unusable_records.note(found->first, part)) co_return fail(part);
      if (!part->has_last_admission()) break;
      if (number == 0 || decode(part->last_admission()) < decode(sweep.last_admission()))
        *sweep.mutable_last_admission() = part->last_admission();
      sweep.mutable_vms()->MergeFrom(part->vms());
      if (number + 1 == parts) co_return sweep;
    }
  }
  co_return pb::SweepRecord();
}

// The number of parts is a power of two. It never falls, since the most parts count as the latest.
Task<Result<>> Registry::put_sweep(OwnerId owner, pb::SweepRecord sweep) {
  const auto listed = co_await etcd_.list(tombstone_prefix(owner));
  if (!listed) co_return fail(listed);
  size_t count = kMaxSweepParts;
  while (count > 1 && !listed->contains(sweep_key(owner, 0, count))) count /= 2;
  for (; count <= kMaxSweepParts; count *= 2) {
    std::vector<pb::SweepRecord> parts(count);
    for (const uint64_t vm : sweep.vms()) parts[checksum(view_of(vm)) % count].add_vms(vm);
    if (std::ranges::any_of(parts, [](const auto& it) { return it.vms_size() > kVmsPerSweepPart; }))
      continue;
    for (size_t number = 0; number < count; ++number) {
      *parts[number].mutable_last_admission() = sweep.last_admission();
      const std::string key = sweep_key(owner, number, count);
      const Result<> written = co_await put(etcd_, key, **to_json(key, parts[number], {}));
      if (!written) co_return written;
    }
    co_return {};
  }
  co_return fail(Code::no_space, "the host has too many VMs for the record of a sweep");
}

Task<Result<>> Registry::erase_tombstone(OwnerId owner, VmId vm) {
  return erase(etcd_, tombstone_prefix(owner) + std::to_string(std::to_underlying(vm)));
}

Task<Result<>> Registry::put_tombstone(OwnerId owner, VmId vm, std::string name) {
  return put_new(etcd_, tombstone_prefix(owner) + std::to_string(std::to_underlying(vm)),
                 std::move(name));
}

Task<Result<>> Registry::erase_vm(pb::VmSpec vm) {
  const Result<> noted = co_await put_tombstone(OwnerId{vm.owner()}, VmId{vm.id()}, vm.name());
  if (!noted) co_return noted;
  co_return co_await erase_vm_record(std::move(vm));
}

// The record is nearly always as this build would write it. Assuming so saves a read.
Task<Result<>> Registry::erase_vm_record(pb::VmSpec vm) {
  const std::string key = vm_key(vm.name());
  bool name_is_free = true;
  Result<> erased = co_await etcd_.swap(key, *to_json(key, vm, {}), {});
  if (!erased) {
    erased = co_await update(etcd_, key, [&](const Value& present) -> Result<Value> {
      if (!present) return present;
      const auto holder = own_vm_named_like(vm, *present);
      if (!holder) return fail(holder);
      name_is_free = holder->id() == vm.id();
      return name_is_free ? Value() : present;
    });
  }
  if (erased && name_is_free) {
    std::ignore = co_await etcd_.swap(owned_key(vm), std::to_string(vm.id()), {});
  }
  co_return erased;
}

Task<Result<Bytes>> Registry::secret_check(OwnerId owner) {
  const auto record = co_await read_record<pb::SecretRecord>(etcd_, "secrets/" + host_name(owner));
  if (!record) co_return fail(record);
  co_return record->check();
}

Task<Result<Bytes>> Registry::claim_secret(OwnerId owner, Bytes check) {
  const std::string key = "secrets/" + host_name(owner);
  pb::SecretRecord record;
  const Result<> claimed = co_await update(etcd_, key, [&](const Value& present) -> Result<Value> {
    record.set_check(check);
    if (!present) return to_json(key, record, present);
    if (const Result<> parsed = parse_record(key, *present, record); !parsed) return fail(parsed);
    return present;
  });
  if (!claimed) co_return fail(claimed);
  co_return record.check();
}

Task<Result<pb::KeyRecord>> Registry::keys(std::string holder) {
  return read_record<pb::KeyRecord>(etcd_, "keys/" + holder);
}

Task<Result<>> Registry::put_keys(std::string holder, pb::KeyRecord keys) {
  const std::string key = "keys/" + holder;
  return update(etcd_, key, [key, keys = std::move(keys)](const Value& present) {
    return to_json(key, keys, present);
  });
}

Task<Result<pb::DiskRecord>> Registry::disk(std::string name) {
  return read_record<pb::DiskRecord>(etcd_, "disks/" + name);
}

Task<Result<std::map<std::string, pb::DiskRecord>>> Registry::disks() {
  return records_under<pb::DiskRecord>(etcd_, "disks/");
}

Task<Result<std::map<std::string, pb::DiskRecord>>> Registry::disks_in_turns(Loop& loop) {
  YieldBudget budget(loop);
  co_return co_await records_under<pb::DiskRecord>(etcd_, "disks/",
                                                   [&budget] { return budget.step(); });
}

Task<Result<std::map<PoolNodeId, pb::DiskRecord>>> Registry::pool_disks() {
  auto by_number = co_await records_under<pb::DiskRecord>(etcd_, "disks/pool/");
  if (!by_number) co_return fail(by_number);
  std::map<PoolNodeId, pb::DiskRecord> records;
  for (auto& [number, record] : *by_number) {
    if (const auto node = node_named("pool/" + number)) records.emplace(*node, std::move(record));
  }
  co_return records;
}

Task<Result<>> Registry::update_disk(std::string name,
                                     std::function<void(pb::DiskRecord&)> change) {
  return update_record(etcd_, "disks/" + name, std::move(change));
}

Task<Result<>> Registry::put_new_host(uint32_t host) {
  const Result<pb::Era> now = co_await era();
  if (!now) co_return fail(now);
  if (now->restore() == 0 || now->is_new_cluster()) co_return {};
  pb::DiskRecord record;
  *record.mutable_roll_call() = roll_call_in(*now);
  co_return co_await swap_disk(host_name(host), {}, record);
}

Task<Result<>> Registry::put_reservation(OwnerId owner, uint64_t bytes) {
  return update_disk(host_name(owner),
                     [bytes](pb::DiskRecord& record) { record.set_reservation_bytes(bytes); });
}

// etcd compares text. The first attempt assumes that this build wrote it, which saves a read. If
// another build did, the fields that this one knows decide.
Task<Result<>> Registry::swap_disk(std::string name, pb::DiskRecord expected,
                                   pb::DiskRecord desired) {
  const std::string key = "disks/" + name;
  const Value supposed = *stored_form(key, expected, {});
  const Result<> swapped = co_await etcd_.swap(key, supposed, *stored_form(key, desired, {}));
  if (!failed_with(swapped, Code::conflict)) co_return swapped;

  const Result<Value> present = co_await etcd_.get(key);
  if (!present) co_return fail(present);
  const auto record = from_json<pb::DiskRecord>(key, present->value_or("{}"));
  if (!record) co_return fail(record);
  if (!google::protobuf::util::MessageDifferencer::Equals(*record, expected)) co_return swapped;
  co_return co_await etcd_.swap(key, *present, *stored_form(key, desired, *present));
}

}  // namespace tierswap
