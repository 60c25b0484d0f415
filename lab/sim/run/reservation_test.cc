// Two hosts that share a pool with little to spare.
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "sim/faults/faults.h"
#include "sim/run/simulation.h"
#include "sim/run/test_known_bug.h"

namespace tierswap::sim {
namespace {

struct Reservations : testing::Test {
  explicit Reservations(const Plan& plan = {.hosts = 2}) : sim(1, plan) {
    spdlog::set_level(spdlog::level::critical);
    for (Node* node : sim.cluster.nodes()) node->start();
    sim.heal();
  }

  std::string order(Host& host, uint32_t pages) {
    pb::VmSpec spec;
    spec.set_name(fmt::format("vm{}", ++orders));
    spec.set_size_bytes(pages * kPageSize);
    spec.set_quota_bytes(pages * kPageSize);
    host.order_vm(spec, {});
    return spec.name();
  }

  bool admits(Host& host, uint32_t pages) {
    const std::string name = order(host, pages);
    sim.world.run_for(5s);
    return host.tenants.contains(name);
  }

  // Gives the host a VM with as large a quota as it admits, up to `pages`.
  void admit_most(Host& host, uint32_t pages) {
    while (!admits(host, pages)) pages -= 20;
  }

  // Writes pages that do not compress, until one is refused. Returns whether none was.
  bool fills(Host& host, size_t end = SIZE_MAX, PageNo begin = 0) {
    for (auto& [name, tenant] : host.tenants) {
      for (PageNo page = begin; page < std::min(end, tenant.model.pages.size()); ++page) {
        const Time deadline = host.computer().process.now() + kJudgedWait;
        const PackedPage packed = pack(contents_of(draw_content(sim.world.random(), 1)));
        if (!sim.world.run(tenant.space()->swap_out(page, packed, deadline))) return false;
      }
    }
    return true;
  }

  // Of the nodes that serve and stay.
  double fullness() {
    double used = 0;
    double capacity = 0;
    for (const PoolServer* server : sim.cluster.pool()) {
      if (!server->serving() || server->draining) continue;
      used += static_cast<double>(server->status().used_bytes());
      capacity += static_cast<double>(server->status().capacity_bytes());
    }
    return used / capacity;
  }

  Simulation sim;
  Host& first = sim.cluster.hosts.front();
  Host& second = sim.cluster.hosts.back();
  int orders = 0;
};

TEST_F(Reservations, ANodeWhoseDiskHasJustHungStopsNoAdmission) {
  sim.cluster.pool().front()->computer().disk.write_latency = 1000s;
  Host& host = sim.cluster.hosts.front();
  const std::string name = order(host, 300);
  sim.world.run_for(8s);
  EXPECT_TRUE(host.tenants.contains(name));
}

TEST_F(Reservations, ARefusedVmLeavesThePoolToOthers) {
  ASSERT_TRUE(admits(first, 620));
  ASSERT_FALSE(admits(first, 1000));
  EXPECT_TRUE(admits(second, 190));
}

// The host gives up its silent connections, but TCP still delivers what it sent on them.
TEST_F(Reservations, ARequestThatArrivesLateDoesNotUndoALaterOne) {
  for (PoolServer* server : sim.cluster.pool())
    sim.world.fabric.cut(first.computer().port, server->computer().port);
  order(first, 1000);
  sim.world.run_for(1700ms);
  sim.world.fabric.mend_all();
  sim.world.run_for(2s);
  ASSERT_TRUE(first.tenants.empty());
  EXPECT_TRUE(admits(second, 620));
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

TEST_F(Reservations, ARepairBesideAnUnusedReservationStopsNoWrites) {
  ASSERT_TRUE(admits(first, 400));
  admit_most(second, 800);
  sim.cluster.end_fault_free_period();
  ASSERT_TRUE(fills(first, 360));
  sim.cluster.pool_servers.front().kill();
  sim.world.run_for(30s);
  EXPECT_TRUE(fills(first, 400, 360)) << fullness();
}

// The two hosts have reserved about half of the pool each, and store nothing yet.
struct FullyReserved : Reservations {
  FullyReserved() : Reservations({.hosts = 2, .pool_nodes = 4}) {
    EXPECT_TRUE(admits(first, 540));
    admit_most(second, 700);
    sim.cluster.end_fault_free_period();
  }

  void expect_all_room_to_be_usable() {
    EXPECT_TRUE(fills(first)) << fullness();
    EXPECT_FALSE(fills(second));
    EXPECT_GT(fullness(), 0.85);
  }
};

TEST_F(FullyReserved, WhileANodeIsLostNoWriteIsRefusedBesideAnUnusedReservation) {
  sim.cluster.pool_servers.front().kill();
  sim.world.run_for(15s);
  expect_all_room_to_be_usable();
}

// An overbooking host can use a new node only once the others have moved reservations there.
TEST_F(FullyReserved, AnIdleHostFindsANewNodeSoon) {
  sim.world.run_for(30s);
  sim.cluster.add_pool_node().start();
  sim.world.run_for(1800ms);
  for (Host* host : {&first, &second})
    EXPECT_EQ(host->shard().status().reachable_pool_nodes_size(), 5);
}

TEST_F(FullyReserved, AfterADrainNoWriteIsRefusedBesideAnUnusedReservation) {
  sim.world.run(order_drain(sim.cluster, sim.cluster.pool_servers.front()));
  sim.heal();
  sim.cluster.end_fault_free_period();
  expect_all_room_to_be_usable();
}

TEST_F(FullyReserved, EveryQuotaIsBackedAgainOnceALostNodeReturns) {
  PoolServer& lost = sim.cluster.pool_servers.front();
  lost.kill();
  sim.world.run_for(15s);
  fills(first);
  lost.start();
  sim.heal();
  EXPECT_TRUE(fills(second));
  EXPECT_TRUE(fills(first));
}

struct Overbooked : Reservations {
  explicit Overbooked(bool both = true)
      : Reservations({.hosts = 2, .overbook = 3, .first_host_overbooks = both}) {
    sim.cluster.end_fault_free_period();
  }
};

TEST_F(Overbooked, OneHostMayFillThePoolThatAnotherHasReservedAndDoesNotUse) {
  ASSERT_TRUE(admits(first, 1200));
  ASSERT_TRUE(admits(second, 1200));
  EXPECT_FALSE(fills(second));
  EXPECT_GT(fullness(), 0.85);
}

struct PartlyOverbooked : Overbooked {
  PartlyOverbooked() : Overbooked(false) {}
};

TEST_F(PartlyOverbooked, AHostThatDoesNotOverbookIsNotRefusedBecauseAnotherDoes) {
  ASSERT_TRUE(admits(first, 450));
  admit_most(second, 1200);
  for (int round = 0; round < 3; ++round) EXPECT_FALSE(fills(second));
  EXPECT_TRUE(fills(first));
}

TEST_F(PartlyOverbooked, ANewNodeKeepsTheRoomOfAHostThatIsDown) {
  ASSERT_TRUE(admits(first, 450));
  admit_most(second, 1200);
  first.kill();
  sim.world.run(order_drain(sim.cluster, sim.cluster.pool_servers.front()));
  sim.cluster.add_pool_node().start();
  sim.world.run_for(15s);
  EXPECT_FALSE(fills(second));
  first.start();
  sim.heal();
  EXPECT_TRUE(fills(first));
}

// A host that is down cannot spread its reservation over fewer nodes.
TEST_F(PartlyOverbooked, NorIsThatRoomTakenIfTwoNodesAreReplacedByOne) {
  expect_known_bug("K40", "refused", [this] {
    sim.cluster.add_pool_node().start();
    sim.heal();
    sim.cluster.end_fault_free_period();
    ASSERT_TRUE(admits(first, 500));
    admit_most(second, 1200);
    first.kill();
    for (const size_t i : {0, 1})
      sim.world.run(order_drain(sim.cluster, *std::next(sim.cluster.pool_servers.begin(), i)));
    sim.cluster.add_pool_node().start();
    sim.world.run_for(15s);
    EXPECT_FALSE(fills(second));
    first.start();
    sim.heal();
    EXPECT_TRUE(fills(first)) << "a write within its reservation is refused";
  });
}

// The leaver cannot read for now, so its segments stay there. Some then need two new copies.
TEST_F(PartlyOverbooked, TheRoomThatIsKeptForADrainIsNotTakenFromAReservation) {
  for (const bool loses_a_disk : {false, true}) {
    struct : PartlyOverbooked {
      void TestBody() override {}
    } run;
    Cluster& cluster = run.sim.cluster;
    ASSERT_TRUE(run.admits(run.first, 380));
    run.admit_most(run.second, 1200);
    EXPECT_FALSE(run.fills(run.second));
    PoolServer& leaver = cluster.pool_servers.front();
    const Duration usual = std::exchange(leaver.computer().disk.read_latency, 3s);
    if (loses_a_disk) wipe(cluster, cluster.pool_servers.back());
    cluster.pool_servers.back().start();
    run.sim.world.run(order_drain(cluster, leaver));
    cluster.add_pool_node().start();
    run.sim.world.run_for(2500ms);
    Tenant& vm = run.second.tenants.begin()->second;
    EXPECT_FALSE(run.fills(run.second, SIZE_MAX, vm.space()->used_pages()));
    leaver.computer().disk.read_latency = usual;
    run.sim.world.run_for(60s);
    EXPECT_EQ(leaver.status().state(), pb::PoolMember::LEFT) << loses_a_disk;
    EXPECT_TRUE(run.fills(run.first)) << loses_a_disk;
  }
}

}  // namespace
}  // namespace tierswap::sim
