// A real pager estimates the working set of a simulated guest, which is then squeezed to that.
#include <gtest/gtest.h>

#include "sim/run/test_workload.h"

namespace tierswap::sim {
namespace {

constexpr uint32_t kPages = 4096;

// The guest has filled its memory, and may hold all of it.
struct RoomyGuest : Simulation {
  RoomyGuest()
      : Simulation(1, {.hosts = 1,
                       .dram_bytes = 0,
                       .host_nvm_bytes = 64 * kMiB,
                       .pool_nvm_bytes = 16 * kMiB,
                       .policy = "heat"}) {
    spdlog::set_level(spdlog::level::critical);
    cluster.hosts.front().computer().disk.read_latency = 80us;
    for (Node* node : cluster.nodes()) node->start();
    heal();
    pb::VmSpec spec;
    spec.set_name("guest");
    spec.set_size_bytes(kPages * kPageSize);
    spec.set_quota_bytes(kPages * kPageSize);
    cluster.hosts.front().order_vm(spec, {.dense = 0, .resident_pages = kPages});
    heal();
    fill();
  }

  Tenant& guest() { return cluster.hosts.front().tenants.at("guest"); }
  uint32_t working_set() { return guest().pager_status().working_set_bytes() / kPageSize; }
};

TEST(WorkingSet, IsTheHotPagesOfAGuestWithRoomAndRisesWithItsMisses) {
  constexpr uint32_t kHot = kPages / 4;
  RoomyGuest sim;
  std::optional<Workload> workload(std::in_place, sim.world, sim.guest(),
                                   Workload::Shape{kHot, 2ms});
  sim.world.run_for(60s);
  EXPECT_GT(sim.working_set(), kPages * 9 / 10);
  sim.world.run_for(130s);
  const uint32_t estimate = sim.working_set();
  EXPECT_NEAR(estimate, kHot, 0.2 * kHot);

  sim.guest().set_limits({.entitlement = estimate * 17 / 16}, /*may_reattach=*/false);
  sim.world.run_for(30s);
  workload->restart_count();
  sim.world.run_for(10s);
  EXPECT_LT(workload->stall(), 0.01);

  workload.emplace(sim.world, sim.guest(), Workload::Shape{2 * kHot, 2ms});
  sim.world.run_for(10s);
  EXPECT_GT(sim.working_set(), kHot * 3 / 2);
}

}  // namespace
}  // namespace tierswap::sim
