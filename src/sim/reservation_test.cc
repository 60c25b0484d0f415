// Two hosts that share a pool with little to spare.
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "sim/faults/faults.h"
#include "sim/simulation.h"

namespace tierswap::sim {
namespace {

struct Reservations : testing::Test {
  Reservations() {
    spdlog::set_level(spdlog::level::critical);
    for (Node* node : sim.cluster.nodes()) node->start();
    sim.heal();
  }

  bool admits(Host& host, uint32_t pages) {
    pb::VmSpec spec;
    spec.set_name(fmt::format("vm{}", ++orders));
    spec.set_size_bytes(pages * kPageSize);
    spec.set_quota_bytes(pages * kPageSize);
    host.order_vm(spec, {});
    sim.world.run_for(5s);
    return host.tenants.contains(spec.name());
  }

  Simulation sim{1, {.hosts = 2}};
  Host& first = sim.cluster.hosts.front();
  Host& second = sim.cluster.hosts.back();
  int orders = 0;
};

TEST_F(Reservations, ARefusedVmLeavesThePoolToOthers) {
  ASSERT_TRUE(admits(first, 620));
  ASSERT_FALSE(admits(first, 1000));
  EXPECT_TRUE(admits(second, 190));
}

TEST_F(Reservations, AnAbsentHostsRoomOutlastsEveryPoolDisk) {
  ASSERT_TRUE(admits(first, 620));
  first.kill();
  for (PoolServer* server : sim.cluster.pool()) {
    server->lose_power();
    server->computer().disk.restore({});
    server->start();
  }
  sim.world.run_for(5s);
  EXPECT_FALSE(admits(second, 300));
  EXPECT_TRUE(admits(second, 190));
}

TEST_F(Reservations, TheRoomThatAnAbsentHostHasOnALeaverIsNotGivenAway) {
  ASSERT_TRUE(admits(first, 620));
  first.kill();
  PoolServer& leaver = sim.cluster.pool_servers.front();
  leaver.kill();
  sim.world.run(order_drain(sim.cluster, leaver));
  sim.cluster.add_pool_node().start();
  sim.world.run_for(2s);
  EXPECT_FALSE(admits(second, 300));
  EXPECT_TRUE(admits(second, 190));
}

}  // namespace
}  // namespace tierswap::sim
