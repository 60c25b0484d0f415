#include "host/daemon/transient_vms.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include "attach/protocol.h"
#include "attach/swap_disk.h"
#include "base/deferred.h"
#include "host/daemon/tuning.h"
#include "host/swap/vm_mode.h"

namespace tierswap {
namespace {

std::vector<pb::VmStatus> transient_vms_in(const pb::HostStatus& host) {
  std::vector<pb::VmStatus> vms;
  const pb::ShardStatus& shard = host.shard();
  for (const pb::VmStatus& vm : shard.vms()) {
    if (is_transient(vm.spec())) vms.push_back(vm);
  }
  return vms;
}

}  // namespace

bool may_have_guest(const pb::VmStatus& vm) {
  const std::array files{attach::lock_path(vm.sockets().memory()),
                         attach::blocker_path(vm.sockets().nbd())};
  return std::ranges::any_of(files, [](const std::string& file) {
    const Fd lock(::open(file.c_str(), O_RDWR | O_CLOEXEC));
    return lock ? attach::is_locked(lock) : errno != ENOENT;
  });
}

TransientVms::TransientVms(Loop& loop, const HostConfig& config, HostControl& control)
    : loop_(loop), config_(config), control_(control), admitted_(loop) {
  tasks_.spawn(remove_abandoned());
}

std::string TransientVms::name_for(const std::string& guest) const {
  return fmt::format("{}{}{}", guest, kTransientMark, config_.id);
}

// A launcher repeats its request for as long as the answer is `unreachable`.
Task<Result<pb::VmSockets>> TransientVms::admit(Guest guest) {
  if (const Result<> plain = check_vm_name(guest.name); !plain) co_return fail(plain);
  const std::string name = name_for(guest.name);
  const Time began = loop_.now();
  const Result<pb::VmSockets> added = co_await try_admit(name, guest);
  std::erase_if(failures_, [&](const auto& each) {
    return each.second.last < began - tuning::kTransientVmAdmissionTimeout;
  });
  const auto earlier = failures_.extract(name);
  if (!failed_with(added, Code::unreachable)) co_return added;
  const Time first = earlier ? earlier.mapped().first : began;
  if (is_restart(name, guest)) {
    removals_[name] = loop_.now();
  } else if (loop_.now() - first >= tuning::kTransientVmAdmissionTimeout) {
    co_return fail(
        Code::conflict,
        fmt::format("the host cannot add a VM for this guest: {}. Try again once `tierswap "
                    "status` is healthy",
                    added.error().message));
  }
  failures_[name] = {first, loop_.now()};
  co_return added;
}

bool TransientVms::is_restart(const std::string& vm, const Guest& guest) {
  std::erase_if(removals_, [this](const auto& removal) {
    return removal.second < loop_.now() - tuning::kTransientVmReturnTime;
  });
  return !guest.runs_elsewhere && removals_.contains(vm);
}

Task<Result<pb::VmSockets>> TransientVms::try_admit(std::string name, Guest guest) {
  if (admitting_ == tuning::kConcurrentAdmissions)
    co_return fail(Code::unreachable, "it is busy admitting other guests, which needs etcd");
  ++admitting_;
  const Deferred done([this] { --admitting_; });
  for (const pb::VmStatus& earlier : transient_vms_in(co_await control_.status())) {
    if (earlier.spec().name() != name) continue;
    if (may_have_guest(earlier)) {
      co_return fail(Code::conflict, fmt::format("a guest named {} runs on this host", guest.name));
    }
    if (const Result<> removed = co_await remove(earlier.spec()); !removed) co_return fail(removed);
  }

  pb::Request request;
  request.mutable_add_vm()->set_name(name);
  request.mutable_add_vm()->set_size_bytes(guest.size_bytes);
  request.mutable_add_vm()->set_quota_bytes(guest.quota_bytes);
  request.set_is_restart(is_restart(name, guest));
  const Result<pb::Reply> added = co_await control_.change(std::move(request));
  ++admissions_;
  admitted_.notify();
  if (!added) co_return fail(added);
  launchers_[added->vm_sockets().vm_id()] = guest.launcher;
  co_return added->vm_sockets();
}

// A VM's guest may still be starting until it has been seen, or has attached as memory.
Task<> TransientVms::remove_abandoned() {
  for (std::map<uint64_t, Time> start_deadlines;;) {
    co_await loop_.sleep(tuning::kTransientVmPollInterval);
    const uint64_t admissions = admissions_;
    const pb::HostStatus now = co_await control_.status();
    const std::map<uint64_t, Time> earlier = std::exchange(start_deadlines, {});
    for (const pb::VmStatus& vm : transient_vms_in(now)) {
      const uint64_t id = vm.spec().id();
      Time& deadline = start_deadlines[id];
      deadline =
          earlier.contains(id) ? earlier.at(id) : loop_.now() + tuning::kTransientVmStartTimeout;
      const bool has_failed = launchers_.contains(id) && !launchers_.at(id).may_be_alive();
      const bool has_guest = may_have_guest(vm);
      if (has_guest || has_failed || vm.spec().is_memory()) deadline = Time::min();
      if (has_guest || loop_.now() < deadline) continue;
      if (co_await remove(vm.spec())) {
        spdlog::info("removed VM {}, whose guest has ended", vm.spec().name());
      }
    }
    if (!start_deadlines.empty() || !now.shard().serving()) continue;
    while (admissions_ == admissions) co_await admitted_.wait();
  }
}

Task<Result<>> TransientVms::remove(pb::VmSpec vm) {
  pb::Request request;
  request.mutable_remove_vm()->set_name(vm.name());
  request.mutable_remove_vm()->set_id(vm.id());
  request.mutable_remove_vm()->set_is_abandoned(true);
  removals_[vm.name()] = loop_.now();  // Its guest may restart before the removal has ended.
  const Result<pb::Reply> removed = co_await control_.change(std::move(request));
  removals_[vm.name()] = loop_.now();
  if (!removed && !failed_with(removed, Code::not_found)) co_return fail(removed);
  launchers_.erase(vm.id());
  co_return {};
}

}  // namespace tierswap
