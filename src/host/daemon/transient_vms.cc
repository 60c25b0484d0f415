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

// A launcher repeats its request for as long as the answer is `unreachable`.
Task<Result<pb::VmStatus>> TransientVms::admit(Guest guest) {
  if (const Result<> plain = check_vm_name(guest.name); !plain) co_return fail(plain);
  const std::string name = fmt::format("{}{}{}", guest.name, kTransientMark, config_.id);
  const Time began = loop_.now();
  const Result<pb::VmStatus> added = co_await try_admit(name, guest);
  std::erase_if(failures_, [&](const auto& each) {
    return each.second.last < began - tuning::kTransientVmAdmissionTimeout;
  });
  const auto earlier = failures_.extract(name);
  if (!failed_with(added, Code::unreachable)) co_return added;
  const Time first = earlier ? earlier.mapped().first : began;
  if (is_restart(guest)) {
    control_.recent_guests().note_end(guest.domain);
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

bool TransientVms::is_restart(const Guest& guest) {
  return guest.arrival == Arrival::start && control_.recent_guests().has_just_ended(guest.domain);
}

Task<Result<pb::VmStatus>> TransientVms::try_admit(std::string name, Guest guest) {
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

  const Result<pb::VmStatus> added = co_await add(name, guest);
  if (!failed_with(added, Code::no_space)) co_return added;
  // VMs whose guests have just ended may have had the room, such as those of this one's DIMMs.
  for (const pb::VmStatus& vm : transient_vms_in(co_await control_.status())) {
    if (has_started_or_failed(vm) && !may_have_guest(vm)) std::ignore = co_await remove(vm.spec());
  }
  co_return co_await add(name, guest);
}

Task<Result<pb::VmStatus>> TransientVms::add(std::string name, Guest guest) {
  pb::VmStatus vm;
  pb::VmSpec& spec = *vm.mutable_spec();
  spec.set_name(name);
  spec.set_size_bytes(guest.size_bytes);
  spec.set_quota_bytes(guest.limits.quota_bytes());
  spec.set_swap_rate_bytes(guest.limits.swap_rate_bytes());
  pb::Request request;
  *request.mutable_add_vm() = spec;
  request.set_is_restart(is_restart(guest));
  const Result<pb::Reply> added = co_await control_.change(std::move(request));
  ++admissions_;
  admitted_.notify();
  if (!added) co_return fail(added);
  *vm.mutable_sockets() = added->vm_sockets();
  spec.set_id(vm.sockets().vm_id());
  guests_[spec.id()] = guest;
  co_return vm;
}

bool TransientVms::has_started_or_failed(const pb::VmStatus& vm) const {
  const auto guest = guests_.find(vm.spec().id());
  return vm.spec().is_memory() || vm.memory().was_refused() ||
         (guest != guests_.end() && !guest->second.launcher.may_be_alive());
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
      const bool is_plugged = guests_.contains(id) && guests_.at(id).arrival == Arrival::hot_plug;
      const Duration timeout =
          is_plugged ? tuning::kPluggedVmStartTimeout : tuning::kTransientVmStartTimeout;
      deadline = std::min(earlier.contains(id) ? earlier.at(id) : kNever, loop_.now() + timeout);
      const bool has_guest = may_have_guest(vm);
      if (has_guest || has_started_or_failed(vm)) deadline = Time::min();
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
  // Its guest may restart before the removal has ended.
  control_.recent_guests().note_end(guest_name_of(vm.name()));
  const Result<pb::Reply> removed = co_await control_.change(std::move(request));
  control_.recent_guests().note_end(guest_name_of(vm.name()));
  if (!removed && !failed_with(removed, Code::not_found)) co_return fail(removed);
  guests_.erase(vm.id());
  co_return {};
}

}  // namespace tierswap
