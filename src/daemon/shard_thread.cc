#include "daemon/shard_thread.h"

#include "daemon/real_machine.h"

namespace tierswap {
namespace {

constexpr Duration kStatusPatience = 1s;
constexpr uint32_t kMaxUnanswered = 64;

pb::ShardStatus busy_status() {
  pb::ShardStatus status;
  status.set_waiting_for("its thread, which is writing out a new NVM file or is overloaded");
  return status;
}

}  // namespace

ShardThread::ShardThread(LinuxLoop& control, const HostConfig& config, nbd::Borrowed& borrowed,
                         ShardOptions options)
    : control_(control),
      config_(config),
      sockets_(loop_, config, borrowed),
      thread_(&ShardThread::run, this, std::move(options)) {}

// Nothing posted to the loop runs before the shard exists.
void ShardThread::run(ShardOptions options) {
  const auto real = RealMachine::open(loop_, config_, shard_of(options.owner), config_.threads);
  if (!real) {
    std::ignore = loop_.halt(real.error().message);
    return;
  }
  shard_.emplace(real->machine(), std::move(options),
                 Shard::Callbacks{.on_open = [this](SwapSpace& space) { sockets_.open(space); },
                                  .on_close = [this](SwapSpace& space) { sockets_.close(space); }});
  jobs_.spawn(start());
  loop_.run();
}

Task<> ShardThread::start() {
  if (const Result<> started = co_await shard_->start(); !started) {
    co_await loop_.halt(started.error().message);
  }
  control_.post_from_any_thread([this] { serving_.set(); });
}

Task<pb::ShardStatus> ShardThread::status() {
  if (unanswered_ >= kMaxUnanswered) co_return busy_status();
  ++unanswered_;
  const Promise<pb::ShardStatus> answered;
  loop_.post_from_any_thread([this, answered] {
    control_.post_from_any_thread([this, answered, status = status_here()] {
      --unanswered_;
      answered.set(status);
    });
  });
  control_.at(control_.now() + kStatusPatience, [answered] { answered.set(busy_status()); });
  co_return co_await answered.future();
}

pb::ShardStatus ShardThread::status_here() {
  pb::ShardStatus status = shard_->status();
  for (pb::VmStatus& vm : *status.mutable_vms()) {
    if (const std::string& name = vm.spec().name(); sockets_.outcome(name))
      vm.set_resident_limit_bytes(sockets_.memory(name).resident_limit_bytes());
  }
  return status;
}

Task<Result<pb::PageMap>> ShardThread::map_vm(std::string name) {
  const auto map = std::make_shared<pb::PageMap>();
  const Result<> drawn = co_await run_there([this, name, map] { return map_vm_here(name, map); });
  if (!drawn) co_return fail(drawn);
  co_return *map;
}

Task<Result<>> ShardThread::map_vm_here(std::string name, std::shared_ptr<pb::PageMap> map) {
  if (const Result<> open = sockets_.outcome(name); !open) co_return open;
  *map =
      shard_->map_of(name, std::bind_front(&MemoryEndpoint::guest_holds, &sockets_.memory(name)));
  co_return {};
}

Future<Result<>> ShardThread::add_vm(pb::VmSpec spec) {
  return run_there([this, spec = std::move(spec)] { return add_vm_here(spec); });
}

Future<Result<>> ShardThread::remove_vm(std::string name) {
  return run_there([this, name = std::move(name)] { return shard_->remove_vm(name); });
}

Future<Result<>> ShardThread::set_vm(pb::VmLimits limits) {
  return run_there([this, limits = std::move(limits)] { return set_vm_here(limits); });
}

Task<Result<>> ShardThread::set_vm_here(pb::VmLimits limits) {
  if (const Result<> open = sockets_.outcome(limits.name()); !open) co_return open;
  co_return co_await sockets_.memory(limits.name())
      .set_limits(limits.quota_bytes(), limits.resident_bytes(),
                  shard_->set_quota(limits.name(), limits.quota_bytes()));
}

Task<Result<>> ShardThread::add_vm_here(pb::VmSpec spec) {
  if (const Result<> added = co_await shard_->add_vm(spec); !added) co_return added;
  const Result<> reachable = sockets_.outcome(spec.name());
  if (!reachable) std::ignore = co_await shard_->remove_vm(spec.name());
  co_return reachable;
}

// A promise may travel to the shard's thread, but only the control loop ever sets or awaits it.
Future<Result<>> ShardThread::run_there(std::function<Task<Result<>>()> job) {
  const Promise<Result<>> done;
  loop_.post_from_any_thread(
      [this, job = std::move(job), done] { jobs_.spawn(relay(job(), done)); });
  return done.future();
}

Task<> ShardThread::relay(Task<Result<>> task, Promise<Result<>> done) {
  const Result<> result = co_await task;
  control_.post_from_any_thread([done, result] { done.set(result); });
}

}  // namespace tierswap
