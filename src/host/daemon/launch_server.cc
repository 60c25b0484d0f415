#include "host/daemon/launch_server.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/socket.h>

#include "attach/copy_guard.h"
#include "base/deferred.h"
#include "host/daemon/libvirt_domain.h"
#include "host/daemon/tuning.h"
#include "host/daemon/vm_sockets.h"
#include "host/pager/hot_pages.h"
#include "host/pager/pin_search.h"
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

TransientVms::Arrival arrival_from(const std::optional<pb::GuestRecord>& at_source) {
  return at_source ? TransientVms::Arrival::migration : TransientVms::Arrival::start;
}

// A guest that would be refused as it attaches must leave the limits of the VM's user alone.
Result<> check_is_free(const pb::VmStatus& vm) {
  const std::string& name = vm.spec().name();
  if (!vm.spec().is_memory() && (has_disk_client(vm.sockets()) || has_pages(vm))) {
    return fail(
        Code::conflict,
        fmt::format("VM {} is a swap disk; add another VM, or remove this one and add it again",
                    name));
  }
  if (may_have_guest(vm))
    return fail(Code::conflict, fmt::format("VM {} has a guest already", name));
  return {};
}

// A request without a name is only a check of the host.
Result<> check_can_page(const launch::Request& request) {
  return request.name.empty() ? Result<>() : PinSearch::of_this_process().check_can_evict();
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
      hosts_(loop, etcd, config, control),
      transient_vms_(loop, config, control),
      settings_(loop, config, control),
      listener_(std::move(listener)) {
  if (parse_sharing(config.sharing) == Sharing::machine) unpaged_.emplace(loop, control.census());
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
  Result<launch::Request> request = co_await receive(socket);
  if (!request) co_return fail(request);
  if (request->size_bytes > kMaxVmBytes)
    co_return fail(Code::invalid, "a guest may have 8 TiB at most");
  if (request->use == launch::Use::none)
    co_return co_await make_room(request->size_bytes, *launcher);
  if (request->use == launch::Use::own_disk) co_return co_await note_own_disk(*request, *launcher);
  if (request->use == launch::Use::plugged_ram) {
    if (const Result<> safe = check_can_page(*request); !safe) co_return fail(safe);
    co_return co_await provide_plugged_ram(*request, *launcher);
  }
  SourceSearch source(loop_, network_, etcd_, hosts_, config_.id, request->name, request->start);
  if (!is_ram(request->use)) co_return co_await provide_disk(*request, *launcher, source);

  if (pb::GuestStart& start = request->start; start.fallback() != pb::GuestStart::NEVER) {
    const Result<std::optional<std::string>> why = co_await why_unpaged(*request, source);
    if (!why) co_return fail(why);
    if (*why) co_return launch::Vm{.why_unpaged = **why};
    if (const Result<pb::GuestPreset> preset = control_.presets().find(start.uuid()))
      start.mutable_limits()->MergeFrom(preset->limits());
  }
  if (const Result<> safe = check_can_page(*request); !safe) co_return fail(safe);
  // `tierswap run` may ask every host of a folder, and only the one that has its VM may judge it.
  if (request->size_bytes == 0 && request->start.may_nest()) {
    if (const Result<pb::VmStatus> vm = co_await find(request->name); !vm) co_return fail(vm);
  }
  if (!co_await meets_condition(*request, *launcher, source))
    co_return launch::Vm{.why_unpaged = launch::kWhyNestingIsUnpaged};
  if (config_.shield) launcher->shield_from_oom_killer();  // `tierswap run` takes its QEMU along.
  co_return co_await provide_ram(*request, *launcher, source);
}

// A preset on this host overrides the opt-out that a guest brings along.
Task<Result<std::optional<std::string>>> LaunchServer::why_unpaged(launch::Request request,
                                                                   SourceSearch& source) {
  const pb::GuestStart& start = request.start;
  const Result<pb::GuestPreset> preset = control_.presets().find(start.uuid());
  if (!preset && !failed_with(preset, Code::not_found)) co_return fail(preset);
  if (preset && preset->is_opted_out()) co_return kWhyOptedOutIsUnpaged;
  if (const Result<> able = check_can_page(request); !able) {
    if (start.fallback() == pb::GuestStart::IF_UNABLE) co_return able.error().message;
    co_return fail(able);
  }
  if (request.use != launch::Use::incoming_ram) co_return std::nullopt;
  const auto former = co_await source.find_record(/*asks_every_host=*/true);
  if (former && former->is_opted_out() && !preset) co_return kWhyOptedOutIsUnpaged;
  co_return std::nullopt;
}

// See launch/paging_choice.h. A launcher of 0.4.0 sets `may_nest` at a boot too.
Task<bool> LaunchServer::meets_condition(launch::Request request, ClientProcess launcher,
                                         SourceSearch& source) {
  const pb::GuestStart& start = request.start;
  if (start.may_nest() && start.resumes()) {
    if (request.use != launch::Use::incoming_ram) co_return false;
    if (co_await is_paged_here(config_, control_, start)) co_return true;
    co_return co_await source.is_paged_there(control_.census());
  }
  if (start.domain().empty()) co_return true;
  const auto accepts = std::make_shared<bool>();
  co_await loop_.offload([accepts, domain = start.domain(), launcher] {
    *accepts = accepts_fewer_cpu_features(domain, launcher);
  });
  co_return *accepts;
}

Task<Result<launch::Vm>> LaunchServer::provide_disk(launch::Request request, ClientProcess launcher,
                                                    SourceSearch& source) {
  if (const Result<> plain = check_vm_name(request.name); !plain) co_return fail(plain);
  std::optional<pb::GuestRecord> former;
  if (request.use == launch::Use::incoming_disk) {
    former = co_await source.find_record();
    if (const Result<> heard = source.check_no_silent_source(launcher); !heard)
      co_return fail(heard);
  }
  const pb::GuestRecord record =
      plan_disk(request.start, source.is_disputed() ? std::nullopt : former);
  const TransientVms::Guest guest{request.name,    request.name,         request.size_bytes,
                                  record.limits(), arrival_from(former), launcher};
  const Result<pb::VmStatus> vm = co_await transient_vms_.admit(guest);
  if (!vm) co_return fail(vm);
  if (co_await source.finds_it_late()) co_return co_await provide_disk(request, launcher, source);
  if (const Result<> applied = co_await settings_.apply(*vm, record); !applied)
    co_return fail(applied);
  launch::Vm answer{vm->sockets().nbd(), request.size_bytes};
  if (request.use != launch::Use::incoming_disk) co_return answer;
  Result<Fd> lock = attach::take_arrival_lock(answer.socket);
  if (!lock) co_return fail(lock);
  answer.descriptor = std::move(*lock);
  if (const Result<> added = add_guard(answer.socket, attach::CopyState::awaited); !added)
    co_return fail(added);
  co_return answer;
}

Task<Result<launch::Vm>> LaunchServer::provide_ram(launch::Request request, ClientProcess launcher,
                                                   SourceSearch& source) {
  Result<pb::VmStatus> vm = co_await find(request.name);
  if (!vm && (!failed_with(vm, Code::not_found) || request.size_bytes == 0)) co_return fail(vm);
  if (const Result<> plain = check_vm_name(guest_name_of(request.name)); !plain)
    co_return fail(plain);
  const Result<RamStart> start =
      co_await plan(request, launcher, vm.value_or(pb::VmStatus()).spec(), source);
  if (!start) co_return fail(start);
  if (vm) co_return co_await provide_own_vm(*start, *vm, source);

  const TransientVms::Guest guest{request.name,           request.name,   start->record.ram_bytes(),
                                  start->record.limits(), start->arrival, launcher};
  vm = co_await transient_vms_.admit(guest);
  if (!vm) co_return fail(vm);
  if (co_await source.finds_it_late()) co_return co_await provide_ram(request, launcher, source);
  co_return co_await prepare(*start, *vm, source);
}

// Only the RAM of a domain is known for sure. `tierswap run` may have been given a script.
Task<Result<LaunchServer::RamStart>> LaunchServer::plan(launch::Request request,
                                                        ClientProcess launcher, pb::VmSpec own,
                                                        SourceSearch& source) {
  const pb::GuestStart& guest = request.start;
  uint64_t ram_bytes = request.size_bytes;
  if (ram_bytes == 0) ram_bytes = std::min(guest.ram_bytes(), own.size_bytes());
  if (ram_bytes == 0) ram_bytes = own.size_bytes();
  RamStart start{request, launcher, settings_.recall(request.name, guest, own, ram_bytes)};
  std::optional<pb::GuestRecord> former;
  if (request.use == launch::Use::incoming_ram) {
    const bool may_run_elsewhere = !start.last || start.last->main.may_run_elsewhere();
    former = co_await source.find_record(/*asks_every_host=*/true);
    // For a guest that has run here, that host may only have been the target of a failed migration.
    const Result<> heard = source.check_no_silent_source(launcher);
    const bool may_wait =
        may_run_elsewhere && !control_.recent_guests().has_just_ended(request.name);
    if (!heard && (!start.last || (may_wait && failed_with(heard, Code::unreachable))))
      co_return fail(heard);
  }
  start.arrival = arrival_from(former);
  // Only tierswap-qemu names a fallback, and it has kept its guests from post-copy ever since.
  start.source_never_switches = former && former->start().fallback() != pb::GuestStart::NEVER;
  if (source.is_disputed()) former.reset();
  if (!former && start.last && guest.resumes()) former = joined(*start.last);
  if (former && request.size_bytes > 0) scale_to(ram_bytes, *former);
  const Result<pb::GuestRecord> record = plan_ram(guest, former, ram_bytes, config_.overcommit);
  if (!record) co_return fail(record);
  start.record = *record;
  co_return start;
}

// A VM that an operator has added keeps its size and its quota.
Task<Result<launch::Vm>> LaunchServer::provide_own_vm(RamStart start, pb::VmStatus vm,
                                                      SourceSearch& source) {
  for (Retry retry(loop_, tuning::kFormerUserExitRetry);
       !check_is_free(vm) && !retry.is_exhausted();)
    co_await retry.wait();
  if (const Result<> free = check_is_free(vm); !free) co_return fail(free);
  const std::optional<Division> division =
      divide(start.record, vm.spec(), start.last, config_.overcommit);
  if (!division) co_return co_await prepare(start, vm, source);

  const std::string name = start.request.name;
  const TransientVms::Guest guest{launch::vm_name_for(launch::dimm_name(name, 0)),
                                  name,
                                  division->dimms.ram_bytes(),
                                  division->dimms.limits(),
                                  start.arrival,
                                  start.launcher};
  const Result<pb::VmStatus> second = co_await transient_vms_.admit(guest);
  if (!second && can_hold(vm.spec(), start.record)) co_return co_await prepare(start, vm, source);
  if (!second) co_return fail(second);

  start.record = division->own;
  GuestParts former_dimms;
  if (start.last) former_dimms.dimms = std::exchange(start.last->dimms, {});
  Result<launch::Vm> answer = co_await prepare(start, vm, source);
  if (!answer) co_return answer;
  Result<> ready =
      co_await settings_.apply(*second, division->dimms, terms_for(start, former_dimms));
  if (ready) ready = settings_.note_dimm(name, second->spec());
  if (ready && start.request.use == launch::Use::incoming_ram)
    ready = add_guard(second->sockets().memory(), attach::CopyState::complete);
  if (!ready) co_return fail(ready);
  answer->dimms = {second->sockets().memory(), guest.size_bytes, guest.limits.resident_bytes()};
  co_return answer;
}

Task<Result<launch::Vm>> LaunchServer::prepare(RamStart start, pb::VmStatus vm,
                                               SourceSearch& source) {
  pb::GuestRecord& record = start.record;
  set_launcher(start.launcher, record);
  record.set_may_run_elsewhere(source.may_run_under_another_name());
  Result<> ready = co_await settings_.apply(vm, record, terms_for(start, start.last));
  // Without a UUID, nothing shows that the source is this user's. A guest could tell the hot
  // pages by which of its own stay resident.
  Bytes hot;
  if (!record.start().uuid().empty() || start.launcher.is_privileged()) {
    const uint64_t bytes = std::min(record.limits().resident_bytes(), record.ram_bytes());
    hot = co_await source.hot_pages(bytes / kPageSize);
  }
  leave_hot_pages(vm.sockets().memory(), hot);
  if (ready && start.request.use == launch::Use::incoming_ram)
    ready = add_guard(vm.sockets().memory(), attach::CopyState::complete);
  if (!ready) co_return fail(ready);
  co_return launch::Vm{.socket = vm.sockets().memory(),
                       .size_bytes = vm.spec().size_bytes(),
                       .resident_bytes = record.limits().resident_bytes(),
                       .descriptor = Fd(::open("/dev/userfaultfd", O_RDWR | O_CLOEXEC)),
                       .source_never_switches = start.source_never_switches,
                       .meets_condition = true};
}

// A record names its launcher only until shortly after that has exited.
pb::GuestTerms LaunchServer::terms_for(const RamStart& start,
                                       const std::optional<GuestParts>& replaced) const {
  pb::GuestTerms terms;
  terms.set_began_at((loop_.now() - start.launcher.age()).time_since_epoch().count());
  if (!start.last || !replaced) return terms;
  uint64_t unpaged_bytes = replaced->main.is_unpaged() ? replaced->main.ram_bytes() : 0;
  for (const auto& [name, dimm] : replaced->dimms) {
    terms.add_former_dimms(name);
    if (dimm.is_unpaged()) unpaged_bytes += dimm.ram_bytes();
  }
  const std::optional<ClientProcess> last_launcher = launcher_in(start.last->main);
  if (last_launcher && !last_launcher->may_be_alive()) terms.set_unpaged_bytes(unpaged_bytes);
  return terms;
}

// The name is the guest's, a dot and the block's.
Task<Result<launch::Vm>> LaunchServer::provide_plugged_ram(launch::Request request,
                                                           ClientProcess hypervisor) {
  const std::string owner = request.name.substr(0, request.name.rfind('.'));
  if (const Result<> plain = check_vm_name(owner); !plain) co_return fail(plain);
  const Result<std::optional<pb::GuestRecord>> model = co_await record_of(owner, hypervisor);
  if (!model) co_return fail(model);
  const Result<pb::GuestRecord> record = plan_dimm(*model, request.size_bytes, config_.overcommit);
  if (!record) co_return fail(record);
  const TransientVms::Guest block{
      launch::vm_name_for(request.name), owner,     request.size_bytes, record->limits(),
      TransientVms::Arrival::hot_plug,   hypervisor};
  const Result<pb::VmStatus> vm = co_await transient_vms_.admit(block);
  if (!vm) co_return fail(vm);
  Result<> ready = co_await settings_.apply(*vm, *record);
  if (ready && *model) ready = settings_.note_dimm(owner, vm->spec());
  if (!ready) co_return fail(ready);
  co_return launch::Vm{vm->sockets().memory(), request.size_bytes,
                       record->limits().resident_bytes()};
}

// Nothing, unless this process is that guest's. The record has the size that the guest really has.
Task<Result<std::optional<pb::GuestRecord>>> LaunchServer::record_of(std::string guest,
                                                                     ClientProcess hypervisor) {
  const pb::HostStatus now = co_await control_.status();
  if (const Result<> serving = control_.check_serving(now); !serving) co_return fail(serving);
  std::optional<pb::GuestRecord> record = GuestRecords(config_.socket_folder()).read(guest);
  if (!record) co_return std::nullopt;
  for (const pb::VmStatus& vm : now.shard().vms()) {
    if (guest_name_of(vm.spec().name()) != guest || !is_record_of(vm.spec(), *record)) continue;
    const uint64_t ram_bytes = ram_bytes_attached(vm.sockets(), hypervisor);
    if (ram_bytes == 0) continue;
    record->set_ram_bytes(ram_bytes);
    co_return record;
  }
  const std::optional<ClientProcess> launcher = launcher_in(*record);  // It may be unpaged.
  co_return launcher && launcher->is_same(hypervisor) ? record : std::nullopt;
}

// A status reads the machine's memory anew.
Task<Result<launch::Vm>> LaunchServer::make_room(uint64_t ram_bytes, ClientProcess launcher) {
  if (config_.shield) launcher.shield_from_oom_killer();
  if (!unpaged_) co_return launch::Vm();
  unpaged_->announce(launcher, ram_bytes);
  const pb::HostStatus now = co_await control_.status();
  if (const Result<> repaid = unpaged_->check_repaid(launcher, now.shard()); !repaid)
    co_return fail(repaid);
  co_return launch::Vm();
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
  const Result<> ready = co_await settings_.apply(*lasting, plan_disk(request.start, std::nullopt));
  if (!ready) co_return fail(ready);
  co_return launch::Vm{lasting->sockets().nbd()};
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
