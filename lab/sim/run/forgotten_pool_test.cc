// A host loses its disk while etcd is empty, or was restored from an early backup. What etcd then
// does not say proves nothing, since the pool may know better.
#include <gtest/gtest.h>

#include "registry/signatures.h"
#include "sim/faults/faults.h"
#include "sim/run/test_script.h"

namespace tierswap::sim {
namespace {

struct ForgottenPool : testing::Test {
  ForgottenPool() {
    for (PoolServer* server : script.cluster.pool()) server->lose_power();
  }

  void empty_etcd_and_let_the_host_write_back() {
    script.world.etcd.keys.clear();
    script.world.run_for(60s);
  }

  // The checker allows no loss of a pool page.
  void expect_wait_and_no_loss() {
    EXPECT_FALSE(script.host_comes_back());
    EXPECT_EQ(script.host.remedy(), pb::NO_REMEDY);
    script.heal_and_read();
  }

  // For a host that etcd has forgotten too. Its operator then finds a backup.
  void expect_wait_for(const std::string& node) {
    script.world.run_for(3s);
    script.replace_disk(script.host);
    EXPECT_FALSE(script.host_comes_back());
    EXPECT_TRUE(script.host.waiting_for().starts_with(node)) << script.host.waiting_for();
    script.host.kill();
    for (const auto& entry : backup) script.world.etcd.keys.insert(entry);
    script.heal_and_read();
  }

  Script script;
  const Etcd::Keys backup = script.world.etcd.keys;
};

TEST_F(ForgottenPool, AHostRecoversFromNoEmptyListOfMembers) {
  empty_etcd_and_let_the_host_write_back();
  script.replace_disk(script.host);
  expect_wait_and_no_loss();
}

TEST_F(ForgottenPool, AHostThatEtcdHasForgottenTooDoesNotPassForNew) {
  script.host.lose_power();
  script.world.etcd.keys.clear();
  script.replace_disk(script.host);
  EXPECT_FALSE(script.host_comes_back());
  script.host.kill();
  script.world.etcd.keys = backup;
  script.heal_and_read();
}

TEST_F(ForgottenPool, TheOnlyListedMemberIsNotTheOneThatMayBeSilent) {
  script.host.lose_power();
  script.world.etcd.keys.erase("pool/1");
  script.world.etcd.keys.erase("pool/2");
  pb::DiskRecord early;  // From before the host knew any member.
  early.set_issued(1);
  early.set_incarnation(1);
  sign(script.host.computer().signer, early);
  ASSERT_TRUE(script.world.run(script.cluster.registry.update_disk(
      script.host.name(), [&](pb::DiskRecord& record) { record = early; })));
  script.replace_disk(script.host);
  expect_wait_and_no_loss();
}

TEST_F(ForgottenPool, ANewNodeThatKnowsNobodyDoesNotSpeakForThePool) {
  empty_etcd_and_let_the_host_write_back();
  script.host.lose_power();
  script.cluster.add_pool_node().start();
  script.world.run_for(3s);
  script.replace_disk(script.host);
  expect_wait_and_no_loss();
}

// No record names the old nodes. But no pool has only one node.
TEST_F(ForgottenPool, ALoneNewNodeDoesNotLetAForgottenHostPassForNew) {
  script.host.lose_power();
  script.world.etcd.keys.clear();
  script.cluster.add_pool_node().start();
  script.world.run_for(3s);
  script.replace_disk(script.host);
  EXPECT_FALSE(script.host_comes_back());
  script.host.kill();
  for (const auto& [key, value] : backup) script.world.etcd.keys[key] = value;
  script.heal_and_read();
}

// No record names the old nodes either, but the number of a new one shows that there are some.
TEST_F(ForgottenPool, TwoNewNodesDoNotLetAForgottenHostPassForNew) {
  script.host.lose_power();
  script.world.etcd.keys.clear();
  script.cluster.add_pool_node().start();
  script.cluster.add_pool_node().start();
  expect_wait_for("pool/0");
}

TEST_F(ForgottenPool, NorDoANewNodeAndOneWithAnEmptyDisk) {
  script.host.lose_power();
  script.world.etcd.keys.clear();
  script.cluster.add_pool_node().start();
  script.replace_disk(script.node(0));
  expect_wait_for("pool/1");
}

// A start that was cut short has left its counter in the emptied etcd, but no list of members.
TEST_F(ForgottenPool, ACounterInEtcdDoesNotLetTwoEmptiedNodesPassForThePool) {
  script.host.lose_power();
  script.world.etcd.keys.clear();
  pb::DiskRecord cut_short;
  cut_short.set_issued(2);
  cut_short.set_incarnation(1);
  cut_short.set_commits(1);
  sign(script.host.computer().signer, cut_short);
  ASSERT_TRUE(script.world.run(script.cluster.registry.update_disk(
      script.host.name(), [&](pb::DiskRecord& record) { record = cut_short; })));
  script.cluster.add_pool_node().start();
  script.replace_disk(script.node(1));
  expect_wait_for("pool/0");
}

// The two have met before pool/0 is listed again, and the host cannot ask that one.
TEST_F(ForgottenPool, TwoEmptiedNodesThatHaveHeardOnlyEachOtherAreNoMajority) {
  script.host.lose_power();
  script.world.etcd.keys.clear();
  for (const size_t i : {1, 2}) script.replace_disk(script.node(i));
  script.world.run_for(3s);
  script.world.etcd.keys["pool/0"] = backup.at("pool/0");
  script.replace_disk(script.host);
  EXPECT_FALSE(script.host_comes_back());
  script.node(0).start();
  // Some pages had both copies on the two, but the VM must be back.
  EXPECT_TRUE(script.world.run_until(
      [&] { return script.host.serving() || script.host.remedy() == pb::DISCARD_PAGES; }, 60s));
  script.heal_and_read();
}

TEST_F(ForgottenPool, NorDoTheyProveThatThereWasNoCatalog) {
  empty_etcd_and_let_the_host_write_back();
  script.host.lose_power();
  for (const size_t i : {1, 2}) script.replace_disk(script.node(i));
  script.world.run_for(3s);
  script.replace_disk(script.host);
  EXPECT_FALSE(script.host_comes_back());
  script.heal_and_read();
}

// Of five nodes, 0 to 2 have the host's last write. Node 0 then loses its disk, finds itself alone
// in etcd, and cannot reach 3 and 4, which would tell it of its past.
TEST(LoneEmptiedNode, DoesNotConfirmAHostsOldDisk) {
  Script script;
  for (int i = 0; i < 2; ++i) script.cluster.add_pool_node().start();
  script.heal();
  const std::vector<PoolServer*> pool = script.cluster.pool();
  for (const size_t i : {3, 4}) pool[i]->kill();
  script.world.run_for(2s);
  const Image old = script.host.computer().disk.durable();
  const PageNo page = script.pages_where(&PageLocation::is_local).front();
  ASSERT_TRUE(script.world.run(script.write(page, 10s)));
  script.host.lose_power();
  for (const size_t i : {1, 2}) pool[i]->kill();
  script.world.etcd.keys.clear();
  script.replace_disk(*pool[0]);
  script.world.run_for(3s);
  for (const size_t i : {3, 4}) {
    script.world.fabric.cut(pool[0]->computer().port, pool[i]->computer().port);
    script.world.fabric.cut(pool[i]->computer().port, pool[0]->computer().port);
    pool[i]->start();
  }
  script.replace_disk(script.host, old);
  if (script.host_comes_back())
    std::ignore = script.world.run(script.vm().space()->swap_in(page, Need::read));
  EXPECT_FALSE(script.host.serving());
  script.heal_and_read();
}

// A number that was retired before it ever started says nothing of the numbers below it.
TEST(EmptiedPool, WaitsForNoNodeBelowOneThatNeverStarted) {
  Script script;
  script.world.run(retire_unstarted_pool_node(script.cluster));
  script.heal();
  script.host.lose_power();
  for (PoolServer* server : script.cluster.pool()) script.replace_disk(*server);
  script.host.start();
  ASSERT_FALSE(script.host_comes_back());
  ASSERT_TRUE(script.host.waiting_for().starts_with("an operator"));
  ASSERT_TRUE(script.host.shard().override_start(pb::TRUST_DISK));
  script.heal_and_read();
}

// pool/0 has drained and still runs. Of the members, only pool/1 runs, and on an empty disk.
struct ForgottenPoolAfterADrain : testing::Test {
  ForgottenPoolAfterADrain() {
    script.cluster.add_pool_node().start();
    script.world.run(order_drain(script.cluster, drained));
    EXPECT_TRUE(script.world.run_until(
        [&] { return drained.status().state() == pb::PoolMember::LEFT; }, 60s));
    script.world.run_for(3s);
    backup = script.world.etcd.keys;
    for (Node* node : script.cluster.nodes()) {
      if (node != &drained) node->lose_power();
    }
    script.world.etcd.keys.clear();
    script.replace_disk(emptied);
    script.world.run_for(5s);
  }

  Script script;
  PoolServer& drained = script.node(0);
  PoolServer& emptied = script.node(1);
  Etcd::Keys backup;
};

TEST_F(ForgottenPoolAfterADrain, AHostDoesNotPassForNew) {
  script.replace_disk(script.host);
  EXPECT_FALSE(script.host_comes_back());
  script.host.kill();
  for (const auto& entry : backup) script.world.etcd.keys.insert(entry);
  script.heal_and_read();
}

}  // namespace
}  // namespace tierswap::sim
