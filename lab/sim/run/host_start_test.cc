// A host starts on a disk that may be old, wrong, or a copy of one that is still in use.
#include <gtest/gtest.h>

#include "registry/signatures.h"
#include "sim/run/test_script.h"

namespace tierswap::sim {
namespace {

TEST(HostStart, ThePoolExposesADiskFromWithinAnOutageOfTheRegistry) {
  for (const bool reboots : {true, false}) {
    Script script;
    script.world.etcd.down = true;
    const Image old = script.host.computer().disk.durable();
    const auto last_acknowledged = script.host.computer().rollback_marker.counter;
    ASSERT_GT(script.write_all(script.pages_where(&PageLocation::is_local)), 0);
    script.world.run_for(1s);
    script.node(0).kill();
    script.replace_disk(script.host, old);
    if (!reboots) script.host.computer().rollback_marker.counter = last_acknowledged;
    EXPECT_FALSE(script.host_comes_back());
    EXPECT_EQ(script.host.remedy(), pb::NO_REMEDY);
    script.world.etcd.down = false;
    script.heal_and_read();
  }
}

TEST(HostStart, NodesThatJoinWhileAHostIsDownLearnHowFarItCame) {
  Script script;
  script.world.etcd.down = true;
  const Image old = script.host.computer().disk.durable();
  ASSERT_GT(script.write_all(script.pages_where(&PageLocation::is_local)), 0);
  script.world.run_for(1s);
  script.host.lose_power();
  script.world.etcd.down = false;
  for (int i = 0; i < 4; ++i) script.cluster.add_pool_node().start();
  script.world.run_for(3s);
  for (size_t i = 0; i < 3; ++i) script.node(i).kill();
  script.replace_disk(script.host, old);
  EXPECT_FALSE(script.host_comes_back());
  script.heal_and_read();
}

TEST(HostStart, AfterARebootAHostNeedsAMajorityOfItsWitnessesOrAnOperator) {
  Script script;
  for (int i = 0; i < 2; ++i) script.cluster.add_pool_node().start();
  script.world.run_for(10s);
  const auto reboot = [&] {
    script.host.lose_power();
    script.host.start();
    return script.host_comes_back();
  };
  script.node(0).kill();
  script.node(1).kill();
  EXPECT_TRUE(reboot());
  script.node(2).kill();
  script.cluster.pool()[3]->kill();
  EXPECT_FALSE(reboot());
  script.world.etcd.down = true;
  EXPECT_FALSE(reboot());
  EXPECT_TRUE(script.host.shard().override_start(pb::TRUST_DISK));
  EXPECT_TRUE(script.host_comes_back());
  script.world.etcd.down = false;
  script.heal_and_read();
}

// The old daemon reaches just the two nodes that its successor could not fence.
TEST(HostStart, ADuplicateDaemonThatReachesAMinorityDeletesNothing) {
  for (size_t spared = 0; spared < 3; ++spared) {
    Script script;
    for (int i = 0; i < 2; ++i) script.cluster.add_pool_node().start();
    script.world.run_for(10s);
    Computer& old = script.host.leave_duplicate();
    old.etcd.cut_off = true;
    for (size_t i = 0; PoolServer * server : script.cluster.pool()) {
      const bool is_unfenced = i < 3 && i != spared;
      script.world.fabric.cut(is_unfenced ? script.host.computer().port : old.port,
                              server->computer().port);
      ++i;
    }
    script.host.start();
    ASSERT_TRUE(script.host_comes_back());
    old.process.resume();
    script.world.run_for(10s);
    old.kill();
    script.heal_and_read();
  }
}

TEST(HostStart, TheRollbackMarkerLetsACutOffHostRestartAndTellsOfOneMissingCommit) {
  Script script;
  script.cut_host_off();
  script.world.etcd.down = true;
  script.host.kill();
  script.host.start();
  ASSERT_TRUE(script.host_comes_back());

  const PageNo page = script.pages_where(&PageLocation::is_local).front();
  EXPECT_TRUE(failed_with(script.free(page), Code::no_space));

  // Only etcd hears of this commit, and is down again before it can tell anybody.
  script.world.etcd.down = false;
  script.world.run_for(3s);  // A call from within the outage may take 2 s to fail.
  const Image old = script.host.computer().disk.durable();
  ASSERT_TRUE(script.free(page));
  script.world.etcd.down = true;
  script.host.kill();
  script.host.computer().disk.restore(old);
  script.cluster.note_lost_disk(script.host);
  script.host.start();
  EXPECT_FALSE(script.host_comes_back());
  script.world.etcd.down = false;
  script.heal_and_read();
}

TEST(HostStart, AfterARebootOnlyTheRegistryCanConfirmTheDisk) {
  Script script;
  const Image old = script.host.computer().disk.durable();
  EXPECT_GT(script.write_all(script.pages_where(&PageLocation::is_stored)), 0);
  script.world.run_for(1500ms);
  script.world.etcd.down = true;
  script.replace_disk(script.host, old);
  EXPECT_FALSE(script.host_comes_back());
  script.world.etcd.down = false;
  script.heal_and_read();
}

TEST(HostStart, AStartOnTheWrongDiskCostsNothingWhileThePoolIsAway) {
  for (const bool reboots : {false, true}) {
    Script script;
    script.node(0).kill();
    script.node(1).kill();
    reboots ? script.host.lose_power() : script.host.kill();
    const Image real = script.host.computer().disk.durable();
    script.host.computer().disk.restore({});
    script.host.start();
    EXPECT_FALSE(script.host_comes_back());
    script.host.kill();
    script.host.computer().disk.restore(real);
    script.heal_and_read();
  }
}

TEST(HostStart, ASuccessorOnACopiedDiskServesOnlyOnceTheOldDaemonIsFenced) {
  Script script;
  Computer& old = script.host.leave_duplicate();
  old.etcd.cut_off = true;
  script.cut_host_off();
  script.host.start();
  EXPECT_FALSE(script.host_comes_back());
  script.world.fabric.mend_all();
  ASSERT_TRUE(script.host_comes_back());
  old.process.resume();
  script.world.run_for(5s);
  EXPECT_TRUE(old.process.halted());
  script.heal_and_read();
}

// The successor has an empty disk, and stands still just after it has fenced the pool. The pool
// has no counter of it yet, so only the fence stops the old daemon from freeing those pages.
TEST(HostStart, AnOldDaemonThatWakesDuringItsSuccessorsRecoveryDeletesNothing) {
  Script script;
  Computer& old = script.host.leave_duplicate();
  old.etcd.cut_off = true;
  script.replace_disk(script.host);
  const auto is_fenced = [&](PoolServer* server) {
    const Disk& disk = server->computer().disk;
    const auto state = state_on(disk.durable(), disk.size(), server->options());
    return incarnation_of(state->fences().at(script.host.options().owner)) >
           old.rollback_marker.counter.value_or(CommitCounter{}).incarnation;
  };
  while (!std::ranges::all_of(script.cluster.pool(), is_fenced)) script.world.run_for(100us);
  script.host.computer().process.pause();
  old.process.resume();
  script.world.run_for(10s);
  old.kill();
  script.host.computer().process.resume();
  script.heal_and_read();
}

TEST(HostStart, AnIncarnationThatWasNeverUsedFencesNobody) {
  Script script;
  Computer& computer = script.host.computer();
  script.host.kill();
  Registry& registry = script.cluster.registry;
  const pb::DiskRecord record = *script.world.run(registry.disk(script.host.name()));
  pb::DiskRecord taken = record;  // By a start on another disk, which got no further.
  taken.set_issued(record.issued() + 1);
  sign(computer.signer, taken);
  ASSERT_TRUE(script.world.run(registry.swap_disk(script.host.name(), record, taken)));
  script.replace_disk(script.node(0));
  script.world.run_for(3s);

  computer.etcd.cut_off = true;
  script.heal_and_read();
  script.host.disk_was_swapped = true;
  computer.etcd.cut_off = false;
  script.world.run_for(3s);
  script.heal_and_read();
}

TEST(HostStart, APoolWhoseSyncsTakeSecondsOnlyDelaysARebootOrARecovery) {
  for (const bool loses_disk : {false, true}) {
    Script script;
    const Duration usual = script.node(0).computer().disk.write_latency;
    for (size_t i = 0; i < 2; ++i) script.node(i).computer().disk.write_latency = 2200ms;
    script.host.lose_power();
    loses_disk ? script.replace_disk(script.host) : script.host.start();
    EXPECT_TRUE(script.world.run_until([&] { return script.host.serving(); }, 90s))
        << script.host.waiting_for();
    for (size_t i = 0; i < 2; ++i) script.node(i).computer().disk.write_latency = usual;
    script.heal_and_read();
  }
}

TEST(HostStart, ThePoolExposesAWrongSecretThatEtcdHasForgotten) {
  Script script;
  script.host.lose_power();
  const Etcd::Keys later_backup = script.world.etcd.keys;
  std::erase_if(script.world.etcd.keys, [](const auto& entry) {
    return entry.first.contains("host/") || entry.first.starts_with("vms/");
  });
  script.host.has_wrong_secret = true;
  script.replace_disk(script.host);
  EXPECT_FALSE(script.host_comes_back());
  EXPECT_FALSE(script.world.etcd.keys.contains("secrets/" + script.host.name()));

  script.host.kill();
  script.host.has_wrong_secret = false;
  script.world.etcd.keys = later_backup;
  script.heal_and_read();
}

// The host loses its disk in the moment in which it first serves.
TEST(HostStart, ThePoolExposesAWrongSecretFromAHostsFirstStartOn) {
  Simulation sim(1, {});
  spdlog::set_level(spdlog::level::critical);
  Host& host = sim.cluster.hosts.front();
  for (Node* node : sim.cluster.nodes()) node->start();
  ASSERT_TRUE(sim.world.run_until([&] { return host.serving(); }));
  host.lose_power();
  host.computer().disk.restore({});
  sim.world.etcd.keys.erase("secrets/" + host.name());
  host.has_wrong_secret = true;
  host.start();
  sim.world.run_for(20s);
  EXPECT_FALSE(host.serving());
}

// A call may wait for several commits of two syncs each, which is longer than its timeout. A sync
// takes up to twice the disk's latency, and one of 10 s would count as hung.
TEST(HostStart, SlowerSyncsOnlyDelayAStartAfterThePoolHasRebootedToo) {
  for (const bool loses_its_disk : {false, true}) {
    Script script;
    const Duration usual = script.node(0).computer().disk.write_latency;
    for (size_t i = 0; i < 2; ++i) script.node(i).computer().disk.write_latency = 4s;
    for (Node* node : script.cluster.nodes()) node->lose_power();
    if (loses_its_disk) script.replace_disk(script.host);
    for (Node* node : script.cluster.nodes()) node->start();
    ASSERT_TRUE(script.world.run_until([&] { return script.host.serving(); }, 600s))
        << "it still waits for " << script.host.waiting_for();
    for (size_t i = 0; i < 2; ++i) script.node(i).computer().disk.write_latency = usual;
    script.heal_and_read();
  }
}

}  // namespace
}  // namespace tierswap::sim
