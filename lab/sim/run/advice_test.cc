// Follows the advice on two simulated hosts with real pagers, and compares the guests' stall.
#include "advice/advice.h"

#include <gtest/gtest.h>

#include "sim/run/test_workload.h"

namespace tierswap::sim {
namespace {

constexpr uint32_t kPages = 2048;
constexpr uint32_t kEntitlement = 1280;
constexpr uint64_t kDramBytes = 4 * kEntitlement * kPageSize;

// The first host is full, with four guests, and the second has one. A move ends a guest and starts
// one with the same workload on the other host.
class UnevenLoad : public Simulation {
 public:
  explicit UnevenLoad(std::array<uint32_t, 5> working_sets)
      : Simulation(1, {.hosts = 2,
                       .dram_bytes = 0,
                       .host_nvm_bytes = 64 * kMiB,
                       .pool_nvm_bytes = 16 * kMiB,
                       .policy = "heat",
                       .sharing = Sharing::all}) {
    spdlog::set_level(spdlog::level::critical);
    for (Host& host : cluster.hosts) {
      host.computer().process.callback_cost = 1us;
      host.computer().disk.read_latency = 200us;
      host.computer().disk.write_latency = 200us;
      host.set_memory_cap(kDramBytes);
    }
    for (Node* node : cluster.nodes()) node->start();
    heal();
    for (const uint32_t pages : working_sets) add(guests_.size() < 4 ? 0 : 1, pages, kEntitlement);
  }

  // Runs the guests until they have settled.
  double mean_stall() {
    heal();
    fill();
    std::list<Workload> workloads;
    for (const auto& [name, guest] : guests_)
      workloads.emplace_back(world, tenant(name), Workload::Shape{guest.working_set, 1ms});
    world.run_for(50s);
    for (Workload& workload : workloads) workload.restart_count();
    world.run_for(20s);
    advice = advise(statuses());
    double total = 0;
    for (const Workload& workload : workloads) total += workload.stall();
    return total / static_cast<double>(workloads.size());
  }

  void follow_advice() {
    for (const Advice::Step& step : advice.steps) {
      const uint32_t pages =
          step.resident_bytes > 0 ? step.resident_bytes / kPageSize : kEntitlement;
      if (step.to == step.from) {
        tenant(step.vm).set_limits({.entitlement = pages}, /*may_reattach=*/false);
      } else {
        host(step.from).order_removal(step.vm);
        add(step.to, guests_.extract(step.vm).mapped().working_set, pages);
      }
    }
  }

  Advice advice;

 private:
  struct Guest {
    uint32_t host;
    uint32_t working_set;
  };

  Host& host(uint32_t id) { return *std::next(cluster.hosts.begin(), id); }
  Tenant& tenant(const std::string& name) { return host(guests_.at(name).host).tenants.at(name); }

  void add(uint32_t id, uint32_t working_set, uint32_t entitlement) {
    pb::VmSpec spec;
    spec.set_name(std::to_string(added_++));
    spec.set_size_bytes(kPages * kPageSize);
    spec.set_quota_bytes(kPages * kPageSize);
    guests_[spec.name()] = {id, working_set};
    host(id).order_vm(spec, {.dense = 0, .resident_pages = entitlement, .borrows = true});
  }

  // With what the daemon adds to its shard's status.
  HostStatuses statuses() {
    HostStatuses all;
    for (Host& host : cluster.hosts) {
      pb::HostStatus& status = *all[host.id()];
      *status.mutable_shard() = host.shard().status();
      status.set_room_bytes(status.shard().room_bytes());
      for (pb::VmStatus& vm : *status.mutable_shard()->mutable_vms()) {
        vm.set_in_use(true);
        vm.set_resident_limit_bytes(tenant(vm.spec().name()).entitled_pages() * kPageSize);
        *vm.mutable_memory() = tenant(vm.spec().name()).pager_status();
      }
    }
    return all;
  }

  std::map<std::string, Guest> guests_;
  uint32_t added_ = 0;
};

TEST(FollowingAdvice, LowersStallAndLeavesNothingMoreToMove) {
  for (const std::array<uint32_t, 5> working_sets :
       {std::array<uint32_t, 5>{1600, 1600, 1600, 1600, 800}, {2000, 2000, 1500, 600, 1200}}) {
    UnevenLoad sim(working_sets);
    const double before = sim.mean_stall();
    ASSERT_GT(before, 0.01);
    sim.follow_advice();
    const double after = sim.mean_stall();
    EXPECT_LT(after, before / 4);
    EXPECT_TRUE(sim.advice.steps.empty());
  }
}

TEST(FollowingAdvice, ThereIsNoneWhileLoansCoverABusyGuest) {
  UnevenLoad sim({1800, 400, 400, 400, 400});
  EXPECT_LT(sim.mean_stall(), 0.01);
  EXPECT_TRUE(sim.advice.steps.empty());
}

}  // namespace
}  // namespace tierswap::sim
