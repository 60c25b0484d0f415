#include "host/daemon/host_control.h"

#include <fmt/core.h>
#include <sys/resource.h>

#include <algorithm>

#include "advice/advice.h"
#include "base/size.h"
#include "daemon/files.h"
#include "host/daemon/tuning.h"
#include "host/pager/pin_search.h"
#include "registry/registry.h"
#include "rpc/server.h"

namespace tierswap {
namespace {

void note_changes(pb::VmLimits changes, bool is_paged, pb::GuestRecord& record) {
  if (is_paged) record.set_is_unpaged(unpages_after(changes, record.is_unpaged()));
  changes.clear_unpage();
  record.mutable_limits()->MergeFrom(changes);
}

NumberFile memory_cap_file(const HostConfig& config) {
  return NumberFile(config.runtime / "memory-cap");
}

std::string describe_change(const pb::Request& request) {
  if (request.has_add_vm()) return "adding VM " + request.add_vm().name();
  if (request.has_set_vm()) return "changing VM " + request.set_vm().name();
  return "removing VM " + request.remove_vm().name();
}

}  // namespace

uint64_t saved_memory_cap(const HostConfig& config) { return memory_cap_file(config).read(); }

// A name appears in a URI and in QEMU's options, so it may hold nothing that needs quoting.
Result<> check_vm_name(const std::string& name) {
  const auto plain = [](unsigned char c) {
    return std::isalnum(c) || c == '-' || c == '_' || c == '.';
  };
  if (!name.empty() && name.size() <= kMaxVmNameLength && name[0] != '-' && name[0] != '.' &&
      std::ranges::all_of(name, plain)) {
    return {};
  }
  return fail(Code::invalid, fmt::format("name the VM with 1 to {} letters, digits, '_', '-' or "
                                         "'.', the last two not first",
                                         kMaxVmNameLength));
}

Result<> check_swap_rate(uint64_t rate) {
  if (rate == 0 || (rate >= tuning::kMinSwapRateBytes && rate <= tuning::kMaxSwapRateBytes))
    return {};
  return fail(
      Code::invalid,
      fmt::format("a swap rate must be from {} to {} a second, or 0 for no limit",
                  format_size(tuning::kMinSwapRateBytes), format_size(tuning::kMaxSwapRateBytes)));
}

HostControl::HostControl(LinuxLoop& loop, const HostConfig& config, Registration& registration,
                         ShardThread& shard)
    : loop_(loop),
      config_(config),
      registration_(registration),
      shard_(shard),
      records_(config.socket_folder()),
      recent_guests_(loop, records_),
      presets_(loop, config.data / "presets"),
      census_(loop, config.socket_folder()),
      change_ended_(loop),
      started_(loop.now()) {
  loop.set_workers(tuning::kControlWorkers);
}

bool HostControl::may_manage(const std::string& caller) const {
  return caller == "admin" || caller == "scheduler" || caller == host_name(config_.id);
}

Task<pb::Reply> HostControl::handle(std::string caller, pb::Request request) {
  if (may_manage(caller) && request.has_status()) {
    pb::Reply reply;
    *reply.mutable_host_status() = co_await status();
    co_return reply;
  }
  if (request.has_host_load() && caller.starts_with("host/")) {
    pb::Reply reply;
    *reply.mutable_host_status() = load_in(co_await status());
    co_return reply;
  }
  if (caller == "admin" && request.has_override_start()) {
    co_return co_await override_start(request.override_start());
  }
  if (may_manage(caller) && request.has_map_vm())
    co_return co_await map_vm(request.map_vm().name());
  co_return error_reply({Code::invalid, "a host takes no such call from " + caller});
}

Task<Result<pb::Reply>> HostControl::change(pb::Request request, std::optional<RequestTime> sent) {
  const Time deadline = loop_.now() + tuning::kChangeQueueTimeout;
  while (changing_ && loop_.now() < deadline) co_await change_ended_.wait(deadline);
  if (changing_) {
    co_return fail(Code::unreachable,
                   fmt::format("{} is still busy with earlier changes ({}), and has not begun this "
                               "one; see whether `tierswap status` is healthy, and try again",
                               host_name(config_.id), *changing_));
  }
  changing_ = describe_change(request);
  const Result<pb::Reply> reply = co_await change_now(std::move(request), sent);
  changing_.reset();
  change_ended_.notify();
  co_return reply;
}

// Without etcd, starts that repeat their requests keep the queue of changes full. A rate depends on
// no other change, and the shard keeps it apart from the one that is under way.
Task<Result<>> HostControl::set_rate_at_start(pb::VmSpec vm, uint64_t swap_rate_bytes) {
  pb::Request request;
  request.mutable_set_vm()->set_name(vm.name());
  request.mutable_set_vm()->set_id(vm.id());
  request.mutable_set_vm()->set_swap_rate_bytes(swap_rate_bytes);
  const Result<pb::Reply> set = co_await change_now(std::move(request), std::nullopt);
  co_return set ? Result<>() : fail(set);
}

// A ticket from before this daemon's start, or from the future, is an earlier daemon's.
Result<> HostControl::take_turn(const std::string& vm, std::optional<RequestTime> sent) {
  Time earliest = std::max(started_, now() - tuning::kTicketLifetime);
  if (last_changes_.contains(vm)) earliest = std::max(earliest, last_changes_.at(vm));
  if (sent && (sent->ticket < earliest || sent->ticket > now())) {
    return fail(Code::fenced,
                "a later change may have overtaken this one, which has changed nothing; repeat it "
                "if it is still wanted");
  }
  note_change(vm, sent);
  return {};
}

void HostControl::note_change(const std::string& vm, std::optional<RequestTime> sent) {
  if (!sent) return;
  std::erase_if(last_changes_, [this](const auto& change) {
    return change.second < now() - tuning::kTicketLifetime;
  });
  last_changes_[vm] = std::max(last_changes_[vm], sent->arrival);
}

Task<Result<>> HostControl::set_draining(bool draining) {
  const Result<> recorded = co_await registration_.set_draining(draining);
  // A change that is under way may be past the check.
  const Time deadline = loop_.now() + tuning::kApiAnswerTimeout;
  if (changing_) co_await change_ended_.wait(deadline);
  if (loop_.now() >= deadline)
    co_return fail(Code::unreachable, "an earlier change may still add a VM; try again");
  co_return recorded;
}

Result<> HostControl::set_memory_cap(uint64_t bytes) {
  if (bytes != 0 && bytes < kMiB) return fail(Code::invalid, "a memory cap must be at least 1MiB");
  const Result<> saved = memory_cap_file(config_).write(bytes);
  if (saved) shard_.set_memory_cap(bytes);
  return saved;
}

Task<pb::HostStatus> HostControl::status() {
  pb::HostStatus host;
  *host.mutable_shard() = co_await shard_.status();
  for (pb::VmStatus& vm : *host.mutable_shard()->mutable_vms()) {
    *vm.mutable_sockets() = socket_paths(config_.socket_folder(), vm.spec());
  }
  host.set_draining(registration_.is_draining());
  *host.mutable_pin_search() = PinSearch::of_this_process().status();
  if (!host.draining() && check_serving(host) && check_disk_works(host) &&
      check_room_for_clients(host))
    host.set_room_bytes(host.shard().room_bytes());
  co_return host;
}

Task<pb::Reply> HostControl::override_start(pb::StartOverride order) {
  const Result<> applied = co_await shard_.override_start(std::move(order));
  co_return applied ? pb::Reply() : error_reply(applied.error());
}

Task<pb::Reply> HostControl::map_vm(std::string name) {
  const pb::HostStatus now = co_await status();
  const Result<pb::VmStatus> found = locate(now, name);
  if (!found) co_return error_reply(found.error());
  const Result<pb::PageMap> map = co_await shard_.map_vm(name);
  if (!map) co_return error_reply(map.error());
  pb::Reply reply;
  *reply.mutable_page_map() = *map;
  co_return reply;
}

Result<> HostControl::check_serving(const pb::HostStatus& now) const {
  if (now.shard().serving()) return {};
  return fail(Code::unreachable, fmt::format("{} is waiting for {}; try again when it serves",
                                             host_name(config_.id), now.shard().waiting_for()));
}

Task<Result<pb::Reply>> HostControl::change_now(pb::Request request,
                                                std::optional<RequestTime> sent) {
  const pb::HostStatus now = co_await status();
  if (const Result<> serving = check_serving(now); !serving) co_return fail(serving);
  if (request.has_add_vm())
    co_return co_await add_vm(request.add_vm(), request.is_restart(), now, sent);
  if (request.has_set_vm()) co_return co_await set_vm(request.set_vm(), now, sent);
  co_return co_await remove_vm(request.remove_vm(), now, sent);
}

Task<Result<pb::Reply>> HostControl::add_vm(pb::VmSpec spec, bool is_restart, pb::HostStatus now,
                                            std::optional<RequestTime> sent) {
  if (locate(now, spec.name())) {
    co_return fail(Code::conflict,
                   fmt::format("a VM named {} already exists; choose another name", spec.name()));
  }
  if (const Result<> valid = check_swap_rate(spec.swap_rate_bytes()); !valid) co_return fail(valid);
  // No delayed request may reach a VM that a guest's start has added since, either.
  if (!sent) sent = RequestTime{loop_.now(), loop_.now()};
  if (const Result<> in_order = take_turn(spec.name(), sent); !in_order) co_return fail(in_order);
  if (!is_restart) {
    if (const Result<> open = co_await registration_.check_admits_vms(); !open)
      co_return fail(open);
    if (const Result<> works = check_disk_works(now); !works) co_return fail(works);
  }
  if (const Result<> room = check_room_for_clients(now); !room) co_return fail(room);
  if (!is_transient(spec)) operator_adds_vm_.notify();
  const auto paths = co_await shard_.add_vm(std::move(spec));
  if (!paths) co_return fail(paths);
  pb::Reply reply;
  *reply.mutable_vm_sockets() = *paths;
  co_return reply;
}

Task<Result<pb::Reply>> HostControl::remove_vm(pb::RemoveVm request, pb::HostStatus now,
                                               std::optional<RequestTime> sent) {
  const Result<pb::VmStatus> found = locate(now, request.name(), request.id());
  // A caller that repeats a removal takes either failure to mean that its VM is gone for good.
  if (!found) {
    note_change(request.name(), sent);
    const Result<> confirmed = co_await shard_.confirm_removals();
    co_return confirmed ? fail(found) : fail(confirmed);
  }
  if (const Result<> in_order = take_turn(request.name(), sent); !in_order)
    co_return fail(in_order);
  const uint64_t stored_bytes = (found->local_pages() + found->pool_pages()) * kPageSize;
  std::ignore = records_.update(found->spec(), [&](pb::GuestRecord& record) {
    if (request.is_abandoned()) record.set_removed_at(loop_.now().time_since_epoch().count());
  });
  const auto removed = co_await shard_.remove_vm(std::move(request), stored_bytes);
  if (!removed) co_return fail(removed);
  pb::Reply reply;
  *reply.mutable_vm_removed() = *removed;
  co_return reply;
}

Task<Result<pb::Reply>> HostControl::set_vm(pb::VmLimits limits, pb::HostStatus now,
                                            std::optional<RequestTime> sent) {
  const Result<pb::VmStatus> found = locate(now, limits.name(), limits.id());
  if (!found) co_return fail(found);
  if (const Result<> valid = check_swap_rate(limits.swap_rate_bytes()); !valid)
    co_return fail(valid);
  if (const Result<> in_order = take_turn(limits.name(), sent); !in_order) co_return fail(in_order);
  const pb::VmLimits changes = limits;
  // A caller of the API has etcd record even an unchanged quota, which ends any doubt about it.
  if (sent && limits.quota_bytes() == 0) limits.set_quota_bytes(found->spec().quota_bytes());
  const Result<> set = co_await shard_.set_vm(std::move(limits));
  if (changes.unpage() && failed_with(set, Code::no_space)) {
    co_return fail(Code::no_space,
                   fmt::format("the {} of {} do not fit beside what {} has promised, so it stays "
                               "paged; raise the host's cap or `memory`, or move other guests away",
                               format_size(found->spec().size_bytes()), changes.name(),
                               host_name(config_.id)));
  }
  if (!set) co_return fail(set);
  const Result<> noted = records_.update(
      found->spec(), std::bind_front(note_changes, changes, found->resident_limit_bytes() > 0));
  if (noted) co_return pb::Reply();
  co_return fail(Code::io, fmt::format("VM {} has its new limits, but its guest would lose them at "
                                       "a migration or a restore: {}; repeat the change",
                                       changes.name(), noted.error().message));
}

Result<> HostControl::check_disk_works(const pb::HostStatus& now) const {
  if (now.shard().disk_fault().empty()) return {};
  return fail(Code::no_space, fmt::format("the disk of {} {}; use another host",
                                          host_name(config_.id), now.shard().disk_fault()));
}

// Each VM is charged the most that its clients can hold, so that all VMs can reach that at once.
Result<> HostControl::check_room_for_clients(const pb::HostStatus& now) const {
  const uint64_t vms = now.shard().vms_size() + 1;
  if (const uint64_t bytes = vms * VmSockets::kMaxRequestBytes; bytes > config_.request_memory) {
    return fail(Code::no_space,
                fmt::format("the requests of {} VMs may take {} of memory; raise `request_memory` "
                            "of {} from {}, or use another host",
                            vms, format_size(bytes), host_name(config_.id),
                            format_size(config_.request_memory)));
  }
  const uint64_t descriptors = vms * VmSockets::kMaxDescriptors + tuning::kDescriptorsPerHost;
  rlimit files{};
  if (::getrlimit(RLIMIT_NOFILE, &files) == 0 && descriptors > files.rlim_cur) {
    return fail(Code::no_space,
                fmt::format("{} VMs may need {} open files, and {} is allowed {}; raise its limit "
                            "(LimitNOFILE or ulimit -n), or use another host",
                            vms, descriptors, host_name(config_.id), files.rlim_cur));
  }
  return {};
}

// A request may be delayed for any time, and the name may have gone to another VM meanwhile.
Result<pb::VmStatus> HostControl::locate(const pb::HostStatus& now, const std::string& name,
                                         uint64_t id) const {
  for (const pb::VmStatus& vm : now.shard().vms()) {
    if (vm.spec().name() != name) continue;
    if (id == 0 || id == vm.spec().id()) return vm;
    return fail(Code::conflict,
                fmt::format("the name {} now belongs to another VM, which is unchanged", name));
  }
  return fail(Code::not_found, fmt::format("{} has no VM named {}", host_name(config_.id), name));
}

}  // namespace tierswap
