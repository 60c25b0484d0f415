#include "host/daemon/guest_settings.h"

#include "host/daemon/earlier_guests.h"
#include "host/daemon/tuning.h"
#include "host/pager/guest_terms.h"

namespace tierswap {

// Nothing tells a DIMM that was unplugged from one that ended with its guest, except that it ended
// earlier.
GuestParts with_dimms(const GuestRecords& records, pb::GuestRecord main, uint64_t ram_bytes) {
  std::multimap<int64_t, std::pair<std::string, pb::GuestRecord>, std::greater<>> latest_first;
  const std::map<std::string, uint64_t> by_name(main.dimms().begin(), main.dimms().end());
  for (const auto& [name, vm_id] : by_name) {
    std::optional<pb::GuestRecord> dimm = records.read(name);
    if (dimm && dimm->vm_id() != vm_id) dimm = records.read_last_run(name);
    if (!dimm || dimm->vm_id() != vm_id) continue;
    latest_first.insert({dimm->removed_at() == 0 ? INT64_MAX : dimm->removed_at(), {name, *dimm}});
  }
  uint64_t bytes = main.ram_bytes();
  GuestParts parts{std::move(main)};
  for (const auto& [end, dimm] : latest_first) {
    if (bytes + dimm.second.ram_bytes() > ram_bytes) continue;
    bytes += dimm.second.ram_bytes();
    parts.dimms.insert(dimm);
  }
  return parts;
}

GuestSettings::GuestSettings(Loop& loop, const HostConfig& config, HostControl& control)
    : loop_(loop), records_(config.socket_folder()), control_(control) {
  tasks_.spawn(record_earlier_guests(loop, config, control));
  tasks_.spawn(sweep_loop());
}

// Without a UUID, only its VM shows who a guest is.
std::optional<GuestParts> GuestSettings::recall(const std::string& guest,
                                                const pb::GuestStart& start, const pb::VmSpec& own,
                                                uint64_t ram_bytes) const {
  std::optional<pb::GuestRecord> record = records_.read_last_run(guest);
  if (!record || record->start().uuid() != start.uuid()) return std::nullopt;
  const bool had_this_vm = own.id() != 0 && is_record_of(own, *record);
  if (start.uuid().empty() && (!had_this_vm || !start.source().empty())) return std::nullopt;
  if (had_this_vm) {
    record->set_vm_id(own.id());
    record->mutable_limits()->MergeFrom(limits_in(own));
  }
  return with_dimms(records_, std::move(*record), ram_bytes);
}

Task<Result<>> GuestSettings::apply(pb::VmStatus vm, pb::GuestRecord record, pb::GuestTerms terms) {
  const pb::VmSpec& spec = vm.spec();
  keep_rate_of(spec, record);
  if (const uint64_t rate = record.limits().swap_rate_bytes(); rate != spec.swap_rate_bytes()) {
    if (const Result<> set = co_await control_.set_rate_at_start(spec, rate); !set) co_return set;
  }
  record.set_vm_id(spec.id());
  if (const Result<> written = records_.write_at_start(spec.name(), record); !written)
    co_return written;
  control_.recent_guests().note_start(guest_name_of(spec.name()));
  *terms.mutable_limits() = record.limits();
  co_return record.ram_bytes() > 0 ? leave_terms(vm.sockets().memory(), terms) : Result<>();
}

Result<> GuestSettings::note_dimm(const std::string& guest, const pb::VmSpec& dimm) const {
  return records_.update(guest, std::bind_front(list_dimm, dimm));
}

Task<> GuestSettings::sweep_loop() {
  for (;;) {
    co_await loop_.sleep(tuning::kGuestRecordSweepInterval);
    const pb::HostStatus now = co_await control_.status();
    std::set<std::string> in_use = control_.recent_guests().running();
    for (const pb::VmStatus& vm : now.shard().vms()) in_use.insert(vm.spec().name());
    if (now.shard().serving()) records_.sweep(in_use);
  }
}

}  // namespace tierswap
