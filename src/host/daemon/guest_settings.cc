#include "host/daemon/guest_settings.h"

#include <spdlog/spdlog.h>

#include "host/daemon/tuning.h"
#include "host/pager/pager.h"

namespace tierswap {
namespace {

pb::VmLimits changes_between(const pb::VmLimits& before, pb::VmLimits now) {
  if (now.quota_bytes() == before.quota_bytes()) now.clear_quota_bytes();
  if (now.resident_bytes() == before.resident_bytes()) now.clear_resident_bytes();
  if (now.minimum_bytes() == before.minimum_bytes()) now.clear_minimum_bytes();
  if (now.maximum_bytes() == before.maximum_bytes()) now.clear_maximum_bytes();
  if (now.weight() == before.weight()) now.clear_weight();
  if (now.swap_rate_bytes() == before.swap_rate_bytes()) now.clear_swap_rate_bytes();
  return now;
}

Result<pb::VmLimits> completed(pb::VmLimits limits, uint64_t ram_bytes, double overcommit) {
  const auto share = static_cast<uint64_t>(static_cast<double>(ram_bytes) / overcommit);
  const uint64_t most = limits.maximum_bytes() > 0 ? limits.maximum_bytes() : ram_bytes;
  if (limits.resident_bytes() == 0)
    limits.set_resident_bytes(std::max(std::min(share, most), limits.minimum_bytes()));
  limits.set_resident_bytes(limits.resident_bytes() / kPageSize * kPageSize);

  const auto pages = static_cast<uint32_t>(divide_up(ram_bytes, kPageSize));
  const Result<ResidentLimits> checked = changed_limits({}, limits, pages);
  if (!checked) return fail(checked);
  pb::VmSpec vm;
  vm.set_size_bytes(ram_bytes);
  vm.set_quota_bytes(limits.quota_bytes());
  if (limits.quota_bytes() == 0 || !Pager::admit(vm, pages, checked->entitlement)) {
    limits.set_quota_bytes((pages - checked->entitlement) * kPageSize +
                           round_up(ram_bytes / tuning::kTransientSpareQuotaDivisor, kPageSize));
  }
  limits.set_quota_bytes(std::min(limits.quota_bytes(), ram_bytes));
  return limits;
}

// Only a zero that the domain names lifts a rate, which may be the operator's.
bool lacks_rate(const pb::VmSpec& vm, const pb::GuestRecord& guest) {
  const uint64_t rate = guest.limits().swap_rate_bytes();
  return (rate != 0 || guest.start().limits().has_swap_rate_bytes()) &&
         rate != vm.swap_rate_bytes();
}

bool concerns_pager(const pb::VmLimits& limits) {
  return limits.minimum_bytes() > 0 || limits.maximum_bytes() > 0 || limits.weight() > 0;
}

}  // namespace

void scale_to(uint64_t ram_bytes, pb::GuestRecord& record) {
  if (record.ram_bytes() == 0 || record.ram_bytes() == ram_bytes) return;
  const double factor = static_cast<double>(ram_bytes) / static_cast<double>(record.ram_bytes());
  const auto scaled = [factor](uint64_t bytes) {
    return round_up(static_cast<uint64_t>(static_cast<double>(bytes) * factor), kPageSize);
  };
  pb::VmLimits& limits = *record.mutable_limits();
  limits.set_quota_bytes(scaled(limits.quota_bytes()));
  limits.set_resident_bytes(scaled(limits.resident_bytes()));
  limits.set_minimum_bytes(scaled(limits.minimum_bytes()));
  limits.set_maximum_bytes(scaled(limits.maximum_bytes()));
}

pb::VmLimits limits_for_disk(const pb::GuestStart& start,
                             const std::optional<pb::GuestRecord>& former) {
  if (!former) return start.limits();
  pb::VmLimits limits = former->limits();
  limits.MergeFrom(changes_between(former->start().limits(), start.limits()));
  return limits;
}

Result<pb::VmLimits> limits_for_ram(const pb::GuestStart& start,
                                    const std::optional<pb::GuestRecord>& former,
                                    uint64_t ram_bytes, double overcommit) {
  const Result<pb::VmLimits> kept =
      completed(limits_for_disk(start, former), ram_bytes, overcommit);
  return kept ? kept : completed(start.limits(), ram_bytes, overcommit);
}

GuestSettings::GuestSettings(Loop& loop, const HostConfig& config, HostControl& control)
    : loop_(loop), records_(config.socket_folder()), control_(control), started_(loop) {
  tasks_.spawn(apply_loop());
}

std::optional<pb::GuestRecord> GuestSettings::recall(const std::string& guest,
                                                     const std::string& uuid) const {
  std::optional<pb::GuestRecord> record = records_.read(guest);
  return record && record->start().uuid() == uuid ? record : std::nullopt;
}

Task<Result<>> GuestSettings::apply(pb::VmSpec vm, pb::GuestStart start, pb::VmLimits limits,
                                    uint64_t ram_bytes) {
  pb::GuestRecord record;
  *record.mutable_start() = start;
  *record.mutable_limits() = limits;
  record.set_ram_bytes(ram_bytes);
  record.set_is_pending(concerns_pager(limits));
  if (lacks_rate(vm, record)) {
    pb::Request request;
    request.mutable_set_vm()->set_name(vm.name());
    request.mutable_set_vm()->set_swap_rate_bytes(limits.swap_rate_bytes());
    const Result<pb::Reply> set = co_await control_.change(std::move(request));
    // A rate needs etcd, and a start must not.
    if (!set && !failed_with(set, Code::unreachable)) co_return fail(set);
    if (!set) record.set_is_pending(true);
  }
  may_have_pending_ |= record.is_pending();
  if (record.is_pending()) started_.notify();
  co_return records_.write(vm.name(), record);
}

Task<> GuestSettings::apply_loop() {
  for (Time next_sweep = Time::min();;) {
    co_await loop_.sleep(tuning::kPendingLimitsPollInterval);
    may_have_pending_ = false;
    const pb::HostStatus now = co_await control_.status();
    if (!now.shard().serving()) continue;
    std::set<std::string> names;
    for (const pb::VmStatus& vm : now.shard().vms()) {
      names.insert(vm.spec().name());
      if (!co_await try_apply(vm)) may_have_pending_ = true;
    }
    if (loop_.now() >= next_sweep) {
      records_.sweep(names);
      next_sweep = loop_.now() + tuning::kGuestRecordSweepInterval;
    }
    if (!may_have_pending_) co_await started_.wait(next_sweep);
  }
}

// Returns false if it must be tried again.
Task<bool> GuestSettings::try_apply(pb::VmStatus vm) {
  const std::string& name = vm.spec().name();
  std::optional<pb::GuestRecord> record = records_.read(name);
  if (!record || !record->is_pending()) co_return true;
  if (vm.resident_limit_bytes() == 0 && concerns_pager(record->limits())) co_return false;
  pb::Request request;
  pb::VmLimits& limits = *request.mutable_set_vm();
  limits.set_name(name);
  limits.set_id(vm.spec().id());
  limits.set_minimum_bytes(record->limits().minimum_bytes());
  limits.set_maximum_bytes(record->limits().maximum_bytes());
  limits.set_weight(record->limits().weight());
  if (lacks_rate(vm.spec(), *record))
    limits.set_swap_rate_bytes(record->limits().swap_rate_bytes());
  const Result<pb::Reply> set = co_await control_.change(std::move(request));
  if (failed_with(set, Code::unreachable) || failed_with(set, Code::conflict)) co_return false;
  if (!set) spdlog::error("VM {} lacks its guest's limits: {}", name, set.error().message);
  record = records_.read(name);
  if (record) record->set_is_pending(false);
  co_return !record || records_.write(name, *record);
}

}  // namespace tierswap
