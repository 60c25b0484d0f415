// Drains that meet a restored etcd and lost disks.
#include <gtest/gtest.h>

#include "admin/removal.h"
#include "sim/faults/faults.h"
#include "sim/run/test_script.h"

namespace tierswap::sim {
namespace {

// With two of its witnesses gone, and etcd restored, a host may need an order.
bool recovers(Script& script) {
  if (script.host_comes_back()) return true;
  return script.host.shard().override_start(pb::TRUST_CATALOG) && script.host_comes_back();
}

// Node 0 has drained and was stopped. Then node 1 lost its disk, and etcd went back to before the
// drain, so only node 2 remembers it.
struct ForgottenDrain : testing::Test, Script {
  ForgottenDrain() {
    world.run(order_drain(cluster, *pool[0]));
    heal();
    note_pages_settled_in_pool();
    host.lose_power();
    pool[1]->lose_power();
    world.etcd.keys = backup;
    replace_disk(*pool[1]);
    replace_disk(host);
    world.run_for(15s);
  }

  const Etcd::Keys backup = world.etcd.keys;
  const std::vector<PoolServer*> pool = cluster.pool();
  Removal removal{cluster.admin.process, cluster.admin.port, cluster.admin.etcd};
};

TEST_F(ForgottenDrain, RepeatingTheRemovalBringsEveryPoolPageBack) {
  ASSERT_TRUE(world.run(removal.remove_pool_node({.id = 0, .force = true})));
  ASSERT_TRUE(recovers(*this));
  heal_and_read();
}

TEST_F(ForgottenDrain, TheRemovalWaitsForANodeThatMightKnowBetter) {
  pool[1]->kill();
  EXPECT_FALSE(world.run(removal.remove_pool_node({.id = 0, .force = true})));
  pool[1]->start();
  world.run_for(3s);
  EXPECT_TRUE(world.run(removal.remove_pool_node({.id = 0})));
  EXPECT_TRUE(recovers(*this));
}

// As if node 0 had been started again after the restore.
TEST_F(ForgottenDrain, TheRemovalDoesNotTakeANodeForDrainedThatHasRunSince) {
  const auto issue = [](pb::DiskRecord& record) { record.set_issued(record.issued() + 1); };
  ASSERT_TRUE(world.run(cluster.registry.update_disk(pool[0]->name(), issue)));
  EXPECT_FALSE(world.run(removal.remove_pool_node({.id = 0})));
  EXPECT_FALSE(host_comes_back());
  ASSERT_TRUE(world.run(removal.remove_pool_node({.id = 0, .force = true})));
  EXPECT_FALSE(host_comes_back());
  EXPECT_EQ(host.remedy(), pb::DISCARD_PAGES);
}

TEST_F(ForgottenDrain, NorIfThatRunHasANumberThatWasIssuedBefore) {
  const auto start = [](pb::DiskRecord& record) { record.mutable_starts()->append("next"); };
  ASSERT_TRUE(world.run(cluster.registry.update_disk(pool[0]->name(), start)));
  EXPECT_FALSE(world.run(removal.remove_pool_node({.id = 0})));
}

TEST_F(ForgottenDrain, NorIfTheNodeThatRemembersIsCutOffFromEtcd) {
  pool[2]->computer().etcd.cut_off = true;
  world.run_for(3s);
  world.etcd.keys.at("pool/2") = backup.at("pool/2");
  const auto issue = [](pb::DiskRecord& record) { record.set_issued(record.issued() + 1); };
  ASSERT_TRUE(world.run(cluster.registry.update_disk(pool[0]->name(), issue)));
  EXPECT_FALSE(world.run(removal.remove_pool_node({.id = 0})));
}

// The host has seen node 0 leave. That node comes back on an empty disk, together with node 1.
TEST(SecondDrain, EndsAfterAJointLossAlthoughTheHostHasDroppedTheNode) {
  Script script;
  const std::vector<PoolServer*> pool = script.cluster.pool();
  const auto has_left = [&] {
    return pool[0]->serving() && pool[0]->status().state() == pb::PoolMember::LEFT;
  };
  const Etcd::Keys backup = script.world.etcd.keys;
  script.world.run(order_drain(script.cluster, *pool[0]));
  ASSERT_TRUE(script.world.run_until(has_left, 60s));
  script.world.run_for(15s);
  for (const size_t n : {0, 1}) pool[n]->lose_power();
  script.world.etcd.keys = backup;
  for (const size_t n : {0, 1}) script.replace_disk(*pool[n]);
  EXPECT_TRUE(script.world.run_until(has_left, 90s)) << pool[0]->status().waiting_for();
}

// As ForgottenDrain, but node 0 was also removed. Node 2 puts that order back, so no operator is
// needed.
TEST(ForgottenRemovalOfADrainedNode, EveryPoolPageComesBackWithoutRepeatingIt) {
  Script script;
  const std::vector<PoolServer*> pool = script.cluster.pool();
  Computer& admin = script.cluster.admin;
  Removal removal(admin.process, admin.port, admin.etcd);
  const Etcd::Keys backup = script.world.etcd.keys;
  script.world.run(order_drain(script.cluster, *pool[0]));
  script.heal();
  ASSERT_TRUE(script.world.run(removal.remove_pool_node({.id = 0})));
  script.world.run_for(3s);
  script.note_pages_settled_in_pool();
  script.host.lose_power();
  pool[1]->lose_power();
  script.world.etcd.keys = backup;
  script.replace_disk(*pool[1]);
  script.replace_disk(script.host);
  ASSERT_TRUE(recovers(script)) << script.host.waiting_for();
  script.heal_and_read();
}

// Node 1 goes back to a disk from before the drain, so it names node 0, and etcd does not.
TEST(ForgottenDrainInAnEmptiedEtcd, RepeatingTheRemovalBringsEveryPoolPageBack) {
  Script script;
  const std::vector<PoolServer*> pool = script.cluster.pool();
  Computer& admin = script.cluster.admin;
  Removal removal(admin.process, admin.port, admin.etcd);
  const Image old_disk = pool[1]->computer().disk.durable();
  script.world.run(order_drain(script.cluster, *pool[0]));
  script.heal();
  ASSERT_TRUE(script.world.run(removal.remove_pool_node({.id = 0})));
  script.note_pages_settled_in_pool();
  script.host.lose_power();
  pool[1]->lose_power();
  std::erase_if(script.world.etcd.keys, [](const auto& entry) {
    return !entry.first.starts_with("vms/") && !entry.first.starts_with("owned/");
  });
  script.replace_disk(*pool[1], old_disk);
  script.replace_disk(script.host);
  script.world.run_for(15s);

  ASSERT_TRUE(
      script.world.run(removal.remove_pool_node({.id = 0, .force = true, .is_listed = true})));
  ASSERT_TRUE(script.host_comes_back()) << script.host.waiting_for();
  script.heal_and_read();
}

TEST(ForgottenDrains, TwoDrainedNodesDoNotWaitForEachOthersAnswer) {
  Script script;
  Cluster& cluster = script.cluster;
  cluster.add_pool_node().start();
  script.heal();
  const std::vector<PoolServer*> pool = cluster.pool();
  Removal removal{cluster.admin.process, cluster.admin.port, cluster.admin.etcd};
  const Etcd::Keys backup = script.world.etcd.keys;
  for (const uint32_t id : {0, 1}) {
    script.world.run(order_drain(cluster, *pool[id]));
    script.heal();
  }
  script.note_pages_settled_in_pool();
  script.host.lose_power();
  pool[2]->lose_power();
  script.world.etcd.keys = backup;
  script.replace_disk(*pool[2]);
  script.replace_disk(script.host);
  script.world.run_for(15s);

  EXPECT_FALSE(script.world.run(removal.remove_pool_node({.id = 0})));
  for (const uint32_t id : {0, 1})
    ASSERT_TRUE(script.world.run(removal.remove_pool_node({.id = id, .force = true})));
  ASSERT_TRUE(recovers(script));
  script.heal_and_read();
}

// The emptied node names the retired one as a member until `pool rm` is repeated.
TEST(ForgottenRetirement, AHostDoesNotKeepTheNodeThatForgotItCommitting) {
  Script script;
  Cluster& cluster = script.cluster;
  const std::vector<PoolServer*> pool = cluster.pool();
  Removal removal{cluster.admin.process, cluster.admin.port, cluster.admin.etcd};
  const Etcd::Keys backup = script.world.etcd.keys;
  pool[0]->retire();
  script.world.run_for(15s);
  ASSERT_TRUE(script.world.run(removal.remove_pool_node({.id = 0, .force = true})));
  script.world.run_for(15s);
  pool[1]->lose_power();
  pool[2]->computer().etcd.cut_off = true;  // Or it would put the order back.
  script.world.etcd.keys = backup;
  script.replace_disk(*pool[1]);
  script.world.run_for(15s);

  const auto commits = [&] { return pool[1]->computer().rollback_marker.counter->commits; };
  const uint64_t before = commits();
  script.world.run_for(5s);
  EXPECT_EQ(pool[1]->status().peers_size(), 2);
  EXPECT_LT(commits() - before, 200);
}

}  // namespace
}  // namespace tierswap::sim
