// Old disks that only the pool can expose, because they go back into an outage of etcd.
#include <gmock/gmock.h>

#include "admin/removal.h"
#include "registry/record_json.h"
#include "sim/run/test_script.h"

namespace tierswap::sim {
namespace {

// Witnesses that have all rebooted may all be on old disks, so the host needs each of them, and no
// other node: rule 7 of lab/spec/ledger.md.
void expect_wait_for_just_the_absent_witnesses(Script& script) {
  const auto& [key, json] = *script.world.etcd.keys.find("disks/host/0");
  pb::LedgerRoot root;
  root.ParseFromString(from_json<pb::DiskRecord>(key, json)->ledger_root());
  std::vector<PoolNodeId> absent;
  for (const pb::Witness& witness : root.set().witnesses()) {
    if (!script.cluster.pool()[witness.node()]->running())
      absent.emplace_back(PoolNodeId{witness.node()});
  }
  ASSERT_EQ(script.host_comes_back(), absent.empty()) << script.host.waiting_for();
  if (absent.empty()) {
    EXPECT_TRUE(script.pages_where(&PageLocation::is_lost).empty());
  } else {
    EXPECT_EQ(script.host.waiting_for(),
              node_names(absent) + " to answer or be retired, to confirm that its disk is current");
  }
}

struct PoolRollback : testing::Test, Script {
  static Image disk_of(Node& node) { return node.computer().disk.durable(); }

  void grow_pool_to(size_t size) {
    while (cluster.pool().size() < size) cluster.add_pool_node().start();
    world.run_for(10s);
  }
  // Returns the host's disk from before the write.
  Image write_local_page() {
    Image old = disk_of(host);
    EXPECT_TRUE(world.run(write(pages_where(&PageLocation::is_local).front())));
    world.run_for(2s);
    return old;
  }
  // Leaves the newest catalog on the first two nodes, and returns node 0's disk from before it.
  // etcd takes the third record, and forgets it.
  Image overwrite_pool_page_without_node_2() {
    const Etcd::Keys backup = world.etcd.keys;
    node(2).kill();
    const auto pages = pages_where(&PageLocation::in_pool);
    EXPECT_TRUE(world.run(write(pages[1], 5s)));
    Image old = disk_of(node(0));
    EXPECT_TRUE(world.run(write(pages[0], 5s)));
    world.etcd.down = true;
    world.run_for(2s);
    world.etcd.keys = backup;
    return old;
  }
  void swap_node_1_for_node_2_and_etcd() {
    host.lose_power();
    node(1).kill();
    world.etcd.down = false;
    node(2).start();
  }
  void cut_power() {
    for (Node* each : cluster.nodes()) each->lose_power();
  }
};

TEST_F(PoolRollback, ARecoveryDoesNotTrustANodeThatRebootedOnAnOldDisk) {
  const Image old = overwrite_pool_page_without_node_2();
  swap_node_1_for_node_2_and_etcd();
  replace_disk(node(0), old);
  replace_disk(host);
  EXPECT_FALSE(host_comes_back());
  heal_and_read();
}

TEST_F(PoolRollback, NorOneThatHasRebootedAgainAndOutlastedItsPartnersAbsence) {
  const Image old = overwrite_pool_page_without_node_2();
  swap_node_1_for_node_2_and_etcd();
  replace_disk(node(0), old);
  world.run_for(20s);
  node(0).lose_power();
  node(0).start();
  world.run_for(20s);
  replace_disk(host);
  EXPECT_FALSE(host_comes_back());
  heal_and_read();
}

TEST_F(PoolRollback, NorOneThatHasHeardItsPartnerSince) {
  const Image old = overwrite_pool_page_without_node_2();
  host.lose_power();
  world.etcd.down = false;
  replace_disk(node(0), old);
  node(2).start();
  world.run_for(3s);
  node(1).kill();
  replace_disk(host);
  // Node 0 has rebooted, so only one witness of three can vouch for what it has.
  EXPECT_FALSE(host_comes_back());
  EXPECT_EQ(host.waiting_for(), "pool/1 to answer or be retired, to recover after losing its disk");
  heal_and_read();
}

TEST_F(PoolRollback, ANodeThatRebootedOnAnOldDiskDoesNotConfirmAHostsOldDisk) {
  world.etcd.down = true;
  node(2).kill();
  const Image old_node = disk_of(node(0));
  const Image old_host = write_local_page();
  swap_node_1_for_node_2_and_etcd();
  replace_disk(node(0), old_node);
  replace_disk(host, old_host);
  EXPECT_FALSE(host_comes_back());
  heal_and_read();
}

TEST_F(PoolRollback, NorDoesOneThatLostItsDiskAndHasNotHeardAnAbsentPeer) {
  node(1).kill();
  world.run_for(30s);
  world.etcd.down = true;
  node(1).start();
  node(2).kill();
  world.run_for(5s);
  const Image old = write_local_page();
  swap_node_1_for_node_2_and_etcd();
  replace_disk(node(0));
  world.run_for(10s);
  replace_disk(host, old);
  EXPECT_FALSE(host_comes_back());
  heal_and_read();
}

TEST_F(PoolRollback, AHostsCounterOutlastsTwoGenerationsOfMembers) {
  world.etcd.down = true;
  const Image old = write_local_page();
  host.lose_power();
  world.etcd.down = false;
  grow_pool_to(5);
  for (size_t i = 0; i < 3; ++i) node(i).kill();
  grow_pool_to(11);
  for (size_t i = 3; i < 5; ++i) cluster.pool()[i]->kill();
  replace_disk(host, old);
  EXPECT_FALSE(host_comes_back());
}

TEST_F(PoolRollback, AddingNodesDoesNotMakeAMajorityOfThoseThatHeardNothing) {
  world.etcd.down = true;
  node(0).kill();
  const Image old = write_local_page();
  host.lose_power();
  for (const size_t i : {1, 2}) node(i).kill();
  world.etcd.down = false;
  node(0).start();
  grow_pool_to(5);
  replace_disk(host, old);
  EXPECT_FALSE(host_comes_back());
  heal_and_read();
}

TEST_F(PoolRollback, AHostRecordsItsCounterOnMembersThatJoinedJustBeforeEtcdFailed) {
  host.computer().etcd.cut_off = true;
  grow_pool_to(5);
  node(2).kill();
  const Image old = write_local_page();
  host.lose_power();
  for (const size_t i : {0, 1}) node(i).kill();
  host.computer().etcd.cut_off = false;
  node(2).start();
  replace_disk(host, old);
  EXPECT_FALSE(host_comes_back());
  heal_and_read();
}

TEST_F(PoolRollback, RetiringNodesDoesNotMakeAMajorityOfThoseThatHeardNothing) {
  grow_pool_to(5);
  const std::vector<PoolServer*> pool = cluster.pool();
  world.etcd.down = true;
  for (const size_t i : {3, 4}) pool[i]->kill();
  const Image old = write_local_page();
  host.lose_power();
  for (const size_t i : {0, 1, 2}) pool[i]->kill();
  world.etcd.down = false;
  for (const size_t i : {3, 4}) pool[i]->start();
  replace_disk(host, old);
  Removal removal(cluster.admin.process, cluster.admin.port, cluster.admin.etcd);
  for (const uint32_t id : {0, 1}) {
    pool[id]->expect_retirement();
    cluster.note_lost_disk(*pool[id]);
    ASSERT_TRUE(world.run(removal.remove_pool_node({.id = id, .force = true})));
  }
  EXPECT_FALSE(host_comes_back());
  heal_and_read();
}

// The host must learn of the new node while etcd is up, or it reaches no majority afterwards.
TEST(PoolRollbackAfterAReplacement, AHostWithABareMajorityFindsANewNodeSoon) {
  for (uint64_t seed = 0; seed < 8; ++seed) {
    Script script(seed);
    script.world.run_for(5s);
    script.node(0).kill();
    script.cluster.add_pool_node().start();
    script.world.run_for(2500ms);
    EXPECT_EQ(script.host.shard().status().reachable_pool_nodes_size(), 3) << seed;
  }
}

TEST_F(PoolRollback, APowerCutCostsNoPoolPageThoughAHostsAndANodesDiskAreLostWithIt) {
  const size_t in_pool = pages_where(&PageLocation::in_pool).size();
  cut_power();
  replace_disk(node(0));
  replace_disk(host);
  heal_and_read();
  EXPECT_EQ(pages_where(&PageLocation::in_pool).size(), in_pool);
}

TEST_F(PoolRollback, AfterAPowerCutAHostNamesTheWitnessThatItWaitsFor) {
  for (const size_t size : {4, 5}) {
    grow_pool_to(size);
    cut_power();
    for (Node* each : cluster.nodes()) {
      if (each != &node(0)) each->start();
    }
    expect_wait_for_just_the_absent_witnesses(*this);
    heal_and_read();
  }
}

TEST(PoolRollbackOfAnySize, AfterAPowerCutAHostKeepsEveryPageThoughManyNodesAreLate) {
  for (size_t size = 4; size <= 8; ++size) {
    Script script;
    while (script.cluster.pool().size() < size) script.cluster.add_pool_node().start();
    script.world.run_for(10s);
    for (Node* each : script.cluster.nodes()) each->lose_power();
    for (size_t i = (size - 2) / 2; i < size; ++i) script.cluster.pool()[i]->start();
    script.host.start();
    expect_wait_for_just_the_absent_witnesses(script);
    script.heal_and_read();
  }
}

TEST_F(PoolRollback, AHostStartsWithOneNodeDownIfAnotherRebootedLongBefore) {
  node(1).kill();
  node(0).lose_power();
  node(0).start();
  for (int i = 0; i < 30; ++i) write_local_page();  // A minute of recording on nodes 0 and 2.
  host.lose_power();
  host.start();
  EXPECT_TRUE(host_comes_back());
  heal_and_read();
}

TEST_F(PoolRollback, ANodeThatHasHeardAHostSinceItsOwnRollbackExposesTheHostsOldDisk) {
  world.etcd.down = true;
  node(2).kill();
  const Image old_node = disk_of(node(0));
  const Image old_host = write_local_page();
  node(1).kill();
  host.computer().etcd.cut_off = true;
  world.etcd.down = false;
  replace_disk(node(0), old_node);
  world.run_for(3s);
  host.lose_power();
  host.computer().etcd.cut_off = false;
  node(2).start();
  replace_disk(host, old_host);
  world.run_for(10s);
  heal_and_read();  // The model fails the test at a stale page.
}

TEST_F(PoolRollback, NewMembersThatHeardAHostOnceDoNotOutvoteThoseThatHeardItLast) {
  for (const size_t i : {0, 1}) node(i).computer().etcd.cut_off = true;
  host.computer().etcd.cut_off = true;
  grow_pool_to(5);
  const std::vector<PoolServer*> pool = cluster.pool();
  for (const size_t i : {2, 3, 4}) pool[i]->lose_power();
  for (const size_t i : {2, 3, 4}) pool[i]->start();
  world.run_for(5s);
  const Image old = write_local_page();
  host.lose_power();
  for (const size_t i : {0, 1}) node(i).kill();
  for (Node* each : cluster.nodes()) each->computer().etcd.cut_off = false;
  replace_disk(host, old);
  world.run_for(10s);
  heal_and_read();  // The model fails the test at a stale page.
}

// The disk is slow, so that many of the kills fall into the commit of the new list.
TEST(PoolRollbackWhileThePoolGrows, AHostMayBeKilledAtAnyMomentOfLearningTheNewMembers) {
  for (Duration uptime = 0ms; uptime < 1s; uptime += 50ms) {
    Script script;
    Host& host = script.host;
    host.computer().etcd.cut_off = true;
    for (int i = 0; i < 2; ++i) script.cluster.add_pool_node().start();
    script.world.run_for(10s);
    host.computer().disk.write_latency = 60ms;
    const PageNo page = script.pages_where(&PageLocation::is_local).front();
    ASSERT_TRUE(script.world.run(script.write(page)));
    script.world.run_for(uptime);
    host.kill();
    host.start();
    ASSERT_TRUE(script.host_comes_back()) << uptime / 1ms;
    script.world.run_for(3s);
    EXPECT_EQ(host.shard().status().reachable_pool_nodes_size(), 5) << uptime / 1ms;
    host.computer().etcd.cut_off = false;
    script.heal_and_read();
  }
}

TEST_F(PoolRollback, AHostStartsAgainIfItLosesPowerWhileStartingWithOneNodeDown) {
  node(1).kill();
  node(0).lose_power();
  node(0).start();
  for (int i = 0; i < 5; ++i) write_local_page();
  for (Duration uptime = 1ms; uptime < 3s; uptime *= 2) {
    host.lose_power();
    host.start();
    world.run_for(uptime);
    host.lose_power();
    host.start();
    ASSERT_TRUE(host_comes_back()) << uptime / 1ms;
    world.run_for(3s);
  }
  heal_and_read();
}

TEST_F(PoolRollback, AHostStartsIfANodeThatRebootedLongBeforeRestartsItsDaemon) {
  node(1).kill();
  node(0).lose_power();
  node(0).start();
  for (int i = 0; i < 5; ++i) write_local_page();
  host.lose_power();
  node(0).kill();
  node(0).start();
  host.start();
  EXPECT_TRUE(host_comes_back());
  heal_and_read();
}

TEST_F(PoolRollback, NewMembersDoNotConfirmAnOldDiskIfTheHostsNodesMissedThemToo) {
  for (Node* each : std::initializer_list<Node*>{&host, &node(0), &node(1)}) {
    each->computer().etcd.cut_off = true;
  }
  world.fabric.cut(node(2).computer().port, host.computer().port);  // Or it would tell the host.
  grow_pool_to(5);
  node(2).kill();
  const Image old = write_local_page();
  host.lose_power();
  world.fabric.mend_all();
  for (const size_t i : {0, 1}) node(i).kill();
  for (Node* each : cluster.nodes()) each->computer().etcd.cut_off = false;
  node(2).start();
  replace_disk(host, old);
  EXPECT_FALSE(host_comes_back());
  heal_and_read();
}

TEST(PoolRollbackWhileThePoolGrows, EtcdMayFailAtAnyMomentAfterTwoNodesHaveJoined) {
  for (Duration delay = 50ms; delay < 10s; delay *= 2) {
    Script script;
    Host& host = script.host;
    script.world.run_for(30s);
    for (int i = 0; i < 2; ++i) script.cluster.add_pool_node().start();
    script.world.run_for(delay);
    script.world.etcd.down = true;
    script.world.run_for(5s);
    script.node(2).kill();
    const Image old = host.computer().disk.durable();
    const PageNo page = script.pages_where(&PageLocation::is_local).front();
    ASSERT_TRUE(script.world.run(script.write(page)));
    script.world.run_for(2s);
    host.lose_power();
    for (const size_t i : {0, 1}) script.node(i).kill();
    script.world.etcd.down = false;
    script.node(2).start();
    script.replace_disk(host, old);
    EXPECT_FALSE(script.host_comes_back()) << delay / 1ms;
    script.heal_and_read();
  }
}

TEST_F(PoolRollback, ANodeServesReadsAndPutsAfterARebootBesideADeadOne) {
  node(1).kill();
  node(0).lose_power();
  node(0).start();
  world.run_for(3s);
  ASSERT_TRUE(node(0).serving());
  read_everything();
  EXPECT_TRUE(world.run(write(pages_where(&PageLocation::in_pool).front())));
  heal_and_read();
}

TEST_F(PoolRollback, AnIdlePoolWritesNothing) {
  const auto written = [this] {
    uint64_t bytes = 0;
    for (const size_t i : {0, 1, 2}) bytes += node(i).status().nvm_written_bytes();
    return bytes;
  };
  const auto used = [this] {
    return std::array{node(0).status().used_bytes(), node(1).status().used_bytes(),
                      node(2).status().used_bytes()};
  };
  world.run_for(10s);  // The last catalog may follow the last move by 5 s.
  uint64_t before = written();
  const auto used_before = used();
  world.run_for(10s);
  if (used() != used_before) before = written();  // The nodes were uneven, and have rebalanced.
  world.run_for(60s);
  EXPECT_EQ(written(), before);
}

}  // namespace
}  // namespace tierswap::sim
