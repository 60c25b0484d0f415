#include "host/daemon/launch_server.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/socket.h>

#include "attach/copy_guard.h"
#include "base/deferred.h"
#include "host/daemon/tuning.h"
#include "host/daemon/vm_sockets.h"
#include "host/pager/hot_pages.h"
#include "host/pager/pin_finder.h"
#include "launch/qemu_command.h"

namespace tierswap {
namespace {

// Only the daemon may read it. It is only a hint, so a failure does not matter.
void leave_hot_pages(const std::string& socket, ByteView bitmap) {
  const std::string path = hot_pages_path(socket);
  ::unlink(path.c_str());
  const Fd file(::open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
  std::ignore = ::write(file.get(), bitmap.data(), bitmap.size());
}

bool has_pages(const pb::VmStatus& vm) { return vm.local_pages() + vm.pool_pages() > 0; }

// A request without a name is only a check of the host.
Result<> check_can_page(const launch::Request& request) {
  const Result<> finds_pins = request.name.empty() ? Result<>() : PinFinder::check_support();
  if (finds_pins) return {};
  return fail(finds_pins.error().code,
              "this host pages no RAM, since it could lose what a debugger writes there; " +
                  finds_pins.error().message);
}

}  // namespace

Result<std::unique_ptr<UnixListener>> listen_for_launches(LinuxLoop& loop,
                                                          const std::filesystem::path& folder,
                                                          const HypervisorGroup& guests) {
  auto listener = UnixListener::open(loop, launch::socket_in(folder));
  if (!listener) return listener;
  Result<> shared = guests.share(launch::socket_in(folder), HypervisorGroup::kReadWrite);
  if (shared) shared = guests.share(folder, std::filesystem::perms::group_exec);
  if (!shared) return fail(shared);
  return listener;
}

LaunchServer::LaunchServer(LinuxLoop& loop, Network& network, KeyValue& etcd,
                           const HostConfig& config, HostControl& control, HypervisorGroup guests,
                           std::unique_ptr<UnixListener> listener)
    : loop_(loop),
      network_(network),
      etcd_(etcd),
      config_(config),
      control_(control),
      guests_(guests),
      transient_vms_(loop, config, control),
      settings_(loop, config, control),
      listener_(std::move(listener)) {
  for (int i = 0; i < tuning::kConcurrentLaunches; ++i) tasks_.spawn(serve_clients());
}

Task<> LaunchServer::serve_clients() {
  for (;;) {
    const Fd socket = co_await listener_->accept();
    launch::send_answer(socket, co_await answer(socket));
  }
}

Task<Result<launch::Request>> LaunchServer::receive(const Fd& socket) {
  Watch watch(loop_, socket.get());
  const TimerId timeout = loop_.at(loop_.now() + tuning::kLaunchRequestTimeout,
                                   [&socket] { ::shutdown(socket.get(), SHUT_RDWR); });
  const Deferred cancel_timeout([&] { loop_.cancel(timeout); });
  co_await watch.readable();
  co_return launch::receive_request(socket);
}

Task<Result<launch::Vm>> LaunchServer::answer(const Fd& socket) {
  const std::optional<ClientProcess> launcher = ClientProcess::of(socket);
  if (!launcher) co_return fail(Code::unreachable, "the process that connected has exited");
  const Result<launch::Request> request = co_await receive(socket);
  if (!request) co_return fail(request);
  if (request->size_bytes > kMaxVmBytes)
    co_return fail(Code::invalid, "a guest may have 8 TiB at most");
  if (request->use == launch::Use::own_disk) co_return co_await note_own_disk(*request, *launcher);
  if (is_ram(request->use) || request->use == launch::Use::plugged_ram) {
    if (const Result<> safe = check_can_page(*request); !safe) co_return fail(safe);
  }
  if (request->use == launch::Use::plugged_ram)
    co_return co_await provide_plugged_ram(*request, *launcher);
  SourceSearch source(loop_, network_, etcd_, config_.id, request->name, request->start);
  if (is_ram(request->use)) co_return co_await provide_ram(*request, *launcher, source);
  co_return co_await provide_disk(*request, *launcher, source);
}

Task<Result<launch::Vm>> LaunchServer::provide_disk(launch::Request request, ClientProcess launcher,
                                                    SourceSearch& source) {
  if (const Result<> plain = check_vm_name(request.name); !plain) co_return fail(plain);
  std::optional<pb::GuestRecord> former;
  if (request.use == launch::Use::incoming_disk) former = co_await source.find_record();
  const pb::VmLimits limits = limits_for_disk(request.start, former);
  const TransientVms::Guest guest{request.name, request.size_bytes, limits.quota_bytes(),
                                  former.has_value(), launcher};
  const Result<pb::VmStatus> vm = co_await admit(guest);
  if (!vm) co_return fail(vm);
  Result<> ready = co_await settings_.apply(vm->spec(), request.start, limits);
  if (ready && request.use == launch::Use::incoming_disk)
    ready = add_guard(vm->sockets().nbd(), attach::CopyState::awaited);
  if (!ready) co_return fail(ready);
  co_return launch::Vm{vm->sockets().nbd(), request.size_bytes};
}

Task<Result<launch::Vm>> LaunchServer::provide_ram(launch::Request request, ClientProcess launcher,
                                                   SourceSearch& source) {
  Result<pb::VmStatus> vm = co_await find(request.name);
  if (!vm && (!failed_with(vm, Code::not_found) || request.size_bytes == 0)) co_return fail(vm);
  if (const Result<> plain = check_vm_name(guest_name_of(request.name)); !plain)
    co_return fail(plain);
  const pb::GuestStart& start = request.start;
  std::optional<pb::GuestRecord> former;
  if (request.use == launch::Use::incoming_ram) former = co_await source.find_record();
  const bool runs_elsewhere = former.has_value();
  if (!former && start.resumes()) former = settings_.recall(request.name, start.uuid());
  const uint64_t ram_bytes = request.size_bytes > 0 ? request.size_bytes : vm->spec().size_bytes();
  if (former && request.size_bytes > 0) scale_to(ram_bytes, *former);
  const Result<pb::VmLimits> limits = limits_for_ram(start, former, ram_bytes, config_.overcommit);
  if (!limits) co_return fail(limits);

  // A VM that an operator has added keeps its quota.
  const TransientVms::Guest guest{request.name, ram_bytes, limits->quota_bytes(), runs_elsewhere,
                                  launcher};
  if (!vm) vm = co_await admit(guest);
  if (!vm) co_return fail(vm);
  Result<> ready;
  // A second guest is refused as it attaches, and must leave the first one's limits alone.
  const bool is_disk = !vm->spec().is_memory() && (vm->in_use() || has_pages(*vm));
  if (!may_have_guest(*vm) && !is_disk) {
    ready = co_await settings_.apply(vm->spec(), start, *limits, ram_bytes);
    // Without a UUID, nothing shows that the source is this user's. A guest could tell the hot
    // pages by which of its own stay resident.
    Bytes hot;
    if (!start.uuid().empty() || launcher.is_privileged())
      hot = co_await source.hot_pages(std::min(limits->resident_bytes(), ram_bytes) / kPageSize);
    leave_hot_pages(vm->sockets().memory(), hot);
  }
  if (ready && request.use == launch::Use::incoming_ram)
    ready = add_guard(vm->sockets().memory(), attach::CopyState::complete);
  if (!ready) co_return fail(ready);
  co_return launch::Vm{vm->sockets().memory(), vm->spec().size_bytes(), limits->resident_bytes(),
                       Fd(::open("/dev/userfaultfd", O_RDWR | O_CLOEXEC))};
}

// The name is the guest's, a dot and the block's.
Task<Result<launch::Vm>> LaunchServer::provide_plugged_ram(launch::Request request,
                                                           ClientProcess hypervisor) {
  const std::string owner = request.name.substr(0, request.name.rfind('.'));
  if (const Result<> plain = check_vm_name(owner); !plain) co_return fail(plain);
  std::optional<pb::GuestRecord> record = GuestRecords(config_.socket_folder()).read(owner);
  if (record) scale_to(request.size_bytes, *record);
  const Result<pb::VmLimits> limits =
      limits_for_ram({}, record, request.size_bytes, config_.overcommit);
  if (!limits) co_return fail(limits);
  const TransientVms::Guest block{launch::vm_name_for(request.name), request.size_bytes,
                                  limits->quota_bytes(), false, hypervisor};
  const Result<pb::VmStatus> vm = co_await admit(block);
  if (!vm) co_return fail(vm);
  const Result<> ready =
      co_await settings_.apply(vm->spec(), pb::GuestStart(), *limits, request.size_bytes);
  if (!ready) co_return fail(ready);
  co_return launch::Vm{vm->sockets().memory(), request.size_bytes, limits->resident_bytes()};
}

// Its guest is about to boot with it, and has locked it already. But a domain's XML may name one VM
// and have another's socket.
Task<Result<launch::Vm>> LaunchServer::note_own_disk(launch::Request request,
                                                     ClientProcess launcher) {
  const Result<pb::VmStatus> lasting = co_await find(request.name);
  if (!lasting) co_return fail(lasting);
  Result<> holds = check_may_hold_disk(lasting->sockets(), launcher, has_pages(*lasting));
  if (holds && !may_have_guest(*lasting))
    holds = fail(Code::conflict, "take the disk's XML from `tierswap vm show --libvirt`");
  if (!holds) {
    co_return fail(Code::conflict, fmt::format("this guest does not hold VM {}: {}", request.name,
                                               holds.error().message));
  }
  const Result<> ready =
      co_await settings_.apply(lasting->spec(), request.start, request.start.limits());
  if (!ready) co_return fail(ready);
  co_return launch::Vm{lasting->sockets().nbd()};
}

Task<Result<pb::VmStatus>> LaunchServer::admit(TransientVms::Guest guest) {
  const Result<pb::VmSockets> sockets = co_await transient_vms_.admit(guest);
  if (!sockets) co_return fail(sockets);
  pb::VmStatus vm;
  vm.mutable_spec()->set_name(transient_vms_.name_for(guest.name));
  vm.mutable_spec()->set_size_bytes(guest.size_bytes);
  *vm.mutable_sockets() = *sockets;
  co_return vm;
}

Result<> LaunchServer::add_guard(const std::string& socket, attach::CopyState state) const {
  if (Result<> written = attach::write_guard(socket, state); !written) return written;
  return guests_.share(attach::guard_path(socket), std::filesystem::perms::group_read);
}

Task<Result<pb::VmStatus>> LaunchServer::find(std::string name) {
  const pb::HostStatus now = co_await control_.status();
  if (!now.shard().serving())
    co_return fail(Code::unreachable, "it is waiting for " + now.shard().waiting_for());
  // A migration's target asks for no name, and lets its source end if this host has its pages.
  if (name.empty()) {
    if (const Result<> there = co_await control_.check_disk(); !there) co_return fail(there);
  }
  for (const pb::VmStatus& vm : now.shard().vms()) {
    if (vm.spec().name() == name) co_return vm;
  }
  co_return fail(Code::not_found,
                 fmt::format("this machine's host has no VM named {}; add it with `tierswap "
                             "vm add`, with its RAM as --size",
                             name));
}

}  // namespace tierswap
