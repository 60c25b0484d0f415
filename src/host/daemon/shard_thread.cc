#include "host/daemon/shard_thread.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include "base/size.h"
#include "daemon/files.h"
#include "daemon/memory_keeper.h"
#include "daemon/predecessor.h"
#include "host/daemon/tuning.h"
#include "host/shard/stored_index.h"
#include "io/linux/cores.h"
#include "registry/names.h"
#include "registry/registry.h"

namespace tierswap {
namespace {

pb::ShardStatus busy_status() {
  pb::ShardStatus status;
  status.set_waiting_for("its thread, which is writing out a new NVM file or is overloaded");
  return status;
}

// A storm's segments are each sent twice, which is more than one thread can encrypt. With a single
// core, a thread would only add switches.
size_t io_threads() {
  const auto cores = allowed_cores();
  if (cores < 2) return 0;
  return cores < 8 ? 1 : 2;
}

// It never shrinks. Once there are threads, each doubling would hold up the loop for an RCU grace
// period, just while guests wait to attach.
void widen_descriptor_table() {
  const int places = std::min(tuning::kUsualDescriptors, ::getdtablesize());
  const Fd last(::fcntl(STDERR_FILENO, F_DUPFD_CLOEXEC, places - 1));
}

Task<> stop_after(Task<Result<>> task, Result<>& result, LinuxLoop& loop) {
  result = co_await task;
  loop.stop();
}

// The connection stays open, so guests do not wait for its handshake. The answer is not used.
Task<> connect_to_etcd(KeyValue& etcd) { std::ignore = co_await Registry(etcd).roster(); }

std::function<void(uint64_t)> saving_to(const NumberFile& file) {
  return [file](uint64_t number) {
    if (const Result<> saved = file.write(number); !saved) spdlog::warn(saved.error().message);
  };
}

}  // namespace

ShardThread::ShardThread(LinuxLoop& control, const HostConfig& config, HypervisorGroup guests)
    : control_(control), config_(config), sockets_(loop_, config, guests) {
  widen_descriptor_table();
}

Result<> ShardThread::open_machine(bool is_nvm_in_use) {
  auto real = RealMachine::open(loop_, config_, host_name(config_.id), io_threads(), is_nvm_in_use);
  if (!real) return fail(real);
  real_ = std::move(*real);
  loop_.set_workers(config_.threads);
  return {};
}

Result<> ShardThread::run_to_end(Task<Result<>> task) {
  Result<> result;
  jobs_.spawn(stop_after(std::move(task), result, loop_));
  loop_.run();
  return result;
}

Result<> ShardThread::follow_running_daemon(const ShardOptions& options) {
  if (const Result<> opened = open_machine(/*is_nvm_in_use=*/true); !opened) return opened;
  jobs_.spawn(connect_to_etcd(real_.machine().etcd));
  for (int attempt = 1;; ++attempt) {
    preloaded_ = std::make_shared<StoredIndex>(real_.machine(), options);
    const Result<> followed = run_to_end(preloaded_->follow(options.secret));
    if (followed) break;
    if (!failed_with(followed, Code::conflict) || attempt == tuning::kMaxFollowingAttempts)
      return followed;
  }
  if (const Result<Predecessor> running = Predecessor::find(config_.runtime))
    sockets_.set_former_listeners(running->share_listeners(".nbd"));
  return {};
}

Result<> ShardThread::take_over_disk() {
  if (const Result<> locked = real_.machine().nvm.lock(); !locked) return fail(locked);
  has_replaced_ = true;
  if (const Result<> opened = run_to_end(preloaded_->journal.open()); !opened) {
    spdlog::info("reading the journal again from its start: {}", opened.error().message);
    preloaded_.reset();
  }
  return {};
}

void ShardThread::start(ShardOptions options) {
  thread_ = std::thread(&ShardThread::run, this, std::move(options));
  awaiting_successor_.spawn(offer_memory_keeper(control_, config_.runtime));
}

// Nothing posted to the loop runs before the shard exists.
void ShardThread::run(ShardOptions options) {
  if (const Result<> opened = has_replaced_ ? Result<>() : open_machine(false); !opened) {
    std::ignore = loop_.halt(opened.error().message);
    return;
  }
  const OwnerId owner = options.owner;
  const NumberFile budget(config_.runtime / "memory-budget");
  options.memory_budget_bytes = budget.read();
  shard_.emplace(real_.machine(), std::move(options),
                 Shard::Callbacks{
                     .on_open = [this](const VmBackends& vm) { sockets_.open(vm); },
                     .on_close = [this](SwapSpace& space) { sockets_.close(space.spec().name()); },
                     .on_memory_budget = saving_to(budget),
                     .on_recovery = [this, owner] { return sockets_.turn_away_arrivals(owner); }},
                 std::move(preloaded_));
  shard_->set_dram(memory_for_guests(config_));
  const NumberFile spent(config_.runtime / "spent-write-budget");
  shard_->carry_over_writes(spent.read(), saving_to(spent));
  disk_probe_.emplace(loop_, real_.machine().nvm);
  jobs_.spawn(serve(owner));
  loop_.run();
}

Task<> ShardThread::serve(OwnerId owner) {
  if (const Result<> started = co_await shard_->start(); !started) {
    co_await loop_.halt(started.error().message);
  }
  sockets_.set_former_listeners({});
  sockets_.remove_stale_files(owner);
  control_.post_from_any_thread([this] {
    is_serving_ = true;
    serving_.set();
  });
  co_await watch_arrivals(owner);
}

// The process that checks an arrival may stand still for any time, and the next daemon would not
// know of a loss that this one could have found. So this one looks too, and says it in the guards.
Task<> ShardThread::watch_arrivals(OwnerId owner) {
  for (;;) {
    co_await loop_.sleep(tuning::kArrivalDiskCheckInterval);
    if (!sockets_.has_arrivals()) {
      co_await arrival_has_asked_.wait();
    } else if (failed_with(co_await shard_->check_disk(), Code::lost)) {
      std::ignore = sockets_.turn_away_arrivals(owner);
    }
  }
}

Future<> ShardThread::next_turn() {
  const Promise<> turned;
  if (is_serving_) {
    loop_.post_from_any_thread(
        [this, turned] { control_.post_from_any_thread([turned] { turned.set(); }); });
  } else {
    turned.set();
  }
  return turned.future();
}

Task<pb::ShardStatus> ShardThread::status() {
  const uint64_t ticket = ++last_ticket_;
  const Promise<pb::ShardStatus> answered = status_callers_[ticket];
  control_.at(control_.now() + tuning::kShardStatusTimeout, [this, ticket] {
    if (const auto late = status_callers_.extract(ticket)) late.mapped().set(busy_status());
  });
  ask_for_status();
  co_return co_await answered.future();
}

// One request at a time serves all who asked before it, so none pile up in a stuck shard's queue,
// and nobody gets a status from before its call.
void ShardThread::ask_for_status() {
  if (status_callers_.empty() || std::exchange(is_asking_, true)) return;
  loop_.post_from_any_thread([this, last = last_ticket_] {
    control_.post_from_any_thread([this, last, status = status_on_shard()] {
      while (!status_callers_.empty() && status_callers_.begin()->first <= last)
        status_callers_.extract(status_callers_.begin()).mapped().set(status);
      is_asking_ = false;
      ask_for_status();
    });
  });
}

// A task does nothing until it is awaited, so the control loop can make it for the shard's to run.
// A promise may travel to the shard's thread, but only the control loop ever sets or awaits it.
template <class T>
Future<T> ShardThread::post_to_shard(Task<T> job) {
  const Promise<T> done;
  loop_.post_from_any_thread(
      [this, job = std::move(job), done]() mutable { jobs_.spawn(relay(std::move(job), done)); });
  return done.future();
}

template <class T>
Task<> ShardThread::relay(Task<T> job, Promise<T> done) {
  const T result = co_await job;
  control_.post_from_any_thread([done, result] { done.set(result); });
}

pb::ShardStatus ShardThread::status_on_shard() {
  pb::ShardStatus status = shard_->status();
  if (status.disk_fault().empty()) status.set_disk_fault(disk_probe_->fault());
  for (pb::VmStatus& vm : *status.mutable_vms()) {
    const std::string& name = vm.spec().name();
    vm.set_cut_off(sockets_.is_cut_off(name));
    vm.set_in_use(sockets_.user_of(name).has_value());
    if (!sockets_.check_open(name)) continue;
    vm.set_is_paused(sockets_.has_paused_guest(name));
    vm.set_resident_limit_bytes(sockets_.memory(name).resident_limit_bytes());
    *vm.mutable_memory() = sockets_.memory(name).status();
  }
  return status;
}

Future<Result<>> ShardThread::override_start(pb::StartOverride order) {
  return post_to_shard(override_start_on_shard(std::move(order)));
}

Task<Result<>> ShardThread::override_start_on_shard(pb::StartOverride order) {
  co_return shard_->override_start(order.remedy(), order.cost());
}

void ShardThread::set_memory_cap(uint64_t bytes) {
  loop_.post_from_any_thread([this, bytes] { shard_->set_memory_cap(bytes); });
}

Future<Result<pb::PageMap>> ShardThread::map_vm(std::string name) {
  return post_to_shard(map_vm_on_shard(std::move(name)));
}

Future<Result<pb::VmSockets>> ShardThread::add_vm(pb::VmSpec spec) {
  return post_to_shard(add_vm_on_shard(std::move(spec)));
}

Future<Result<pb::VmRemoved>> ShardThread::remove_vm(pb::RemoveVm request, uint64_t stored_bytes) {
  return post_to_shard(remove_vm_on_shard(std::move(request), stored_bytes));
}

Future<Result<>> ShardThread::confirm_removals() {
  return post_to_shard(confirm_removals_on_shard());
}

Task<Result<>> ShardThread::confirm_removals_on_shard() {
  co_return co_await shard_->confirm_removals();
}

Future<Result<>> ShardThread::check_disk() { return post_to_shard(check_disk_on_shard()); }

Task<Result<>> ShardThread::check_disk_on_shard() {
  arrival_has_asked_.notify();
  co_return co_await shard_->check_disk();
}

Future<Result<>> ShardThread::set_vm(pb::VmLimits limits) {
  return post_to_shard(set_vm_on_shard(std::move(limits)));
}

Future<Bytes> ShardThread::hot_pages(std::string vm, uint32_t count) {
  return post_to_shard(hot_pages_on_shard(std::move(vm), count));
}

Task<Bytes> ShardThread::hot_pages_on_shard(std::string vm, uint32_t count) {
  if (!sockets_.check_open(vm)) co_return Bytes();
  co_return co_await sockets_.memory(vm).hot_pages(count);
}

Task<Result<pb::PageMap>> ShardThread::map_vm_on_shard(std::string name) {
  if (const Result<> open = sockets_.check_open(name); !open) co_return fail(open);
  co_return shard_->map_of(name,
                           std::bind_front(&MemoryEndpoint::is_resident, &sockets_.memory(name)));
}

Task<Result<>> ShardThread::set_vm_on_shard(pb::VmLimits limits) {
  if (const Result<> open = sockets_.check_open(limits.name()); !open) co_return open;
  // The order is recorded as a change of the VM, and a guest that is called back stores pages.
  if (limits.has_unpage() && shard_->may_be_on_wrong_disk()) {
    co_return fail(Code::conflict,
                   "its host has started on an old or empty drive, and `vm unpage` would make "
                   "that final. If it is the wrong drive, stop the daemon, and mount the right "
                   "one. If that is lost for good, first change any VM of the host with `vm set`");
  }
  const auto rate =
      limits.has_swap_rate_bytes() ? std::optional(limits.swap_rate_bytes()) : std::nullopt;
  Task<Result<>> set_quota = shard_->set_quota(limits.name(), limits.quota_bytes(), rate);
  if (limits.quota_bytes() == 0) co_return co_await set_quota;
  co_return co_await sockets_.memory(limits.name()).set_limits(limits, std::move(set_quota));
}

Task<Result<pb::VmSockets>> ShardThread::add_vm_on_shard(pb::VmSpec spec) {
  if (const Result<> added = co_await shard_->add_vm(spec); !added) co_return fail(added);
  const Result<> reachable = sockets_.check_open(spec.name());
  if (reachable) co_return sockets_.paths(spec.name());
  std::ignore = co_await shard_->remove_vm(spec.name());
  co_return fail(reachable);
}

// There is no wait between the last check for a user and the closing of the sockets, so a client is
// either seen or never served.
Task<Result<pb::VmRemoved>> ShardThread::remove_vm_on_shard(pb::RemoveVm request,
                                                            uint64_t stored_bytes) {
  const std::string& name = request.name();
  Retry retry(loop_, tuning::kVmClientExitRetry);
  while (!request.force() && sockets_.user_of(name) && !retry.is_exhausted()) co_await retry.wait();
  const std::optional<std::string> user = sockets_.user_of(name);
  if (user && !request.force()) {
    co_return fail(Code::conflict,
                   fmt::format("VM {} is in use: {}. Stop its guest first, or give --force to end "
                               "any QEMU that uses it, and discard the {} that it has swapped out",
                               name, *user, format_size(stored_bytes)));
  }
  co_await sockets_.close_without_blocking(name);
  if (const Result<> removed = co_await shard_->remove_vm(name, request.is_abandoned()); !removed)
    co_return fail(removed);
  pb::VmRemoved removed;
  removed.set_stored_bytes(stored_bytes);
  removed.set_user(user.value_or(""));
  co_return removed;
}

}  // namespace tierswap
