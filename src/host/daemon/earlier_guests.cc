#include "host/daemon/earlier_guests.h"

#include <spdlog/spdlog.h>

#include "host/daemon/guest_limits.h"
#include "host/daemon/tuning.h"
#include "host/daemon/vm_sockets.h"

namespace tierswap {
namespace {

struct PagedVm {
  const pb::VmStatus& status;
  ClientProcess hypervisor;
};

// A pager reports a weight as soon as it knows its guest's limits.
bool shows_limits(const pb::VmStatus& vm) { return vm.memory().weight() > 0; }

std::string uuid_of(const ClientProcess& qemu) {
  const std::vector<std::string> words = qemu.command_line();
  for (size_t i = 1; i < words.size(); ++i) {
    if (words[i - 1] == "-uuid" || words[i - 1] == "--uuid") return words[i];
  }
  return {};
}

// It leaves out those that are the defaults.
pb::VmLimits limits_shown_by(const pb::VmStatus& vm, uint64_t ram_bytes, Sharing sharing) {
  pb::VmLimits limits = limits_in(vm.spec());
  limits.set_resident_bytes(vm.resident_limit_bytes());
  MemoryShare defaults;
  const ResidentLimits plain{static_cast<uint32_t>(vm.resident_limit_bytes() / kPageSize)};
  plain.describe(defaults, static_cast<int64_t>(ram_bytes / kPageSize), limits.quota_bytes(),
                 sharing);
  const pb::GuestMemoryStatus& shown = vm.memory();
  if (std::cmp_not_equal(shown.minimum_bytes() / kPageSize, defaults.minimum))
    limits.set_minimum_bytes(shown.minimum_bytes());
  if (std::cmp_not_equal(shown.maximum_bytes() / kPageSize, defaults.maximum))
    limits.set_maximum_bytes(shown.maximum_bytes());
  if (shown.weight() != defaults.weight) limits.set_weight(shown.weight());
  return limits;
}

Result<> add_missing_record(const GuestRecords& records, const PagedVm& vm, Sharing sharing) {
  const pb::VmSpec& spec = vm.status.spec();
  if (!records.lacks(spec.name())) return {};
  pb::GuestRecord record;
  record.mutable_start()->set_uuid(uuid_of(vm.hypervisor));
  record.set_ram_bytes(ram_bytes_attached(vm.status.sockets(), vm.hypervisor));
  if (record.start().uuid().empty() || record.ram_bytes() == 0) return {};
  record.set_vm_id(spec.id());
  *record.mutable_limits() = limits_shown_by(vm.status, record.ram_bytes(), sharing);
  return records.write_at_start(spec.name(), record);
}

Result<> list_if_dimm(const GuestRecords& records, const PagedVm& vm, const PagedVm& main) {
  const pb::VmSpec& spec = vm.status.spec();
  if (!is_transient(spec) || !vm.hypervisor.is_same(main.hypervisor) ||
      !spec.name().starts_with(guest_name_of(main.status.spec().name()) + '.')) {
    return {};
  }
  const std::optional<pb::GuestRecord> of_main = records.read(main.status.spec().name());
  if (!of_main || of_main->dimms().contains(guest_name_of(spec.name()))) return {};
  // Any update gives a record its VM's id.
  if (const Result<> named = records.update(spec, [](pb::GuestRecord&) {}); !named) return named;
  return records.update(main.status.spec(), std::bind_front(list_dimm, spec));
}

// Returns false if it must be tried again.
Task<bool> apply_pending_limits(const GuestRecords& records, HostControl& control,
                                const pb::VmStatus& vm) {
  const pb::VmSpec& spec = vm.spec();
  std::optional<pb::GuestRecord> record = records.read(spec.name());
  if (!record || !record->is_pending() || !is_record_of(spec, *record)) co_return true;
  if (record->ram_bytes() > 0 && !shows_limits(vm)) co_return false;
  keep_rate_of(spec, *record);
  pb::Request request;
  pb::VmLimits& limits = *request.mutable_set_vm() = record->limits();
  limits.set_name(spec.name());
  limits.set_id(spec.id());
  limits.clear_quota_bytes();  // It has had these two from its start.
  limits.clear_resident_bytes();
  // It gives way to an operator's change, and overtakes none.
  const RequestTime sent{.ticket = control.now(), .arrival = Time::min()};
  const Result<pb::Reply> set = co_await control.change(std::move(request), sent);
  for (const Code passing : {Code::unreachable, Code::conflict, Code::fenced}) {
    if (failed_with(set, passing)) co_return false;
  }
  if (!set) spdlog::error("VM {} lacks its guest's limits: {}", spec.name(), set.error().message);
  co_return records.update(spec, &pb::GuestRecord::clear_is_pending).has_value();
}

}  // namespace

Task<> record_earlier_guests(Loop& loop, const HostConfig& config, HostControl& control) {
  const GuestRecords records(config.socket_folder());
  const Sharing sharing = parse_sharing(config.sharing).value_or(Sharing::none);
  for (bool is_done = false; !is_done;) {
    co_await loop.sleep(tuning::kEarlierGuestPollInterval);
    const pb::HostStatus now = co_await control.status();
    is_done = now.shard().serving();
    std::vector<PagedVm> paged;
    for (const pb::VmStatus& vm : now.shard().vms()) {
      if (!shows_limits(vm)) {
        is_done &= !vm.cut_off() && vm.resident_limit_bytes() == 0;
      } else if (const std::optional<ClientProcess> guest = memory_guest_of(vm.sockets())) {
        paged.push_back({vm, *guest});
      }
    }
    for (const PagedVm& vm : paged) {
      is_done &= add_missing_record(records, vm, sharing).has_value();
      for (const PagedVm& main : paged) is_done &= list_if_dimm(records, vm, main).has_value();
    }
    for (const pb::VmStatus& vm : now.shard().vms())
      is_done &= co_await apply_pending_limits(records, control, vm);
  }
}

}  // namespace tierswap
