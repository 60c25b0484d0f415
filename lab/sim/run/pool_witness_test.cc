// What a pool node's disk or etcd has forgotten, another pool node still knows. In each test the
// model fails the run at a stale page, or at one that is lost although it had a copy.
#include <gtest/gtest.h>

#include "admin/removal.h"
#include "sim/health.h"
#include "sim/run/test_paired_host.h"
#include "sim/run/test_script.h"

namespace tierswap::sim {
namespace {

struct PoolWitness : testing::Test, Script {
  static Image disk_of(Node& node) { return node.computer().disk.durable(); }

  PoolServer& member(size_t i) { return *cluster.pool()[i]; }
  void overwrite_pool_page() {
    ASSERT_TRUE(world.run(write(pages_where(&PageLocation::in_pool).front(), 10s)));
  }
  void reboot(Node& victim) {
    victim.lose_power();
    victim.start();
    world.run_for(3s);
  }
  // The host loses its disk, and tries to recover for a while before `late` is back.
  void recover_without(Node& late) {
    late.kill();
    replace_disk(host);
    world.run_for(20s);
    heal_and_read();
  }
  // Returns a backup of etcd that has the hand-overs, but not the term that node 2 then takes.
  Etcd::Keys back_up_while_node_2_is_away() {
    node(2).kill();
    world.run_for(15s);
    return world.etcd.keys;
  }
  // The newest catalog is on the two nodes that run. They stop, with the host and with etcd.
  void overwrite_and_restore(const Etcd::Keys& backup) {
    overwrite_pool_page();
    world.run_for(1500ms);
    host.lose_power();
    for (PoolServer* server : cluster.pool()) server->kill();
    go_back_to(backup);
  }
  void go_back_to(const Etcd::Keys& backup) {
    world.etcd.keys = backup;
    if (has_cold_start) world.etcd.begin_era(EraCause::cold_start);
  }
  // A supervisor takes data folders that were put back by hand for a power cut.
  void choose_etcd(bool is_external) {
    world.etcd.is_external = is_external;
    has_cold_start = !is_external;
  }

  bool has_cold_start = false;
};

struct UnannouncedRestore : PoolWitness, testing::WithParamInterface<bool> {
  UnannouncedRestore() { choose_etcd(GetParam()); }
};
INSTANTIATE_TEST_SUITE_P(ExternalEtcd, UnannouncedRestore, testing::Bool());

// Its peers and etcd hear of a commit up to a second late, so most of these rollbacks leave no
// trace in any counter.
TEST_F(PoolWitness, ANodeThatWentBackByAMomentTakesTheCatalogBackFromItsPartner) {
  for (int round = 0; round < 3; ++round) {
    node(1).kill();
    overwrite_pool_page();
    world.run_for(2s + round * 250ms);
    const Image old = disk_of(node(0));
    overwrite_pool_page();
    host.lose_power();
    replace_disk(node(0), old);
    node(1).start();
    world.run_for(10s);
    recover_without(node(2));
  }
}

TEST_F(PoolWitness, ANodeThatRebootedCountsForARecoveryOnlyOnceItHasHeardEveryPartner) {
  cluster.add_pool_node().start();
  world.run_for(10s);
  for (int round = 0; round < 3; ++round) {
    for (const size_t i : {1, 3}) member(i).kill();
    overwrite_pool_page();
    world.run_for(2s + round * 250ms);
    const Image old = disk_of(member(0));
    overwrite_pool_page();
    host.lose_power();
    member(2).kill();
    replace_disk(member(0), old);
    for (const size_t i : {1, 3}) member(i).start();
    world.run_for(15s);  // Long enough for a hand-over, which would prove nothing.
    recover_without(member(2));
  }
}

TEST_F(PoolWitness, ARebootAfterAHandOverDoesNotMakeARecoveryWaitForTheAbsentNode) {
  cluster.add_pool_node().start();
  world.run_for(10s);
  member(2).kill();
  world.run_for(15s);
  reboot(member(0));
  replace_disk(host);
  EXPECT_TRUE(host_comes_back());
  heal_and_read();
}

TEST_F(PoolWitness, AnEmptiedNodeThatEtcdHasForgottenDoesNotPassForANewOne) {
  const Etcd::Keys backup = world.etcd.keys;
  cluster.add_pool_node().start();
  world.run_for(10s);
  for (const size_t i : {1, 2}) member(i).kill();
  overwrite_and_restore(backup);
  replace_disk(member(3));
  for (const size_t i : {1, 2}) member(i).start();
  world.run_for(2s);
  recover_without(member(0));
}

TEST_P(UnannouncedRestore, NorIfOnlyItsPartnerHadEverHeardOfIt) {
  const Etcd::Keys backup = world.etcd.keys;
  for (const size_t i : {1, 2}) member(i).kill();
  cluster.add_pool_node().start();
  world.run_for(3s);
  overwrite_and_restore(backup);
  replace_disk(member(3));
  for (const size_t i : {1, 2}) member(i).start();
  world.run_for(15s);
  recover_without(member(0));
}

TEST_F(PoolWitness, AnEmptiedNodeWaitsForAMemberThatOnlyItsPeersRemember) {
  const Etcd::Keys backup = world.etcd.keys;
  cluster.add_pool_node().start();
  world.run_for(10s);
  for (const size_t i : {1, 2}) member(i).kill();
  overwrite_and_restore(backup);
  replace_disk(member(0));
  for (const size_t i : {1, 2}) member(i).start();
  world.run_for(2s);
  recover_without(member(3));
}

TEST_F(PoolWitness, AHandOverDoesNotCoverATermThatEtcdHasForgotten) {
  const Etcd::Keys backup = back_up_while_node_2_is_away();
  node(2).start();
  world.run_for(5s);
  node(1).kill();
  overwrite_and_restore(backup);
  replace_disk(node(0));
  node(1).start();
  world.run_for(2s);
  recover_without(node(2));
}

TEST_F(PoolWitness, NorIfTheNodeThatTookTheTermLosesItsDisk) {
  const Etcd::Keys backup = back_up_while_node_2_is_away();
  node(2).start();
  world.run_for(5s);
  node(1).kill();
  overwrite_and_restore(backup);
  replace_disk(node(2));
  world.run_for(15s);  // Both peers are absent now, and etcd says that both have replaced it.
  node(1).start();
  world.run_for(2s);
  recover_without(node(0));
}

TEST_F(PoolWitness, ATermIsNotUsedWhileOnlyEtcdAndThePartnerKnowIt) {
  const Etcd::Keys backup = back_up_while_node_2_is_away();
  node(1).kill();
  node(2).start();
  world.run_for(5s);
  std::ignore = world.run(write(pages_where(&PageLocation::in_pool).front(), 3s));
  world.run_for(1500ms);
  host.lose_power();
  for (const size_t i : {0, 2}) node(i).kill();
  world.etcd.keys = backup;
  replace_disk(node(0));
  node(1).start();
  world.run_for(2s);
  recover_without(node(2));
}

// Node 3 misses the return of nodes 1 and 2, and is then the only one that the emptied node can
// ask.
TEST_P(UnannouncedRestore, AHandOverCountsForNothingWhileAWitnessOfALaterTermMayBeDown) {
  cluster.add_pool_node().start();
  world.run_for(10s);
  for (const size_t i : {1, 2}) member(i).kill();
  world.run_for(15s);
  const Etcd::Keys backup = world.etcd.keys;
  member(3).kill();
  for (const size_t i : {1, 2}) member(i).start();
  world.run_for(3s);
  member(2).kill();
  overwrite_and_restore(backup);
  replace_disk(member(0));
  member(3).start();
  world.run_for(15s);
  member(2).start();
  recover_without(member(1));
}

TEST_F(PoolWitness, AnIncarnationThatOnlyTheHostHeardDoesNotHideALaterJointLoss) {
  const Etcd::Keys backup = world.etcd.keys;
  for (const size_t i : {1, 2}) {
    world.fabric.cut(node(0).computer().port, node(i).computer().port);
    world.fabric.cut(node(i).computer().port, node(0).computer().port);
  }
  for (int i = 0; i < 3; ++i) reboot(node(0));
  node(0).lose_power();
  world.fabric.mend_all();
  world.etcd.keys = backup;
  replace_disk(node(0));
  heal();
  node(1).kill();
  overwrite_pool_page();
  node(1).start();
  heal();

  node(2).kill();
  overwrite_pool_page();
  host.lose_power();
  for (const size_t i : {0, 1}) node(i).lose_power();
  for (const size_t i : {0, 1}) replace_disk(node(i));
  node(2).start();
  replace_disk(host);
  EXPECT_FALSE(host_comes_back());
  EXPECT_EQ(host.remedy(), pb::DISCARD_PAGES);
}

TEST_F(PoolWitness, AnOldDiskIsExposedThoughEtcdIssuesItsNextIncarnationAgain) {
  const Etcd::Keys backup = world.etcd.keys;
  node(0).kill();
  const Image old = disk_of(node(0));
  reboot(node(0));
  node(1).kill();
  overwrite_and_restore(backup);
  replace_disk(node(0), old);
  for (const size_t i : {1, 2}) node(i).start();
  world.run_for(5s);
  recover_without(node(2));
}

TEST_F(PoolWitness, AnIncarnationThatWentBackDoesNotHideALaterJointLoss) {
  const Etcd::Keys backup = world.etcd.keys;
  for (int i = 0; i < 3; ++i) reboot(node(0));
  node(0).lose_power();
  world.etcd.keys = backup;
  replace_disk(node(0));
  heal();
  node(1).kill();
  overwrite_pool_page();
  node(1).start();
  heal();

  node(2).kill();
  overwrite_pool_page();
  host.lose_power();
  for (const size_t i : {0, 1}) node(i).lose_power();
  for (const size_t i : {0, 1}) replace_disk(node(i));
  node(2).start();
  replace_disk(host);
  EXPECT_FALSE(host_comes_back());
  EXPECT_EQ(host.remedy(), pb::DISCARD_PAGES);
}

// Node 0 reboots before it meets node 2, which therefore never has to refuse it.
TEST_F(PoolWitness, AJointLossIsNotAdmittedInAnIncarnationThatWasIssuedTwice) {
  const Etcd::Keys backup = world.etcd.keys;
  reboot(node(0));
  node(1).kill();
  overwrite_pool_page();
  node(1).start();
  heal();

  node(2).kill();
  overwrite_and_restore(backup);
  for (const size_t i : {0, 1}) node(i).lose_power();
  for (const size_t i : {0, 1}) replace_disk(node(i));
  world.run_for(3s);
  reboot(node(0));
  node(2).start();
  replace_disk(host);
  EXPECT_FALSE(host_comes_back());
  EXPECT_EQ(host.remedy(), pb::DISCARD_PAGES);
}

struct HiddenPartner : PoolWitness, testing::WithParamInterface<int> {};

// Only nodes 0 and 3 have the newest catalog. Node 0 begins to catch up while etcd lacks node 3,
// and nobody can tell it of that node before node 3 asks it. The outage ends at various moments,
// since node 0 must not take node 3 for absent and replace it just as it learns of it either.
TEST_P(HiddenPartner, AJointLossIsAdmittedThoughOneNodeHasNotLearntOfTheOther) {
  choose_etcd(GetParam() < 20);
  const Etcd::Keys backup = world.etcd.keys;
  cluster.add_pool_node().start();
  world.run_for(10s);
  for (const size_t i : {0, 3}) member(i).kill();
  overwrite_pool_page();
  for (const size_t i : {0, 3}) member(i).start();
  heal();

  for (const size_t i : {1, 2}) member(i).kill();
  overwrite_and_restore(backup);
  replace_disk(member(0));
  ASSERT_TRUE(world.run_until([&] { return member(0).serving(); }, 20s));
  member(0).computer().etcd.cut_off = true;
  for (const size_t i : {1, 2}) {
    world.fabric.cut(member(0).computer().port, member(i).computer().port);
    world.fabric.cut(member(i).computer().port, member(0).computer().port);
    member(i).start();
  }
  replace_disk(member(3));
  world.run_for(5s + GetParam() % 20 * 70ms);

  member(0).computer().etcd.cut_off = false;
  world.fabric.mend_all();
  replace_disk(host);
  if (host_comes_back()) read_everything();
  EXPECT_FALSE(host.serving());
  EXPECT_EQ(host.remedy(), pb::DISCARD_PAGES);
  for (const size_t i : {0, 3}) EXPECT_TRUE(member(i).status().caught_up());
}
INSTANTIATE_TEST_SUITE_P(AtEachMoment, HiddenPartner, testing::Range(0, 40));

// The disk is slow, so that the kills fall between etcd's part and the journal's.
TEST(PoolWitnessInTurn, ANodeMayBeKilledAtAnyMomentOfCatchingUpAfterARestore) {
  for (Duration uptime = 0ms; uptime < 600ms; uptime += 25ms) {
    Script script;
    PoolServer& node = script.node(0);
    const Etcd::Keys backup = script.world.etcd.keys;
    for (int i = 0; i < 2; ++i) {
      node.lose_power();
      node.start();
      script.world.run_for(2s);
    }
    node.lose_power();
    script.world.etcd.keys = backup;
    node.computer().disk.write_latency = 20ms;
    script.replace_disk(node);
    ASSERT_TRUE(script.world.run_until([&] { return node.serving(); }, 20s));
    script.world.run_for(uptime);
    node.kill();
    script.heal_and_read();
  }
}

// Node 1 had handed its catalogs to node 2 before it lost its own disk, but only etcd knew that.
// So the host needs an order.
TEST(PoolWitnessInTurn, SpacedLossesCostNoPoolPageThoughEtcdForgetsTheHandOver) {
  Script script;
  const Etcd::Keys backup = script.world.etcd.keys;
  script.host.lose_power();
  script.node(0).lose_power();
  script.world.run_for(30s);
  script.node(1).lose_power();
  script.world.etcd.restore(backup);
  for (const size_t i : {0, 1}) script.replace_disk(script.node(i));
  script.replace_disk(script.host);
  ASSERT_FALSE(script.host_comes_back());
  ASSERT_TRUE(script.host.shard().override_start(pb::TRUST_CATALOG));
  ASSERT_TRUE(script.host_comes_back());
  script.heal_and_read();
}

// The same bytes survive as above, so this is what forbids believing node 2's word on the
// hand-over. Node 1 has forgotten its bar, and cannot tell that it ever had one.
TEST_P(UnannouncedRestore, AHandOverThatItsMakerForgotAndOutlivedProvesNothing) {
  const Etcd::Keys backup = world.etcd.keys;
  node(0).lose_power();
  world.run_for(30s);
  node(2).kill();
  world.etcd.keys = backup;
  replace_disk(node(1));
  node(0).start();
  world.run_for(3s);
  overwrite_and_restore(backup);
  for (const size_t i : {0, 1}) replace_disk(node(i));
  node(2).start();
  replace_disk(host);
  if (host_comes_back()) read_everything();
  ASSERT_FALSE(host.serving());
  EXPECT_EQ(host.remedy(), pb::DISCARD_PAGES);
}

// The same again, but node 1 forgets its bar by rebooting on a disk from before the hand-over.
TEST_P(UnannouncedRestore, NorDoesOneThatItForgotByGoingBackToAnOldDisk) {
  const Etcd::Keys backup = world.etcd.keys;
  node(0).lose_power();
  const Image old = disk_of(node(1));
  world.run_for(30s);
  for (const size_t i : {1, 2}) node(i).lose_power();
  world.etcd.keys = backup;
  replace_disk(node(1), old);
  node(0).start();
  world.run_for(3s);
  std::ignore = world.run(write(pages_where(&PageLocation::in_pool).front(), 10s));
  host.lose_power();
  for (const size_t i : {0, 1}) node(i).lose_power();
  go_back_to(backup);
  for (const size_t i : {0, 1}) replace_disk(node(i));
  node(2).start();
  replace_disk(host);
  if (host_comes_back()) read_everything();
}

// Nodes 0 and 1 and etcd hold the same here as they do above, when the page is overwritten.
TEST_F(PoolWitness, TwoNodesThatReturnFromAPowerCutTakeOverwritesWithoutTheThird) {
  for (PoolServer* server : cluster.pool()) server->lose_power();
  world.run_for(30s);
  for (const size_t i : {0, 1}) node(i).start();
  world.run_for(3s);
  overwrite_pool_page();
}

const std::vector<std::set<size_t>> kEitherOrBoth = {{0}, {1}, {0, 1}};

// The third node is down, so etcd takes the record.
TEST(PoolWitnessInTurn, ANodeThatWentBackByAMomentDoesNotVouchForItsEmptiedPartner) {
  for (uint64_t seed = 1; const auto& old : kEitherOrBoth) {
    PairedHost run(seed++, 3);
    run.node(2).kill();
    run.pair_nodes_0_and_1();
    run.lose_the_last_catalog(old);
    run.expect_host_to_wait();
  }
}

// One of the two loses its disk again as soon as both have caught up, and etcd forgets their loss.
TEST(PoolWitnessInTurn, AJointLossIsRememberedThoughEtcdAndOneOfTheTwoForgetItAtOnce) {
  for (const size_t twice : {0, 1}) {
    PairedHost run(1 + twice, 3);
    run.pair_nodes_0_and_1();
    run.lose_the_last_catalog({0, 1});
    const Etcd::Keys backup = run.world.etcd.keys;
    for (const size_t i : {0, 1}) run.node(i).start();
    for (const size_t i : {0, 1}) {
      ASSERT_TRUE(run.world.run_until(
          [&] { return run.node(i).serving() && run.node(i).status().caught_up(); }, 30s));
    }
    run.replace_disk(run.node(twice), {});
    run.world.etcd.keys = backup;
    run.node(twice).start();
    run.world.run_for(5s);
    run.expect_no_stale_page();
  }
}

struct ForgottenThirdRecord : testing::TestWithParam<bool> {
  static void go_back(Etcd& etcd, const Etcd::Keys& backup) {
    etcd.keys = backup;
    etcd.is_external = GetParam();
    if (!etcd.is_external)
      etcd.begin_era(backup.empty() ? EraCause::emptied : EraCause::cold_start);
  }
};
INSTANTIATE_TEST_SUITE_P(ExternalEtcd, ForgottenThirdRecord, testing::Bool());

// With etcd emptied, the start on an empty disk takes the old disk's incarnation once more, and
// leaves a low counter in the rollback marker.
TEST_P(ForgottenThirdRecord, AMarkerFromAnotherDiskHidesNone) {
  PairedHost run(1, 3);
  run.pair_nodes_0_and_1();
  Computer& computer = run.node(0).computer();
  const Image old = computer.disk.durable();
  run.lose_the_last_catalog({});
  run.node(2).kill();
  go_back(run.world.etcd, {});
  run.node(0).start();
  while (!computer.rollback_marker.counter) run.world.run_for(10us);
  run.node(0).kill();
  computer.disk.restore(old);
  run.expect_host_to_wait();
}

TEST(ThirdRecord, EtcdExposesTheOldDiskInAPoolOfTwo) {
  for (uint64_t seed = 1; const auto& old : kEitherOrBoth) {
    PairedHost run(seed++, 2);
    run.pair_nodes_0_and_1();
    run.lose_the_last_catalog(old);
    run.expect_host_to_wait();
  }
}

TEST(ThirdRecord, EtcdIsAwaitedAgainOnceItIsBack) {
  PairedHost run(1, 2);
  run.pair_nodes_0_and_1();
  run.world.etcd.down = true;
  EXPECT_FALSE(run.try_to_write(&PageLocation::in_pool));
  run.world.etcd.down = false;
  run.world.run_for(3s);
  run.lose_the_last_catalog({0});
  run.expect_host_to_wait();
}

// A third node may copy the last catalog from the pair just in time, unless it is cut off.
TEST(ThirdRecord, ThirdNodesExposeTheOldDiskWithoutEtcd) {
  for (const bool may_copy : {false, true}) {
    for (uint64_t seed = 1; const uint32_t pool_nodes : {3, 4, 5}) {
      for (const auto& old : kEitherOrBoth) {
        PairedHost run(seed++, pool_nodes);
        for (PoolServer* server : run.cluster.pool()) server->computer().etcd.cut_off = true;
        run.pair_nodes_0_and_1();
        if (!may_copy) run.cut_off_the_pair();
        run.lose_the_last_catalog(old);
        may_copy ? run.expect_no_stale_page() : run.expect_host_to_wait();
      }
    }
  }
}

// Nodes 0 and 1 do not reach each other. In a pool of two the record is etcd's, else node 2's.
TEST(ThirdRecord, ACatalogThatTheHostCarriesGetsOneToo) {
  for (uint64_t seed = 1; const uint32_t pool_nodes : {2, 3}) {
    for (const auto& old : kEitherOrBoth) {
      PairedHost run(seed++, pool_nodes);
      for (PoolServer* server : run.cluster.pool())
        server->computer().etcd.cut_off = pool_nodes > 2;
      run.part(run.node(0), run.node(1));
      run.pair_nodes_0_and_1();
      run.lose_the_last_catalog(old);
      run.expect_host_to_wait();
    }
  }
}

// Node 3 cannot hear of the commit. With it, the two old disks could confirm each other.
//
// If etcd has recorded the drop before the pair had the new catalog, the old catalog is enough.
TEST(ThirdRecord, TooFewThirdNodesDoNotStandInForEtcd) {
  int waits = 0;
  for (uint64_t seed = 1; seed <= 6 || (waits == 0 && seed <= 40); ++seed) {
    PairedHost run(seed, 4);
    const auto read_root = [&] {
      pb::LedgerRoot root;
      EXPECT_TRUE(
          root.ParseFromString(run.world.run(run.cluster.registry.disk("host/0"))->ledger_root()));
      return root;
    };
    run.node(3).kill();
    run.pair_nodes_0_and_1();
    run.lose_the_last_catalog({0, 1});
    run.replace_disk(run.node(2), {});
    const pb::LedgerRoot root = read_root();
    if (decode(root.head().catalog_floor()) == decode(root.head().catalog())) {
      run.expect_host_to_wait();
      ++waits;
    } else {
      EXPECT_GT(root.dropped_versions_size(), 0);
      run.expect_no_stale_page();
    }
  }
  EXPECT_GT(waits, 0);
}

TEST(ThirdRecord, ASlowThirdNodeHoldsUpNoOverwrite) {
  PairedHost run(1, 3);
  run.pair_nodes_0_and_1();
  run.node(2).computer().disk.write_latency = 2s;
  const Time began = run.world.now();
  for (int i = 0; i < 10; ++i) run.overwrite_pool_page();
  EXPECT_LT(run.world.now() - began, 2s);
}

TEST(ThirdRecord, WithoutEtcdASlowThirdNodeIsAwaited) {
  PairedHost run(1, 3);
  run.world.etcd.down = true;
  run.world.run_for(3s);
  Duration& latency = run.node(2).computer().disk.write_latency;
  const Duration usual = std::exchange(latency, 3s);
  run.lose_the_last_catalog({0});
  run.node(2).lose_power();  // It keeps only what it had synced.
  // Its deletion of a third copy may have landed just now, so the copies are counted again.
  run.cluster.note_lost_disk(run.node(1));
  latency = usual;
  run.expect_no_stale_page();
}

TEST(ThirdRecord, ASlowEtcdIsAwaitedToo) {
  for (uint64_t seed = 1; const auto& old : kEitherOrBoth) {
    PairedHost run(seed++, 2);
    run.pair_nodes_0_and_1();
    const Duration usual = std::exchange(run.world.etcd.latency, 600ms);
    run.lose_the_last_catalog(old);
    run.world.etcd.latency = usual;
    run.expect_no_stale_page();
  }
}

TEST(ThirdRecord, AHungNodeAndASlowOneHoldUpNoOverwriteThatTwoOthersCanTake) {
  for (uint64_t seed = 1; seed <= 6; ++seed) {
    PairedHost run(seed, 4 + seed % 2);
    run.pair_nodes_0_and_1();
    run.world.fabric.mend_all();
    run.world.run_for(3s);
    run.node(0).computer().disk.write_latency = 3600s;
    run.node(1).computer().disk.write_latency = 4s;
    Duration longest{};
    for (int i = 0; i < 40; ++i) {
      const Time began = run.world.now();
      run.overwrite_pool_page();
      longest = std::max(longest, run.world.now() - began);
      run.world.run_for(1s);
    }
    EXPECT_LT(longest, 4s) << "seed " << seed;  // No overwrite waited for one slow sync.
  }
}

TEST(ThirdRecord, APowerCutThatDestroysOnePoolDiskAndTheHostsNeedsNoOperator) {
  for (const uint32_t pool_nodes : {2, 3}) {
    for (const bool is_etcd_down : {false, true}) {
      PairedHost run(pool_nodes, pool_nodes);
      run.note_pages_settled_in_pool();
      const bool can_record = !is_etcd_down || pool_nodes > 2;
      run.world.etcd.down = is_etcd_down && can_record;
      if (!run.world.etcd.down) run.pair_nodes_0_and_1();
      run.world.etcd.down = is_etcd_down;
      if (can_record) {
        run.overwrite_pool_page();
      } else {
        EXPECT_FALSE(run.try_to_write(&PageLocation::in_pool));
      }
      for (Node* each : run.cluster.nodes()) each->lose_power();
      run.replace_disk(run.node(1), {});
      run.replace_disk(run.host, {});
      run.start_all();
      ASSERT_TRUE(run.world.run_until([&] { return run.host.serving(); }, 30s));
      run.heal();
      run.read_everything();
    }
  }
}

// Had the overwrite been taken, all that survives would be what the power cut above leaves.
TEST(ThirdRecord, NoneCanBeMadeWhileOnlyThePairIsInReach) {
  for (uint64_t seed = 1; const uint32_t pool_nodes : {2, 3, 4}) {
    for (const auto& old : kEitherOrBoth) {
      PairedHost run(seed++, pool_nodes);
      run.pair_nodes_0_and_1();
      run.note_pages_settled_in_pool();
      if (pool_nodes > 2) run.node(2).kill();
      run.world.etcd.down = true;
      std::array<Image, 2> disks;
      for (const size_t i : old) disks.at(i) = run.node(i).computer().disk.durable();
      EXPECT_TRUE(failed_with(run.try_to_write(&PageLocation::in_pool), Code::no_space));
      run.replace_disk(run.host, {});
      for (const size_t i : {0, 1}) run.replace_disk(run.node(i), disks.at(i));
      run.start_all();
      if (run.world.run_until([&] { return run.host.serving(); }, 30s)) run.read_everything();
    }
  }
}

// The host finds its segments empty when it starts, and only its first catalog says so.
TEST(ThirdRecord, EmptySegmentsAreReclaimedAlthoughTheirCatalogGotNone) {
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    PairedHost run(seed, 2);
    run.world.run_for(3s);
    Tenant& vm = run.host.tenants.begin()->second;
    const PageRange all{0, static_cast<uint32_t>(vm.model.pages.size())};
    ASSERT_TRUE(run.world.run(vm.space()->free(all, kNever)));
    run.host.kill();
    run.world.etcd.down = true;
    run.host.start();
    ASSERT_TRUE(run.world.run_until(
        [&] { return run.host.serving() && run.host.shard().status().lacks_third_record(); }, 30s));
    ASSERT_GT(run.host.shard().status().pool().used_bytes(), 0);
    run.world.etcd.down = false;
    EXPECT_TRUE(run.world.run_until([&] { return leftover_data(run.cluster).empty(); }, 30s));
  }
}

TEST(ThirdRecord, WithoutOneAHostStillReadsAndStoresLocallyAndSaysWhy) {
  for (uint64_t seed = 1; seed <= 30; ++seed) {
    SCOPED_TRACE(seed);
    PairedHost run(seed, 2);
    run.world.run_for(3s);
    run.world.etcd.down = true;
    run.world.run_for(100ms);  // A change that begins just after an answer of etcd is in flight.
    // A call to etcd may take 2 s to fail.
    const Time limit = run.world.scheduler.now() + 4100ms;
    EXPECT_FALSE(run.try_to_write(&PageLocation::in_pool));
    EXPECT_TRUE(run.world.run_until([&] { return run.host.shard().status().lacks_third_record(); },
                                    limit - run.world.scheduler.now()));
    EXPECT_TRUE(run.try_to_write(&PageLocation::is_local));
    run.read_everything();
    run.world.etcd.down = false;
    run.overwrite_pool_page();
    EXPECT_FALSE(run.host.shard().status().lacks_third_record());
  }
}

// etcd fails at each moment of an overwrite in turn. Unless that is taken, or gets no answer, its
// page must outlast the host's disk.
TEST(ThirdRecord, AnOverwriteThatIsRefusedForLackOfOneHasChangedNothing) {
  size_t refusals = 0;
  for (int step = 0; step < 24; ++step) {
    PairedHost run(step, 2);
    run.world.run_for(3s);
    run.note_pages_settled_in_pool();
    std::optional<Result<>> answer;
    Scope writing;
    writing.spawn([](PairedHost& it, std::optional<Result<>>& result) -> Task<> {
      result = co_await it.write_any(&PageLocation::in_pool);
    }(run, answer));
    run.world.run_for(step * run.world.etcd.latency / 2);
    run.world.etcd.down = true;
    if (!run.world.run_until([&] { return answer.has_value(); }, 20s)) {
      run.world.etcd.down = false;
      ASSERT_TRUE(run.world.run_until([&] { return answer.has_value(); }, 20s));
    }
    refusals += *answer ? 0 : 1;
    for (Node* each : run.cluster.nodes()) each->lose_power();
    run.replace_disk(run.node(step % 2), {});
    run.replace_disk(run.host, {});
    run.start_all();
    ASSERT_TRUE(run.world.run_until([&] { return run.host.serving(); }, 30s));
    run.heal();
    run.read_everything();
  }
  EXPECT_GT(refusals, 0);
}

// The pair reaches nobody else, or not even each other. The host reaches etcd, or the third nodes.
TEST(ThirdRecord, AHostWhosePairIsCutOffMakesItItself) {
  for (uint64_t seed = 1; const uint32_t pool_nodes : {2, 3, 4, 5}) {
    for (const bool is_in_etcd : {true, false}) {
      if (pool_nodes == 2 && !is_in_etcd) continue;
      for (const auto& old : kEitherOrBoth) {
        PairedHost run(seed++, pool_nodes);
        run.pair_nodes_0_and_1();
        if (!is_in_etcd) run.world.fabric.mend_all();
        run.host.computer().etcd.cut_off = !is_in_etcd;
        run.cut_off_the_pair();
        if (is_in_etcd && old.size() == 2) run.part(run.node(0), run.node(1));
        run.world.run_for(3s);
        run.lose_the_last_catalog(old);
        run.expect_no_stale_page();
      }
    }
  }
}

// Node 2 returns while the pair and the host are down, and etcd is restored afterwards.
TEST_P(ForgottenThirdRecord, AThirdNodeCopiesOneThatOnlyEtcdHas) {
  for (uint64_t seed = 1; const bool is_by_host : {false, true}) {
    for (const auto& old : kEitherOrBoth) {
      PairedHost run(seed++, 3);
      run.node(2).kill();
      if (is_by_host) run.cut_off_the_pair();
      run.pair_nodes_0_and_1();
      const Etcd::Keys backup = run.world.etcd.keys;
      run.lose_the_last_catalog(old);
      run.node(2).start();
      run.world.run_for(3s);
      go_back(run.world.etcd, backup);
      run.expect_host_to_wait();
    }
  }
}

// Node 2 reaches only the host.
TEST(ThirdRecord, AHostPassesOnOneThatOnlyEtcdHas) {
  PairedHost run(1, 3);
  run.pair_nodes_0_and_1();
  run.node(2).computer().etcd.cut_off = true;
  run.cut_off_the_pair();
  const Etcd::Keys backup = run.world.etcd.keys;
  const Image old = run.node(0).computer().disk.durable();
  run.overwrite_pool_page();
  run.replace_disk(run.node(0), old);
  run.replace_disk(run.node(1), {});
  run.world.fabric.mend_all();
  run.world.run_for(3s);
  run.replace_disk(run.host, {});
  run.world.etcd.keys = backup;
  run.expect_no_stale_page();
}

// The old disks and the restored etcd show node 2 as replaced. It alone knows better, and is late.
// Then it reaches only its peers, so a floor must come to the host through them.
TEST_P(ForgottenThirdRecord, TwoNodesThatRebootTogetherWaitForAnAbsentOneThatMayHaveIt) {
  using Case = std::pair<uint32_t, bool>;
  for (uint64_t seed = 1;
       const auto& [pool_nodes, is_by_host] : {Case{4, false}, {4, true}, {6, false}}) {
    for (const auto& old : kEitherOrBoth) {
      PairedHost run(seed++, pool_nodes);
      run.node(2).kill();
      run.world.run_for(16s);
      for (size_t i = 3; i < pool_nodes; ++i) run.node(i).kill();
      if (is_by_host) run.cut_off_the_pair();
      run.pair_nodes_0_and_1();
      const Etcd::Keys backup = run.world.etcd.keys;
      std::array<Image, 2> disks;
      for (const size_t i : old) disks.at(i) = run.node(i).computer().disk.durable();
      run.node(2).start();
      run.overwrite_pool_page();
      run.world.run_for(5s);
      run.replace_disk(run.host, {});
      for (const size_t i : {0, 1}) run.replace_disk(run.node(i), disks.at(i));
      go_back(run.world.etcd, backup);
      run.start_all();
      run.node(2).kill();
      run.part(run.host, run.node(2));
      if (run.world.run_until([&] { return run.host.serving(); }, 20s)) run.read_everything();
      run.node(2).start();
      if (run.world.run_until([&] { return run.host.serving(); }, 5s)) run.read_everything();
      run.expect_host_to_wait();
    }
  }
}

TEST_F(PoolWitness, ARecoveryAfterAPowerCutGoesOnOnceTheAbsentNodeIsRetired) {
  cluster.add_pool_node().start();
  world.run_for(10s);
  PoolServer& absent = member(2);
  absent.kill();
  world.run_for(15s);
  for (Node* each : cluster.nodes()) each->lose_power();
  for (const size_t i : {0, 1, 3}) member(i).start();
  replace_disk(host);
  EXPECT_FALSE(host_comes_back());
  EXPECT_EQ(std::ranges::count(member(0).status().awaited(), 2), 1);
  absent.expect_retirement();
  cluster.note_lost_disk(absent);
  Removal removal(cluster.admin.process, cluster.admin.port, cluster.admin.etcd);
  ASSERT_TRUE(world.run(removal.remove_pool_node({.id = 2, .force = true})));
  EXPECT_TRUE(host_comes_back());
  EXPECT_EQ(std::ranges::count(member(0).status().awaited(), 2), 0);
  heal_and_read();
}

// A pool of two has no third node, so no evidence survives.
TEST(ThirdRecord, OneThatOnlyEtcdHasIsLostInARestore) {
  PairedHost run(1, 2);
  run.pair_nodes_0_and_1();
  const Etcd::Keys backup = run.world.etcd.keys;
  run.lose_the_last_catalog({0});
  run.world.run_for(1s);
  run.world.etcd.restore(backup);
  run.start_all();
  if (run.world.run_until([&] { return run.host.serving(); }, 30s)) run.read_everything();
  EXPECT_EQ(run.host.remedy(), pb::DISCARD_PAGES);
}

// Node 2 has the record, but nobody else knows any more that there is such a node to wait for.
TEST(ThirdRecord, OneOnANodeThatAllHaveForgottenIsMissed) {
  PairedHost run(1, 2);
  run.pair_nodes_0_and_1();
  const Etcd::Keys backup = run.world.etcd.keys;
  const std::array disks = {run.node(0).computer().disk.durable(),
                            run.node(1).computer().disk.durable()};
  run.cluster.add_pool_node().start();
  run.pair_nodes_0_and_1();
  run.replace_disk(run.host, {});
  for (const size_t i : {0, 1}) run.replace_disk(run.node(i), disks.at(i));
  run.world.etcd.restore(backup);
  run.start_all();
  run.node(2).kill();
  if (run.world.run_until([&] { return run.host.serving(); }, 30s)) run.read_everything();
  EXPECT_EQ(run.host.remedy(), pb::DISCARD_PAGES);
}

// Node 3 looks new to itself. Only node 2 knows better, and it comes back last.
TEST_P(UnannouncedRestore, AnEmptiedNodeThatLooksNewDoesNotVouchForItsEmptiedPartner) {
  const Etcd::Keys backup = world.etcd.keys;
  node(1).kill();
  world.run_for(15s);
  cluster.add_pool_node().start();
  world.run_for(10s);
  member(2).kill();
  overwrite_and_restore(backup);
  for (const size_t i : {0, 3}) replace_disk(member(i));
  member(1).start();
  world.run_for(5s);
  member(2).start();
  replace_disk(host);
  if (host_comes_back()) read_everything();
  ASSERT_FALSE(host.serving());
  EXPECT_EQ(host.remedy(), pb::DISCARD_PAGES);
}

}  // namespace
}  // namespace tierswap::sim
