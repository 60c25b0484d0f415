#include "host/daemon/transient_vms.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include "attach/protocol.h"
#include "host/daemon/tuning.h"

namespace tierswap {
namespace {

constexpr char kHostSeparator = '@';

std::vector<pb::VmStatus> transient_vms_in(const pb::HostStatus& host) {
  std::vector<pb::VmStatus> vms;
  const pb::ShardStatus& shard = host.shard();
  for (const pb::VmStatus& vm : shard.vms()) {
    if (vm.spec().name().contains(kHostSeparator)) vms.push_back(vm);
  }
  return vms;
}

// A removal loses the guest's memory, so any doubt counts as a guest. `in_use` alone would not do:
// it is false for a VM whose sockets this daemon has failed to open.
bool may_have_guest(const pb::VmStatus& vm) {
  const Fd lock(::open(attach::lock_path(vm.sockets().memory()).c_str(), O_RDWR | O_CLOEXEC));
  return lock ? attach::is_locked(lock) : errno != ENOENT;
}

}  // namespace

TransientVms::TransientVms(Loop& loop, const HostConfig& config, HostControl& control)
    : loop_(loop), config_(config), control_(control), admitted_(loop) {
  tasks_.spawn(remove_abandoned());
}

Task<Result<std::string>> TransientVms::admit(std::string guest, uint64_t ram_bytes,
                                              uint64_t resident_bytes) {
  if (const Result<> plain = check_vm_name(guest); !plain) co_return fail(plain);
  const std::string name = fmt::format("{}{}{}", guest, kHostSeparator, config_.id);
  for (const pb::VmStatus& earlier : transient_vms_in(co_await control_.status())) {
    if (earlier.spec().name() != name) continue;
    if (may_have_guest(earlier)) {
      co_return fail(Code::conflict, fmt::format("a guest named {} runs on this host", guest));
    }
    if (const Result<> removed = co_await remove(earlier.spec()); !removed) co_return fail(removed);
  }

  const uint64_t swapped_bytes = ram_bytes - std::min(ram_bytes, resident_bytes);
  const uint64_t spare_bytes = ram_bytes / tuning::kTransientSpareQuotaDivisor;
  pb::Request request;
  request.mutable_add_vm()->set_name(name);
  request.mutable_add_vm()->set_size_bytes(ram_bytes);
  request.mutable_add_vm()->set_quota_bytes(
      std::min(ram_bytes, round_up(swapped_bytes + spare_bytes, kPageSize)));
  const Result<pb::Reply> added = co_await control_.change(std::move(request));
  ++admissions_;
  admitted_.notify();
  if (!added) co_return fail(added);
  co_return added->vm_sockets().memory();
}

// A VM is memory from the moment that a guest attaches. Until then its guest may still be starting.
Task<> TransientVms::remove_abandoned() {
  for (std::map<uint64_t, Time> first_seen;;) {
    co_await loop_.sleep(tuning::kTransientVmPollInterval);
    const uint64_t admissions = admissions_;
    const pb::HostStatus now = co_await control_.status();
    std::map<uint64_t, Time> seen;
    for (const pb::VmStatus& vm : transient_vms_in(now)) {
      const Time since = first_seen.try_emplace(vm.spec().id(), loop_.now()).first->second;
      seen[vm.spec().id()] = since;
      const bool may_be_starting =
          !vm.spec().is_memory() && loop_.now() < since + tuning::kTransientVmStartTimeout;
      if (may_be_starting || may_have_guest(vm)) continue;
      if (co_await remove(vm.spec())) {
        spdlog::info("removed VM {}, whose guest has ended", vm.spec().name());
      }
    }
    first_seen = std::move(seen);
    if (!first_seen.empty() || !now.shard().serving()) continue;
    while (admissions_ == admissions) co_await admitted_.wait();
  }
}

Task<Result<>> TransientVms::remove(pb::VmSpec vm) {
  pb::Request request;
  request.mutable_remove_vm()->set_name(vm.name());
  request.mutable_remove_vm()->set_id(vm.id());
  const Result<pb::Reply> removed = co_await control_.change(std::move(request));
  if (!removed && !failed_with(removed, Code::not_found)) co_return fail(removed);
  co_return {};
}

}  // namespace tierswap
