// A restore of etcd that its supervisor has noticed. The model fails the run at a stale page, or at
// one that is lost although it had a copy.
#include <gtest/gtest.h>

#include "admin/removal.h"
#include "sim/faults/faults.h"
#include "sim/run/test_paired_host.h"
#include "sim/run/test_rivals.h"
#include "sim/run/test_script.h"

namespace tierswap::sim {
namespace {

struct Restore : PairedHost {
  explicit Restore(uint32_t pool_nodes = 3) : PairedHost(1, pool_nodes) {
    note_pages_settled_in_pool();
  }

  bool host_serves() {
    return world.run_until([&] { return host.serving(); }, 20s);
  }
  void reboot(Node& victim) {
    victim.lose_power();
    victim.start();
  }
  void cut_host_off_from_pool() {
    for (PoolServer* server : cluster.pool()) part(host, *server);
    world.run_for(3s);
  }
  void order(pb::Remedy remedy) {
    ASSERT_FALSE(host_serves());
    ASSERT_TRUE(host.shard().override_start(remedy)) << host.waiting_for();
    ASSERT_TRUE(host_serves()) << host.waiting_for();
  }
  void retire_by_force(PoolServer& server) {
    server.expect_retirement();
    cluster.note_lost_disk(server);
    Removal removal(cluster.admin.process, cluster.admin.port, cluster.admin.etcd);
    const uint32_t id = std::to_underlying(server.options().id);
    ASSERT_TRUE(world.run(removal.remove_pool_node({.id = id, .force = true})));
  }
  Result<> write_local_page() { return try_to_write(&PageLocation::is_local); }
  Image disk_of(Node& any) { return any.computer().disk.durable(); }

  Etcd::Keys backup = world.etcd.keys;
};

struct RestoredEtcd : testing::Test, Restore {};

TEST_F(RestoredEtcd, RunningNodesNeedNoOrderAndAreAsBeforeAfterTheirRollCall) {
  for (const Etcd::Keys& keys : {backup, Etcd::Keys()}) {
    world.etcd.restore(keys);
    EXPECT_TRUE(write_local_page());
    overwrite_pool_page();
    heal();
    reboot(host);
    ASSERT_TRUE(host_serves()) << host.waiting_for();
    cut_host_off_from_pool();
    EXPECT_TRUE(write_local_page());
    world.fabric.mend_all();
  }
  read_everything();
}

TEST_F(RestoredEtcd, ARestartedDaemonNeedsNoOrder) {
  host.kill();
  node(2).kill();
  world.etcd.restore(backup);
  host.start();
  ASSERT_TRUE(host_serves()) << host.waiting_for();
  EXPECT_TRUE(write_local_page());
  read_everything();
}

TEST_F(RestoredEtcd, ARebootedHostWaitsForThePoolAndThenForAnOrder) {
  host.lose_power();
  node(2).kill();
  world.etcd.restore(backup);
  host.start();
  EXPECT_FALSE(host_serves());
  EXPECT_TRUE(host.waiting_for().starts_with("pool/2 to answer")) << host.waiting_for();
  node(2).start();
  EXPECT_FALSE(host_serves());
  EXPECT_TRUE(host.waiting_for().starts_with("an operator")) << host.waiting_for();
  host.kill();  // The wait has left no rollback marker.
  host.start();
  order(pb::TRUST_DISK);
  heal();
  read_everything();
}

// Only etcd has recorded the write.
TEST_F(RestoredEtcd, AnOldDiskIsNotTakenForCurrent) {
  cut_host_off_from_pool();
  for (PoolServer* server : cluster.pool()) server->computer().etcd.cut_off = true;
  backup = world.etcd.keys;
  const Image old = disk_of(host);
  ASSERT_TRUE(write_local_page());
  replace_disk(host, old);
  world.etcd.restore(backup);
  start_all();
  if (host_serves()) read_everything();
  EXPECT_EQ(host.remedy(), pb::TRUST_DISK);

  // The operator empties it. That recovery cannot know of the write either.
  replace_disk(host, {});
  host.start();
  order(pb::TRUST_CATALOG);
  heal();
  read_everything();
  replace_disk(host, old);
  host.start();
  if (host_serves()) read_everything();
  EXPECT_EQ(host.remedy(), pb::TRUST_DISK);
}

TEST_F(RestoredEtcd, NorIfTheRestoreComesAtAnyMomentOfItsStart) {
  for (Duration delay = 0ms; delay < 40ms; delay += 2ms) {
    Restore run;
    run.host.lose_power();
    run.host.start();
    run.world.run_for(delay);
    const auto issued = [&] {
      return run.world.run(run.cluster.registry.disk("host/0"))->issued();
    };
    run.host.computer().process.pause();
    run.world.run_for(100ms);
    const bool has_incarnation = issued() > 1;
    run.world.etcd.restore(run.backup);
    run.host.computer().process.resume();
    EXPECT_TRUE(!run.host_serves() || has_incarnation);
  }
}

TEST_F(RestoredEtcd, ALostHostDiskNeedsTheWholePoolAndThenAnOrder) {
  replace_disk(host, {});
  node(2).kill();
  world.etcd.restore(backup);
  reboot(node(0));
  host.start();
  EXPECT_FALSE(host_serves());
  EXPECT_TRUE(host.waiting_for().starts_with("pool/2 to answer")) << host.waiting_for();
  node(2).start();
  EXPECT_FALSE(host_serves());
  EXPECT_EQ(host.shard().status().other_remedy(), pb::TRUST_CATALOG);
  EXPECT_FALSE(host.shard().override_start(pb::TRUST_CATALOG, "another cost"));
  order(pb::TRUST_CATALOG);
  heal();
  read_everything();
}

// The host loses the pool at each moment of an overwrite. Only etcd may then know of the drop.
TEST(ForgottenDrop, GivesNoStalePageWithoutAnOrderThatSaysSo) {
  int forgotten = 0;
  for (Duration delay = 0us; delay < 3ms; delay += 200us) {
    for (const bool has_roll_call : {false, true}) {
      Script script;
      const Etcd::Keys backup = script.world.etcd.keys;
      const PageNo page = script.pages_where(&PageLocation::in_pool).front();
      script.world.loop.at(script.world.now() + delay, [&] { script.cut_host_off_both_ways(); });
      const bool is_answered = script.world.run(script.write(page)).has_value();
      script.world.run_for(3ms);
      script.world.etcd.restore(backup);
      if (has_roll_call) script.heal_and_read();
      script.replace_disk(script.host);
      script.world.fabric.mend_all();
      ASSERT_EQ(script.host_comes_back(), has_roll_call);
      if (!has_roll_call) {
        forgotten += is_answered;
        EXPECT_EQ(script.host.remedy(), pb::DISCARD_PAGES);
        EXPECT_TRUE(script.host.shard().status().cost_of_other_remedy().contains(
            "just as this host lost the pool"));
        ASSERT_TRUE(is_answered ? script.host.discard_pages()
                                : script.host.shard().override_start(pb::TRUST_CATALOG));
      }
      script.heal_and_read();
    }
  }
  EXPECT_GT(forgotten, 0);
}

TEST(ForgottenDrop, CannotHarmMemoryGuestsSoTheirHostAdvisesToKeepItsPages) {
  Script script;
  script.vm().space()->record_as_memory();
  ASSERT_TRUE(script.world.run(script.write(0)));
  script.world.run_for(5s);
  script.host.lose_power();
  script.world.etcd.restore(script.world.etcd.keys);
  script.replace_disk(script.host);
  ASSERT_FALSE(script.host_comes_back());
  EXPECT_EQ(script.host.remedy(), pb::TRUST_CATALOG);
}

// The disk has had two incarnations that etcd forgets, so it outranks the one that stands in for
// it.
TEST(RestoreWithoutAPool, ADiskOfAForgottenIncarnationDoesNotComeBack) {
  Rivals run(0);
  Rival& host = run.first;
  for (int reboots = 0; reboots < 2; ++reboots) {
    host.lose_power();
    host.start();
    ASSERT_TRUE(host.comes_up() && host.write(1));
  }
  host.lose_power();
  const Image unplugged = host.computer.disk.durable();
  host.computer.disk.restore({});
  run.world.etcd.restore(run.backup);
  host.start();
  ASSERT_FALSE(host.comes_up());
  ASSERT_TRUE(host.shard->override_start(pb::DISCARD_PAGES));
  ASSERT_TRUE(host.comes_up() && host.write(2));
  run.world.run_for(5s);
  host.lose_power();
  host.computer.disk.restore(unplugged);
  host.start();
  EXPECT_FALSE(host.comes_up());
}

TEST(RestoreWithoutAPool, ARemovedVmStaysRemovedIfTheDiskIsLostJustAfterTheRollCall) {
  Rivals run(0);
  Rival& host = run.first;
  ASSERT_TRUE(host.remove_vm());
  run.world.run_for(3s);
  run.world.etcd.restore(run.backup);
  run.world.run_for(2s);
  ASSERT_TRUE(host.shard->override_start(pb::TRUST_DISK));
  ASSERT_TRUE(
      run.world.run_until([&] { return host.shard->status().roll_call_waits_for().empty(); }, 5s));
  host.lose_power();
  host.computer.disk.restore({});
  host.start();
  ASSERT_TRUE(host.comes_up());
  EXPECT_FALSE(host.has_vm());
}

TEST_F(RestoredEtcd, AnAbsentNodeHoldsUpTheRollCallUntilItIsRetired) {
  node(2).kill();
  node(1).lose_power();  // So the host has no majority either.
  world.etcd.restore(backup);
  node(1).start();
  world.run_for(15s);
  EXPECT_EQ(host.shard().status().roll_call_waits_for(), "pool/2");
  EXPECT_FALSE(write_local_page());
  read_everything();

  retire_by_force(node(2));
  heal();
  EXPECT_EQ(host.shard().status().roll_call_waits_for(), "");
  overwrite_pool_page();
}

TEST_F(RestoredEtcd, ASwapDiskNeedsThePoolOnceAfterAColdStart) {
  cut_host_off_from_pool();
  world.etcd.begin_era(EraCause::cold_start);
  world.run_for(2s);
  EXPECT_FALSE(write_local_page());
  node(2).kill();
  world.fabric.mend_all();
  world.run_for(5s);
  cut_host_off_from_pool();
  EXPECT_TRUE(write_local_page());
}

TEST_F(RestoredEtcd, AColdStartBesideAnAbsentNodeDelaysOnlyAHostThatReboots) {
  world.etcd.begin_era(EraCause::restore);
  heal();
  node(2).kill();
  world.etcd.begin_era(EraCause::cold_start);
  overwrite_pool_page();
  world.etcd.begin_era(EraCause::cold_start);
  reboot(host);
  ASSERT_FALSE(host_serves());
  retire_by_force(node(2));
  ASSERT_TRUE(host_serves()) << host.waiting_for();
  overwrite_pool_page();
  read_everything();
}

TEST(NewCluster, NeedsNoOrderAndNoRollCall) {
  Simulation sim(1, {.pool_nodes = 3});
  sim.world.etcd.begin_era(EraCause::new_cluster);
  for (PoolServer* server : sim.cluster.pool()) server->start();
  sim.world.run_for(5s);
  sim.cluster.pool()[2]->kill();
  Host& host = sim.cluster.hosts.front();
  host.start();
  EXPECT_TRUE(sim.world.run_until([&] { return host.serving(); }, 20s)) << host.waiting_for();
  sim.world.run_for(5s);
  EXPECT_EQ(host.shard().status().roll_call_waits_for(), "");
}

// The host outlives the restore, so no order is needed for that. Only its disk and the pool's knew
// of the removal.
TEST(RollCall, GivesEtcdBackARemoval) {
  Restore run;
  run.cluster.order_vm(run.host, 16, Activity::rest, "removed");
  run.heal();
  run.backup = run.world.etcd.keys;
  const std::array old = {run.disk_of(run.node(0)), run.disk_of(run.node(1)),
                          run.disk_of(run.node(2))};
  run.host.order_removal("removed");
  run.heal();
  run.world.etcd.restore(run.backup);
  run.heal();
  run.replace_disk(run.host, {});
  for (const size_t i : {0, 1, 2}) run.replace_disk(run.node(i), old.at(i));
  run.start_all();
  run.heal();
  EXPECT_EQ(run.host.shard().status().vms_size(), 1);
}

// Node 0 has drained, which only the last two nodes know. While they are down, etcd forgets it, and
// node 0 comes back on an empty disk. The host has missed the drain. Then etcd forgets that run
// too, and the other node of the pair loses its disk.
TEST(DrainedNodeThatRanAgain, CostsNoStalePage) {
  for (const uint32_t nodes : {4, 5}) {
    SCOPED_TRACE(nodes);
    Restore run(nodes);
    const std::vector<PoolServer*> pool = run.cluster.pool();
    const auto unaware = std::span(pool).subspan(1, nodes - 3);
    run.host.kill();
    for (PoolServer* server : unaware) server->computer().etcd.cut_off = true;
    run.world.run(order_drain(run.cluster, *pool[0]));
    ASSERT_TRUE(
        run.world.run_until([&] { return pool.back()->status().seen_drained_size() > 0; }, 60s));
    run.world.run_for(5s);
    for (PoolServer* server : std::span(pool).last(2)) server->kill();
    run.replace_disk(*pool[0], {});
    run.world.etcd.restore(run.backup);
    for (PoolServer* server : unaware) server->computer().etcd.cut_off = false;
    for (PoolServer* server : std::span(pool).subspan(2)) run.part(run.host, *server);
    pool[0]->start();
    run.host.start();
    ASSERT_TRUE(run.host_serves());
    run.world.run_for(5s);
    EXPECT_FALSE(run.try_to_write(&PageLocation::in_pool));

    pool[0]->kill();
    run.replace_disk(*pool[1], {});
    run.replace_disk(run.host, {});
    run.world.etcd.restore(run.backup);
    run.world.fabric.mend_all();
    for (PoolServer* server : std::span(pool).subspan(1)) server->start();
    run.world.run_for(20s);
    run.host.start();
    if (run.host_serves()) run.read_everything();
    EXPECT_FALSE(run.host.serving());
  }
}

// Node 2 was replaced as a partner, and has returned in a new term. No witness has that term any
// more, as if it had left with a node that drained. So node 0 relies on the obsolete hand-over.
TEST_F(RestoredEtcd, ATermThatEveryWitnessHasLostCostsNoStalePage) {
  node(2).kill();
  world.run_for(15s);
  backup = world.etcd.keys;
  node(2).start();
  world.run_for(5s);
  part(host, node(1));
  world.run_for(3s);
  overwrite_pool_page();
  node(2).kill();
  replace_disk(node(0), {});
  replace_disk(host, {});
  world.etcd.restore(backup);
  world.fabric.mend_all();
  node(0).start();
  host.start();
  if (host_serves()) read_everything();
  EXPECT_TRUE(node(0).status().caught_up());
  EXPECT_TRUE(host.waiting_for().starts_with("pool/2 to answer")) << host.waiting_for();
  node(2).start();
  order(pb::TRUST_CATALOG);
  read_everything();
}

}  // namespace
}  // namespace tierswap::sim
