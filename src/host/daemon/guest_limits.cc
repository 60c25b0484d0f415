#include "host/daemon/guest_limits.h"

#include "host/daemon/tuning.h"
#include "host/pager/memory_endpoint.h"

namespace tierswap {
namespace {

uint32_t pages_in(uint64_t bytes) { return static_cast<uint32_t>(divide_up(bytes, kPageSize)); }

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

  const uint32_t pages = pages_in(ram_bytes);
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

// A size as the pager takes it: in whole pages, and no more than the RAM.
uint64_t in_force(uint64_t bytes, const pb::GuestRecord& record) {
  return std::min(bytes, record.ram_bytes()) / kPageSize * kPageSize;
}

// The same limits, with a minimum and a maximum also where those were left to the defaults.
pb::VmLimits spelt_out(const pb::GuestRecord& record) {
  pb::VmLimits limits = record.limits();
  const auto pages = [&](uint64_t bytes) { return pages_in(in_force(bytes, record)); };
  const ResidentLimits named{pages(limits.resident_bytes()), pages(limits.minimum_bytes()),
                             pages(limits.maximum_bytes())};
  MemoryShare share;
  named.describe(share, pages(record.ram_bytes()), limits.quota_bytes(), Sharing::all);
  limits.set_quota_bytes(in_force(limits.quota_bytes(), record));
  limits.set_resident_bytes(share.entitlement * kPageSize);
  limits.set_minimum_bytes(share.minimum * kPageSize);
  limits.set_maximum_bytes(share.maximum * kPageSize);
  return limits;
}

// The weight and the swap rate stay the guest's own. An operator's VM would keep a sum of rates for
// later guests too.
void add_part(const pb::GuestRecord& part, pb::GuestRecord& whole) {
  const pb::VmLimits first = spelt_out(whole);
  const pb::VmLimits second = spelt_out(part);
  pb::VmLimits& sum = *whole.mutable_limits();
  sum.set_quota_bytes(first.quota_bytes() + second.quota_bytes());
  sum.set_resident_bytes(first.resident_bytes() + second.resident_bytes());
  if (sum.minimum_bytes() > 0 || part.limits().minimum_bytes() > 0)
    sum.set_minimum_bytes(first.minimum_bytes() + second.minimum_bytes());
  if (sum.maximum_bytes() > 0 || part.limits().maximum_bytes() > 0)
    sum.set_maximum_bytes(first.maximum_bytes() + second.maximum_bytes());
  if (sum.weight() == 0) sum.set_weight(second.weight());
  whole.set_ram_bytes(whole.ram_bytes() + part.ram_bytes());
}

Result<pb::GuestRecord> plan_part(std::optional<pb::GuestRecord> model, uint64_t ram_bytes,
                                  double overcommit) {
  if (model) scale_to(ram_bytes, *model);
  return plan_ram({}, model, ram_bytes, overcommit);
}

std::optional<pb::GuestRecord> joined_dimms(const GuestParts& parts) {
  std::optional<pb::GuestRecord> all;
  for (const auto& [name, dimm] : parts.dimms) {
    const uint64_t rate = all ? all->limits().swap_rate_bytes() : 0;
    if (all) add_part(dimm, *all);
    if (!all) all = dimm;
    all->mutable_limits()->set_swap_rate_bytes(rate + dimm.limits().swap_rate_bytes());
  }
  return all;
}

}  // namespace

pb::GuestRecord joined(const GuestParts& parts) {
  pb::GuestRecord whole;
  *whole.mutable_start() = parts.main.start();
  *whole.mutable_limits() = parts.main.limits();
  whole.set_ram_bytes(parts.main.ram_bytes());
  for (const auto& [name, dimm] : parts.dimms) add_part(dimm, whole);
  return whole;
}

void scale_to(uint64_t ram_bytes, pb::GuestRecord& record) {
  if (record.ram_bytes() == 0 || record.ram_bytes() == ram_bytes) return;
  const double factor = static_cast<double>(ram_bytes) / static_cast<double>(record.ram_bytes());
  const auto scaled = [&](uint64_t bytes) {
    return round_up(static_cast<uint64_t>(static_cast<double>(in_force(bytes, record)) * factor),
                    kPageSize);
  };
  pb::VmLimits& limits = *record.mutable_limits();
  limits.set_quota_bytes(scaled(limits.quota_bytes()));
  limits.set_resident_bytes(scaled(limits.resident_bytes()));
  limits.set_minimum_bytes(scaled(limits.minimum_bytes()));
  limits.set_maximum_bytes(scaled(limits.maximum_bytes()));
  record.set_ram_bytes(ram_bytes);
}

pb::GuestRecord plan_disk(const pb::GuestStart& start,
                          const std::optional<pb::GuestRecord>& former) {
  pb::GuestRecord record;
  *record.mutable_start() = start;
  *record.mutable_limits() = former ? former->limits() : start.limits();
  if (former)
    record.mutable_limits()->MergeFrom(changes_between(former->start().limits(), start.limits()));
  return record;
}

Result<pb::GuestRecord> plan_ram(const pb::GuestStart& start,
                                 const std::optional<pb::GuestRecord>& former, uint64_t ram_bytes,
                                 double overcommit) {
  pb::GuestRecord record = plan_disk(start, former);
  record.set_ram_bytes(ram_bytes);
  pb::VmLimits& wanted = *record.mutable_limits();
  // A bound that the domain now names may conflict with another that the guest had.
  if (!completed(wanted, ram_bytes, overcommit)) {
    wanted.set_resident_bytes(start.limits().resident_bytes());
    wanted.set_minimum_bytes(start.limits().minimum_bytes());
    wanted.set_maximum_bytes(start.limits().maximum_bytes());
  }
  const Result<pb::VmLimits> limits = completed(wanted, ram_bytes, overcommit);
  if (!limits) return fail(limits);
  wanted = *limits;
  return record;
}

Result<pb::GuestRecord> plan_dimm(std::optional<pb::GuestRecord> model, uint64_t ram_bytes,
                                  double overcommit) {
  if (model && model->ram_bytes() > 0 && model->limits().swap_rate_bytes() > 0) {
    const double rate = static_cast<double>(model->limits().swap_rate_bytes()) *
                        static_cast<double>(ram_bytes) / static_cast<double>(model->ram_bytes());
    model->mutable_limits()->set_swap_rate_bytes(static_cast<uint64_t>(
        std::clamp<double>(rate, tuning::kMinSwapRateBytes, tuning::kMaxSwapRateBytes)));
  }
  return plan_part(std::move(model), ram_bytes, overcommit);
}

Result<> check_consistent(const pb::VmLimits& limits) {
  const Result<pb::VmLimits> whole = completed(limits, kMaxVmBytes, /*overcommit=*/1);
  return whole ? Result<>() : fail(whole);
}

bool can_hold(const pb::VmSpec& vm, const pb::GuestRecord& guest) {
  const uint32_t entitlement = pages_in(in_force(guest.limits().resident_bytes(), guest));
  return Pager::admit(vm, pages_in(guest.ram_bytes()), entitlement).has_value();
}

std::optional<Division> divide(const pb::GuestRecord& whole, const pb::VmSpec& own,
                               const std::optional<GuestParts>& last, double overcommit) {
  const uint64_t ram_bytes = whole.ram_bytes();
  const uint64_t dimm_bytes = whole.start().dimm_bytes();
  if (dimm_bytes == 0 || dimm_bytes >= ram_bytes) return std::nullopt;
  const bool was_divided =
      last && last->main.vm_id() == own.id() && last->main.ram_bytes() < ram_bytes;
  // Without the quota that its DIMMs had, the guest could need more DRAM than before.
  if (can_hold(own, whole) && (!was_divided || own.quota_bytes() >= ram_bytes)) return std::nullopt;

  const uint64_t own_bytes =
      std::max(ram_bytes - dimm_bytes, was_divided ? last->main.ram_bytes() : 0);
  std::optional<pb::GuestRecord> model = whole;
  std::optional<pb::GuestRecord> model_of_dimms;
  if (was_divided) {
    const Result<pb::GuestRecord> before = plan_part(joined(*last), ram_bytes, overcommit);
    if (before && before->limits().SerializeAsString() == whole.limits().SerializeAsString()) {
      model = last->main;
      model_of_dimms = joined_dimms(*last);
    }
  }
  Result<pb::GuestRecord> first = plan_part(model, own_bytes, overcommit);
  if (!first || !can_hold(own, *first)) return std::nullopt;
  *first->mutable_start() = whole.start();
  keep_rate_of(own, *first);
  const Result<pb::GuestRecord> second =
      plan_dimm(model_of_dimms.value_or(*first), ram_bytes - own_bytes, overcommit);
  if (!second) return std::nullopt;
  return Division{*first, *second};
}

// Only a zero that the domain names lifts a rate, which may be the operator's.
void keep_rate_of(const pb::VmSpec& vm, pb::GuestRecord& guest) {
  if (guest.limits().swap_rate_bytes() == 0 && !guest.start().limits().has_swap_rate_bytes())
    guest.mutable_limits()->set_swap_rate_bytes(vm.swap_rate_bytes());
}

}  // namespace tierswap
