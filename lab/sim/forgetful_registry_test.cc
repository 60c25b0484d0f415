// An operator who restores etcd takes it back in time. Nodes that run write their records again, so
// the danger is in those that do not.
#include <gtest/gtest.h>

#include "sim/faults/faults.h"
#include "sim/test_scene.h"

namespace tierswap::sim {
namespace {

TEST(ForgetfulRegistry, ARecoveryWaitsForPoolNodesThatOnlyThePoolRemembers) {
  Scene scene;
  const auto backup = scene.world.etcd.keys;
  const std::array newcomers = {&scene.cluster.add_pool_node(), &scene.cluster.add_pool_node()};
  for (PoolServer* node : newcomers) node->start();
  scene.world.run_for(10s);
  for (size_t i = 0; i < 3; ++i) scene.node(i).kill();
  ASSERT_TRUE(scene.world.run(scene.write(scene.pages_where(&PageLocation::in_pool).front(), 10s)));

  for (PoolServer* node : newcomers) node->kill();
  scene.world.etcd.keys = backup;
  for (size_t i = 0; i < 3; ++i) scene.node(i).start();
  scene.replace_disk(scene.host);
  EXPECT_FALSE(scene.host_comes_back());
  scene.heal_and_read();
}

TEST(ForgetfulRegistry, ARecoveryKeepsThePagesOfAVmThatTheRegistryHasForgotten) {
  Scene scene;
  scene.host.kill();
  const auto later_backup = scene.world.etcd.keys;
  std::erase_if(scene.world.etcd.keys,
                [](const auto& entry) { return entry.first.starts_with("vms/"); });
  scene.replace_disk(scene.host);
  EXPECT_FALSE(scene.host_comes_back());
  EXPECT_EQ(scene.host.remedy(), pb::DISCARD_PAGES);
  scene.host.kill();
  scene.world.etcd.keys = later_backup;
  scene.heal_and_read();
}

TEST(ForgetfulRegistry, AVmThatWasRemovedWithoutThePoolIsNotTakenForAForgottenOne) {
  Scene scene;
  scene.cut_host_off();
  scene.node(0).kill();
  scene.node(1).kill();
  scene.node(2).kill();
  scene.host.order_removal(scene.vm().model.spec.name());
  scene.world.run_for(100s);
  ASSERT_TRUE(scene.host.tenants.empty());
  scene.replace_disk(scene.host);
  scene.heal_and_read();
  scene.world.run_for(100s);
  EXPECT_TRUE(scene.world.run(scene.cluster.registry.tombstones(owner_id(0, 0)))->empty());
}

TEST(ForgetfulRegistry, ANodeThatHasLeftIsNotWaitedFor) {
  Scene scene;
  const auto backup = scene.world.etcd.keys;
  scene.cluster.add_pool_node().start();
  scene.world.run(order_drain(scene.cluster, scene.node(0)));
  scene.heal();
  scene.world.etcd.keys = backup;
  scene.world.run_for(3s);
  scene.replace_disk(scene.node(0));
  scene.heal_and_read();
}

TEST(ForgetfulRegistry, ANameThatAnotherHostHasTakenKeepsNoOtherVmUnlisted) {
  Scene scene;
  const std::string name = scene.vm().model.spec.name();
  pb::VmSpec contested;
  contested.set_name("a");  // It is written back before the other.
  contested.set_size_bytes(kPageSize);
  contested.set_quota_bytes(kPageSize);
  scene.host.order_vm(contested, {});
  scene.heal();

  std::erase_if(scene.world.etcd.keys, [](const auto& entry) {
    return entry.first.contains("vms/") || entry.first.contains("owned/");
  });
  contested.set_owner(std::to_underlying(owner_id(7, 0)));
  ASSERT_TRUE(scene.world.run(scene.cluster.registry.put_vm(contested)));
  scene.world.run_for(60s);
  EXPECT_TRUE(scene.world.run(scene.cluster.registry.find_vm(name)));
  EXPECT_EQ(scene.host.shard().status().vms_size(), 2);
  scene.read_everything();
}

// Its first incarnation is issued to it a second time.
TEST(ForgetfulRegistry, AHostThatStartsAfreshIsNotTakenForItsFormerSelf) {
  for (uint64_t seed = 0; seed < 4; ++seed) {
    Scene scene(seed);
    ASSERT_GT(scene.write_all(scene.pages_where(&PageLocation::in_pool)), 0);
    scene.host.order_removal(scene.vm().model.spec.name());
    scene.host.lose_power();
    scene.world.etcd.keys.clear();
    scene.world.run_for(3s);
    scene.replace_disk(scene.host);
    // The pool may tell it that it has a past, and then it starts again.
    scene.host.computer().process.on_halt = [&] {
      scene.world.loop.post([&] {
        scene.host.kill();
        scene.host.start();
      });
    };
    ASSERT_TRUE(
        scene.world.run_until([&] { return scene.host.remedy() == pb::DISCARD_PAGES; }, 20s));
    ASSERT_TRUE(scene.host.shard().override_start(pb::DISCARD_PAGES));
    scene.heal();

    scene.cluster.order_vm(scene.host, 500, Duty::rest);
    scene.heal();
    scene.fill();
    scene.anchor();
    scene.replace_disk(scene.host);
    scene.heal_and_read();
  }
}

}  // namespace
}  // namespace tierswap::sim
