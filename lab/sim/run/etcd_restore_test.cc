// An operator who restores etcd takes it back in time. Nodes that run write their records again, so
// the danger is in those that do not.
#include <gtest/gtest.h>

#include "registry/signatures.h"
#include "sim/faults/faults.h"
#include "sim/run/test_script.h"

namespace tierswap::sim {
namespace {

TEST(ForgetfulRegistry, ARecoveryWaitsForPoolNodesThatOnlyThePoolRemembers) {
  Script script;
  const auto backup = script.world.etcd.keys;
  const std::array newcomers = {&script.cluster.add_pool_node(), &script.cluster.add_pool_node()};
  for (PoolServer* node : newcomers) node->start();
  script.world.run_for(10s);
  for (size_t i = 0; i < 3; ++i) script.node(i).kill();
  ASSERT_TRUE(
      script.world.run(script.write(script.pages_where(&PageLocation::in_pool).front(), 10s)));

  for (PoolServer* node : newcomers) node->kill();
  script.world.etcd.keys = backup;
  for (size_t i = 0; i < 3; ++i) script.node(i).start();
  script.replace_disk(script.host);
  EXPECT_FALSE(script.host_comes_back());
  script.heal_and_read();
}

TEST(ForgetfulRegistry, ARecoveryKeepsThePagesOfAVmThatTheRegistryHasForgotten) {
  Script script;
  script.lose_manifest();
  const auto later_backup = script.world.etcd.keys;
  std::erase_if(script.world.etcd.keys,
                [](const auto& entry) { return entry.first.starts_with("vms/"); });
  script.replace_disk(script.host);
  EXPECT_FALSE(script.host_comes_back());
  EXPECT_EQ(script.host.remedy(), pb::DISCARD_PAGES);
  script.host.kill();
  script.world.etcd.keys = later_backup;
  script.heal_and_read();
}

TEST(ForgetfulRegistry, ARecoveryBringsBackAVmThatNoBackupLists) {
  Script script;
  script.host.lose_power();
  std::erase_if(script.world.etcd.keys, [](const auto& entry) {
    return entry.first.starts_with("vms/") || entry.first.starts_with("owned/");
  });
  script.replace_disk(script.host);
  ASSERT_TRUE(script.host_comes_back()) << script.host.waiting_for();
  script.heal_and_read();
}

TEST(ForgetfulRegistry, ARecoveryBringsBackAnEmptyVmAndAQuotaThatAreNewerThanTheBackup) {
  Script script;
  const auto backup = script.world.etcd.keys;
  Shard& shard = script.host.shard();
  const std::string name = script.vm().model.spec.name();
  pb::VmSpec empty;
  empty.set_name("x");
  empty.set_size_bytes(kPageSize);
  empty.set_quota_bytes(kPageSize);
  script.host.order_vm(empty, {});
  script.heal();
  ASSERT_TRUE(script.world.run(shard.set_quota(name, 501 * kPageSize)));
  script.host.lose_power();
  script.world.etcd.keys = backup;
  script.replace_disk(script.host);
  ASSERT_TRUE(script.host_comes_back()) << script.host.waiting_for();
  const pb::ShardStatus status = script.host.shard().status();
  ASSERT_EQ(status.vms_size(), 2);
  EXPECT_EQ(status.vms(0).spec().quota_bytes(), 501 * kPageSize);
}

TEST(ForgetfulRegistry, AVmThatWasRemovedWithoutThePoolIsNotTakenForAForgottenOne) {
  Script script;
  script.cut_host_off();
  script.node(0).kill();
  script.node(1).kill();
  script.node(2).kill();
  script.host.order_removal(script.vm().model.spec.name());
  script.world.run_for(100s);
  ASSERT_TRUE(script.host.tenants.empty());
  script.replace_disk(script.host);
  script.heal_and_read();
  script.world.run_for(100s);
  EXPECT_EQ(script.world.run(script.cluster.registry.tombstones(OwnerId{0}))->size(), 1);
}

TEST(ForgetfulRegistry, ANodeThatHasLeftIsNotWaitedFor) {
  Script script;
  const auto backup = script.world.etcd.keys;
  script.cluster.add_pool_node().start();
  script.world.run(order_drain(script.cluster, script.node(0)));
  script.heal();
  script.world.etcd.keys = backup;
  script.world.run_for(3s);
  script.replace_disk(script.node(0));
  script.heal_and_read();
}

TEST(ForgetfulRegistry, ANameThatAnotherHostHasTakenKeepsNoOtherVmUnlisted) {
  Script script;
  const std::string name = script.vm().model.spec.name();
  pb::VmSpec contested;
  contested.set_name("a");  // It is written back before the other.
  contested.set_size_bytes(kPageSize);
  contested.set_quota_bytes(kPageSize);
  script.host.order_vm(contested, {});
  script.heal();

  std::erase_if(script.world.etcd.keys, [](const auto& entry) {
    return entry.first.contains("vms/") || entry.first.contains("owned/");
  });
  contested.set_owner(7);
  ASSERT_TRUE(script.world.run(script.cluster.registry.put_vm(contested)));
  script.world.run_for(60s);
  EXPECT_TRUE(script.world.run(script.cluster.registry.find_vm(name)));
  EXPECT_EQ(script.host.shard().status().vms_size(), 2);
  script.read_everything();
}

// A start is cut short when it has fenced only node 2, and etcd forgets its incarnation.
struct ForgottenStart : testing::Test, Script {
  ForgottenStart() {
    host.lose_power();
    const auto backup = world.etcd.keys;
    // Each start that gets this far takes an incarnation.
    for (int starts = 0; starts < 8; ++starts) {
      host.kill();
      host.start();
      for (const auto before = world.etcd.keys.at("disks/host/0");
           world.etcd.keys.at("disks/host/0") == before;)
        world.run_for(1us);
    }
    node(0).kill();
    node(1).kill();
    world.run_for(2s);
    host.lose_power();
    world.etcd.keys = backup;
  }
};

TEST_F(ForgottenStart, TheNextOneTakesAnIncarnationAboveItsFence) {
  node(0).start();
  replace_disk(host);
  ASSERT_TRUE(host_comes_back());
  heal_and_read();
}

TEST_F(ForgottenStart, ItsFenceStopsTheNextOneOnceButCostsNoPage) {
  node(2).kill();
  node(0).start();
  node(1).start();
  replace_disk(host);
  ASSERT_TRUE(host_comes_back());
  fill();
  const std::vector<PageNo> lost = pages_where(&PageLocation::is_lost);

  host.computer().process.on_halt = [] {};
  node(2).start();
  ASSERT_TRUE(world.run_until([&] { return host.computer().process.halted().has_value(); }, 20s));
  host.kill();
  heal_and_read();
  EXPECT_EQ(pages_where(&PageLocation::is_lost), lost);
}

void trust_catalog_of_two_histories(Host& host) {
  ASSERT_TRUE(host.waiting_for().contains("has served from an old copy")) << host.waiting_for();
  ASSERT_TRUE(host.shard().override_start(pb::TRUST_CATALOG));
}

// The old disk's own commits pass the counter of the other, so only the fence shows that it is old.
TEST(FenceOfALaterBoot, CostsTheDiskThatWentBackWithItsMarker) {
  Script script;
  Computer& computer = script.host.computer();
  const Image old = computer.disk.durable();
  const auto marker = computer.rollback_marker.counter;
  for (int restarts = 0; restarts < 8; ++restarts) {
    script.host.kill();
    script.heal_and_read();
  }
  script.host.kill();
  computer.disk.restore(old);
  computer.rollback_marker.counter = marker;
  script.cluster.end_fault_free_period();
  script.cut_host_off_both_ways();
  computer.etcd.cut_off = true;
  script.host.start();
  ASSERT_TRUE(script.host_comes_back());
  script.vm().space()->record_as_memory();
  const PageNo page = script.pages_where(&PageLocation::is_local).front();
  ASSERT_EQ(script.write_all(std::vector(30, page)), 30);
  script.cluster.note_lost_disk(script.host);

  computer.process.on_halt = [] {};
  script.world.fabric.mend_all();
  ASSERT_TRUE(script.world.run_until([&] { return computer.process.halted().has_value(); }, 20s));
  script.host.kill();
  computer.etcd.cut_off = false;
  script.host.start();
  // It needs an order unless a head of the other run shows where the two have parted.
  if (!script.host_comes_back()) trust_catalog_of_two_histories(script.host);
  script.heal_and_read();
  EXPECT_FALSE(script.pages_where(&PageLocation::is_lost).empty());
}

// The host's machine is put back as a whole, and misses one write. It starts while nobody can tell
// it so, and commits enough to pass the counter of that write.
void go_back_with_the_marker_and_start_alone(
    bool has_rebooted_since,
    const std::function<void(Script&)>& before_the_pool_returns = [](Script&) {}) {
  Script script;
  Computer& computer = script.host.computer();
  const Image old = computer.disk.durable();
  const auto marker = computer.rollback_marker.counter;
  ASSERT_EQ(script.write_all({script.pages_where(&PageLocation::is_local).front()}), 1);
  if (has_rebooted_since) {
    script.host.lose_power();
    script.heal_and_read();
  }
  script.host.kill();
  const uint64_t commits = computer.rollback_marker.counter.value_or(CommitCounter{}).commits;
  computer.disk.restore(old);
  computer.rollback_marker.counter = marker;
  script.cluster.note_lost_disk(script.host);
  script.cut_host_off_both_ways();
  computer.etcd.cut_off = true;
  while (computer.rollback_marker.counter.value_or(CommitCounter{}).commits <= commits) {
    script.host.kill();
    script.host.start();
    ASSERT_TRUE(script.host_comes_back());
  }

  computer.process.on_halt = [] {};
  const auto has_written_root = std::make_shared<bool>();
  computer.etcd.on_change = [=](const std::string& key) {
    *has_written_root |= key == "disks/host/0";
  };
  before_the_pool_returns(script);
  script.world.fabric.mend_all();
  script.world.run_for(20s);
  script.host.kill();
  computer.etcd.cut_off = false;
  script.host.start();
  if (*has_written_root && !script.host_comes_back()) trust_catalog_of_two_histories(script.host);
  script.heal_and_read();
}

TEST(OldDiskWithItsMarker, IsFoundOutOnceThePoolAnswers) {
  go_back_with_the_marker_and_start_alone(false);
}

TEST(OldDiskWithItsMarker, IsGivenUpForTheFenceOfALaterIncarnation) {
  go_back_with_the_marker_and_start_alone(true);
}

TEST(OldDiskWithItsMarker, IsFoundOutByTheNextRestart) {
  go_back_with_the_marker_and_start_alone(false, [](Script& script) { script.host.kill(); });
}

TEST(OldDiskWithItsMarker, IsFoundOutByTheNextReboot) {
  go_back_with_the_marker_and_start_alone(true, [](Script& script) { script.host.lose_power(); });
}

TEST(OldDiskWithItsMarker, IsFoundOutIfEtcdAndThePoolReturnTogether) {
  go_back_with_the_marker_and_start_alone(
      false, [](Script& script) { script.host.computer().etcd.cut_off = false; });
}

TEST(OldDiskWithItsMarker, IsFoundOutIfEtcdMissedTheWriteAndReturnsFirst) {
  go_back_with_the_marker_and_start_alone(false, [](Script& script) {
    script.host.computer().etcd.cut_off = false;
    script.world.run_for(20s);
  });
}

TEST(OldDiskWithItsMarker, ServesNoStalePageWhileItIsAlone) {
  go_back_with_the_marker_and_start_alone(false, [](Script& script) {
    Scope client;
    client.spawn([](CheckedSpace& space, std::vector<PageNo> pages) -> Task<> {
      co_await space.lease().await_held();
      for (const PageNo page : pages) std::ignore = co_await space.swap_in(page, Need::read);
    }(dynamic_cast<CheckedSpace&>(*script.vm().space()), script.pages_where(
                                                             &PageLocation::is_local)));
    script.world.run_for(60s);
    EXPECT_EQ(client.size(), 1) << "it was served";
  });
}

// The daemon restarts a few times while it reaches nobody.
struct CurrentDiskAlone : testing::Test, Script {
  CurrentDiskAlone() {
    cut_host_off_both_ways();
    host.computer().etcd.cut_off = true;
    for (int restarts = 0; restarts < 3; ++restarts) {
      host.kill();
      host.start();
      EXPECT_TRUE(host_comes_back());
    }
  }
  void expect_a_write_and_no_loss() {
    EXPECT_TRUE(world.run(write(pages_where(&PageLocation::is_local).front(), 10s)));
    host.lose_power();
    host.computer().etcd.cut_off = false;
    heal_and_read();
    EXPECT_TRUE(pages_where(&PageLocation::is_lost).empty());
  }
};

TEST_F(CurrentDiskAlone, TakesWritesOnceEtcdIsBack) {
  host.computer().etcd.cut_off = false;
  expect_a_write_and_no_loss();
}

TEST_F(CurrentDiskAlone, TakesWritesOnceThePoolIsBack) {
  world.fabric.mend_all();
  expect_a_write_and_no_loss();
}

// The daemon restarts while it reaches nobody, and takes a swap-out as from a memory guest.
void restart_alone_and_swap_out(Script& script) {
  const PageNo page = script.pages_where(&PageLocation::is_local).front();
  script.cut_host_off_both_ways();
  script.host.computer().etcd.cut_off = true;
  script.host.kill();
  script.host.start();
  ASSERT_TRUE(script.host_comes_back());
  script.vm().space()->record_as_memory();
  ASSERT_EQ(script.write_all({page}), 1);
}

void expect_no_lost_page(Script& script) {
  script.host.start();
  ASSERT_TRUE(script.host_comes_back());
  ASSERT_EQ(script.pages_where(&PageLocation::is_lost).size(), 0) << "a current disk is given up";
  script.heal_and_read();
}

TEST(CurrentDiskThatRanAlone, SurvivesARebootWhoseStartIsCutShort) {
  Script script;
  restart_alone_and_swap_out(script);
  script.host.lose_power();
  script.world.fabric.mend_all();
  script.host.computer().etcd.cut_off = false;
  const auto record = [&] { return script.world.etcd.keys.at("disks/host/0"); };
  const auto before = record();
  script.host.start();
  ASSERT_TRUE(script.world.run_until([&] { return record() != before; }, 20s));
  script.host.kill();
  expect_no_lost_page(script);
}

TEST(CurrentDiskThatRanAlone, SurvivesAStartOnAnEmptyDisk) {
  Script script;
  Computer& computer = script.host.computer();
  restart_alone_and_swap_out(script);
  script.host.kill();
  const Image own = computer.disk.durable();
  computer.disk.restore({});
  script.world.fabric.mend_all();
  computer.etcd.cut_off = false;
  script.host.start();
  ASSERT_TRUE(script.host_comes_back());
  script.host.kill();
  computer.disk.restore(own);
  expect_no_lost_page(script);
}

// The backup is from when the first daemon had gone on a little, and so names the first machine.
TEST(ForgetfulRegistry, AHostThatHasJustMovedIsNotTakenForTheMachineThatItReplaced) {
  Script script;
  const auto backup = script.world.etcd.keys;
  Computer& first = script.host.leave_duplicate();
  script.host.start();
  while (!script.host.serving()) script.world.run_for(10us);
  script.world.run_for(20ms);  // For its manifest, which names both machines.
  script.host.lose_power();
  first.lose_power();

  script.world.etcd.keys = backup;
  const auto go_on = [&](pb::DiskRecord& record) {
    record.set_commits(record.commits() + 100);
    sign(first.signer, record);
  };
  ASSERT_TRUE(script.world.run(script.cluster.registry.update_disk(script.host.name(), go_on)));
  script.replace_disk(script.host);
  script.heal_and_read();
}

// A start that is cut short has put the rollback marker's counter into the first machine's record.
TEST(ForgetfulRegistry, NorIsAHostThatHasMovedAndThenLosesItsDiskInTheMiddleOfAStart) {
  Script script;
  const auto backup = script.world.etcd.keys;
  script.host.leave_duplicate().lose_power();
  script.heal_and_read();
  script.host.kill();
  script.host.computer().disk.restore({});
  script.world.etcd.keys = backup;
  script.host.start();
  while (script.world.etcd.keys.at("disks/host/0") == backup.at("disks/host/0"))
    script.world.run_for(1us);
  script.replace_disk(script.host);
  script.heal_and_read();
}

// Its first incarnation is issued to it a second time.
TEST(ForgetfulRegistry, AHostThatStartsAfreshIsNotTakenForItsFormerSelf) {
  for (uint64_t seed = 0; seed < 4; ++seed) {
    Script script(seed);
    ASSERT_GT(script.write_all(script.pages_where(&PageLocation::in_pool)), 0);
    script.host.order_removal(script.vm().model.spec.name());
    script.lose_manifest();
    script.world.etcd.keys.clear();
    script.world.run_for(3s);
    script.replace_disk(script.host);
    // The pool may tell it that it has a past, and then it starts again.
    script.host.computer().process.on_halt = [&] {
      script.world.loop.post([&] {
        script.host.kill();
        script.host.start();
      });
    };
    ASSERT_TRUE(
        script.world.run_until([&] { return script.host.remedy() == pb::DISCARD_PAGES; }, 20s));
    ASSERT_TRUE(script.host.shard().override_start(pb::DISCARD_PAGES));
    script.heal();

    script.cluster.order_vm(script.host, 500, Activity::rest);
    script.heal();
    script.fill();
    script.note_pages_settled_in_pool();
    script.replace_disk(script.host);
    script.heal_and_read();
  }
}

}  // namespace
}  // namespace tierswap::sim
