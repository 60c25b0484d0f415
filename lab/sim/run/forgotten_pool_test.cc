// A host loses its disk while etcd is empty, or was restored from an early backup. What etcd then
// does not say proves nothing, since the pool may know better.
#include <gtest/gtest.h>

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

}  // namespace
}  // namespace tierswap::sim
