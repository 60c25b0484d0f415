// For tests in which one host runs on several machines, and the test is the client of them all.
#pragma once

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "sim/run/simulation.h"

namespace tierswap::sim {

// A machine and its daemon. It may stop at any time, and no operator gives it an order.
class Rival {
 public:
  static constexpr const char* kVm = "disk";

  Rival(World& world, uint64_t machine, bool has_pool)
      : computer(world, "host/0", kMiB),
        world_(world),
        options_{.cluster = "rivals", .secret = Bytes(32, 'a')} {
    options_.has_pool = has_pool;
    options_.host_machine.id = MachineId{machine};
    computer.process.on_halt = [] {};
  }
  ~Rival() { kill(); }

  void kill() {
    computer.kill();
    starting_.reset();
    shard.reset();
    vm_.reset();
    has_started_ = false;
  }
  void lose_power() {
    kill();
    computer.lose_power();
  }
  // From then on it has the first machine's id, and only its boot and its hardware differ.
  void boot_as_clone(uint64_t boot) {
    lose_power();
    options_.host_machine = {.id = MachineId{1}, .boot = BootId{boot}};
  }
  // It has kept a list of its boots, or got one with its image.
  void list_boots(std::vector<BootId> earlier) {
    options_.host_machine.earlier_boots = std::move(earlier);
  }
  void set_hardware(uint64_t id) { options_.hardware = HardwareId{id}; }
  void make_virtual() { options_.looks_like_its_clones = true; }
  void make_standalone() { options_.is_standalone = true; }
  void start(bool takes_over = false) {
    kill();
    computer.boot();
    options_.host_machine.takes_over = takes_over;
    shard.emplace(computer.machine(), options_,
                  Shard::Callbacks{[this](const VmBackends& vm) { vm_.emplace(vm); },
                                   [this](SwapSpace&) { vm_.reset(); }});
    starting_.emplace().spawn(run());
  }
  bool serves() const { return has_started_ && !computer.process.halted(); }
  bool comes_up() {
    return world_.run_until([&] { return serves(); }, 60s);
  }
  bool has_vm() const { return serves() && vm_; }
  bool takes_new_clients() const { return has_vm() && vm_->disk.lease.is_held(); }
  Lease& lease() { return vm_->disk.lease; }

  bool add_vm() {
    pb::VmSpec spec;
    spec.set_name(kVm);
    spec.set_size_bytes(kPageSize);
    spec.set_quota_bytes(kPageSize);
    return finish(shard->add_vm(spec)).has_value();
  }
  bool remove_vm() { return finish(shard->remove_vm(kVm)).has_value(); }
  // Whether the write was acknowledged.
  bool write(uint32_t value) {
    const PackedPage page{Bytes(view_of(value))};
    return has_vm() && finish(vm_->space().swap_out(0, page, computer.process.now() + 2s));
  }
  // What a client that connects now reads, unless it waits or gets an error.
  std::optional<uint32_t> read_as_new_client() {
    if (!takes_new_clients()) return {};
    const Result<SwappedIn> read = finish(vm_->space().swap_in(0, Need::read));
    if (!read) return {};
    return read->contents.bytes.empty() ? 0 : load<uint32_t>(read->contents.bytes);
  }

  Computer computer;
  std::optional<Shard> shard;

 private:
  Task<> run() { has_started_ = (co_await shard->start()).has_value(); }

  template <class T>
  Result<T> finish(Task<Result<T>> request) {
    std::optional<Result<T>> answer;
    Scope scope;
    scope.spawn([](Task<Result<T>> task, std::optional<Result<T>>& into) -> Task<> {
      into = co_await task;
    }(std::move(request), answer));
    world_.run_until([&] { return answer.has_value(); }, 5s);
    return answer.value_or(fail(Code::unreachable, "no answer"));
  }

  World& world_;
  ShardOptions options_;
  std::optional<VmBackends> vm_;
  bool has_started_ = false;
  std::optional<Scope> starting_;
};

// The first machine serves a swap disk of one page, which holds 1. The second has an empty disk.
struct Rivals : Simulation {
  explicit Rivals(uint32_t pool_nodes, uint64_t seed = 1)
      : Simulation(seed, {.hosts = 0, .pool_nodes = pool_nodes}),
        first(world, 1, pool_nodes > 0),
        second(world, 2, pool_nodes > 0) {
    spdlog::set_level(spdlog::level::critical);
    world.etcd.begin_era(EraCause::new_cluster);
    for (PoolServer* server : cluster.pool()) server->start();
    world.run_for(5s);
    first.start();
    EXPECT_TRUE(first.comes_up() && first.add_vm() && first.write(1));
    world.run_for(3s);
    backup = world.etcd.keys;
  }

  PoolServer& node(size_t i) { return *cluster.pool()[i]; }
  // Those of `side` reach only each other. All others reach each other, and etcd.
  void split_off(const std::set<Computer*>& side) {
    std::vector<Computer*> all = {&first.computer, &second.computer};
    for (PoolServer* server : cluster.pool()) all.push_back(&server->computer());
    world.fabric.mend_all();
    for (Computer* one : all) {
      one->etcd.cut_off = side.contains(one);
      for (Computer* other : all) {
        if (side.contains(one) != side.contains(other)) world.fabric.cut(one->port, other->port);
      }
    }
  }
  void replace_disk(Node& victim, Image image) {
    victim.lose_power();
    victim.computer().disk.restore(std::move(image));
    victim.start();
  }

  Rival first;
  Rival second;
  Etcd::Keys backup;
};

}  // namespace tierswap::sim
