// A VM is removed. Then etcd is restored from a backup that lists it, and its host loses its disk.
#include <gtest/gtest.h>

#include "sim/run/test_script.h"

namespace tierswap::sim {
namespace {

struct RemovedVm : testing::Test {
  // Returns once the host has said that the VM is removed, or that it has none of that name.
  bool await_removal() {
    return script.world.run_until([&] { return !script.host.is_removing(name); }, 60s);
  }

  void expect_no_vm_after_losing_the_disk() {
    script.replace_disk(script.host);
    for (PoolServer* server : script.cluster.pool()) server->start();
    ASSERT_TRUE(script.host_comes_back());
    EXPECT_EQ(script.host.shard().status().vms_size(), 0);
    script.heal_and_read();
    script.world.run_for(5s);
    EXPECT_FALSE(script.world.run(script.cluster.registry.find_vm(name)));
  }

  Script script;
  const std::string name = script.vm().model.spec.name();
  const Etcd::Keys backup = script.world.etcd.keys;
};

TEST_F(RemovedVm, ThePoolRemembersTheRemoval) {
  script.host.order_removal(name);
  ASSERT_TRUE(await_removal());
  script.host.lose_power();
  script.world.etcd.keys = backup;
  expect_no_vm_after_losing_the_disk();
}

TEST_F(RemovedVm, ARemovalIsNotReportedDoneUntilThePoolHasIt) {
  for (PoolServer* server : script.cluster.pool()) server->kill();
  script.host.order_removal(name);
  EXPECT_FALSE(await_removal());
  script.host.kill();
  script.host.start();
  EXPECT_FALSE(await_removal());
  EXPECT_TRUE(script.world.run(script.cluster.registry.find_vm(name)));  // For the next command.

  for (PoolServer* server : script.cluster.pool()) server->start();
  ASSERT_TRUE(await_removal());
  script.host.lose_power();
  script.world.etcd.keys = backup;
  expect_no_vm_after_losing_the_disk();
}

// Only etcd survives, and the removal has come between two of the host's usual reports to it.
TEST_F(RemovedVm, EtcdExposesAnOldDiskWhenThePoolsDisksAreLostToo) {
  script.world.run_for(2s);
  const Image before = script.host.computer().disk.durable();
  script.host.order_removal(name);
  ASSERT_TRUE(await_removal());
  script.replace_disk(script.host, before);
  for (size_t i = 0; i < 3; ++i) script.replace_disk(script.node(i));
  script.world.run_for(30s);
  EXPECT_EQ(script.host.shard().status().vms_size(), 0);
}

TEST_F(RemovedVm, ARepeatedRemovalIsNotReportedDoneUntilEtcdHasItsCommit) {
  script.host.computer().etcd.cut_off = true;
  script.host.order_removal(name);
  script.world.run_for(30s);
  ASSERT_EQ(script.host.shard().status().vms_size(), 0);
  EXPECT_FALSE(script.world.run(script.host.shard().confirm_removals()));
  script.host.computer().etcd.cut_off = false;
  EXPECT_TRUE(script.world.run(script.host.shard().confirm_removals()));
}

TEST_F(RemovedVm, EtcdAloneKeepsItRemovedMeanwhile) {
  for (PoolServer* server : script.cluster.pool()) server->kill();
  script.host.order_removal(name);
  script.world.run_for(100s);
  expect_no_vm_after_losing_the_disk();
}

TEST_F(RemovedVm, PoolNodesThatLoseTheirDisksInTurnPassTheRemovalOn) {
  script.host.order_removal(name);
  ASSERT_TRUE(await_removal());
  script.host.lose_power();
  for (size_t i = 0; i < 3; ++i) {
    script.replace_disk(script.node(i));
    script.world.run_for(20s);
  }
  for (const auto& [key, value] : backup) {
    if (key.starts_with("vms/") || key.starts_with("owned/")) script.world.etcd.keys[key] = value;
  }
  expect_no_vm_after_losing_the_disk();
}

TEST_F(RemovedVm, AVmThatWasAddedAfterTheRemovalIsRecovered) {
  script.host.order_removal(name);
  script.heal();
  script.cluster.order_vm(script.host, 500, Activity::rest);
  script.heal();
  script.fill();
  script.note_pages_settled_in_pool();
  script.replace_disk(script.host);
  script.heal_and_read();
}

// Of the two nodes that were told, one goes away, and the other loses its disk after the repair.
TEST_F(RemovedVm, ARepairPassesTheRemovalOnToANodeThatTheHostCouldNotReach) {
  script.world.fabric.cut(script.host.computer().port, script.node(2).computer().port);
  script.host.order_removal(name);
  ASSERT_TRUE(await_removal());
  script.host.lose_power();
  script.world.fabric.mend_all();
  script.node(0).kill();
  script.world.run_for(30s);
  script.replace_disk(script.node(1));
  script.world.run_for(30s);
  for (const auto& [key, value] : backup) {
    if (key.starts_with("vms/") || key.starts_with("owned/")) script.world.etcd.keys[key] = value;
  }
  script.replace_disk(script.host);
  ASSERT_FALSE(script.host_comes_back());
  script.replace_disk(script.node(0));
  ASSERT_TRUE(script.host_comes_back()) << script.host.waiting_for();
  EXPECT_EQ(script.host.shard().status().vms_size(), 0);
  script.heal_and_read();
}

// The same, but the node that was not told had lost touch with the one that goes away long before.
TEST_F(RemovedVm, ARepairPassesTheRemovalOnToANodeThatSeesNoChange) {
  script.world.fabric.cut(script.host.computer().port, script.node(2).computer().port);
  script.world.fabric.cut(script.node(0).computer().port, script.node(2).computer().port);
  script.world.fabric.cut(script.node(2).computer().port, script.node(0).computer().port);
  script.world.run_for(5s);
  script.host.order_removal(name);
  ASSERT_TRUE(await_removal());
  script.host.lose_power();
  script.node(0).kill();
  script.world.fabric.mend_all();
  script.world.run_for(30s);
  script.replace_disk(script.node(1));
  script.world.run_for(30s);
  for (const auto& [key, value] : backup) {
    if (key.starts_with("vms/") || key.starts_with("owned/")) script.world.etcd.keys[key] = value;
  }
  script.replace_disk(script.host);
  ASSERT_FALSE(script.host_comes_back());
  script.replace_disk(script.node(0));
  ASSERT_TRUE(script.host_comes_back()) << script.host.waiting_for();
  EXPECT_EQ(script.host.shard().status().vms_size(), 0);
  script.heal_and_read();
}

// Every pool disk goes back to before the removal, so the highest manifest lists the VM.
struct RemovalThatThePoolForgets : RemovedVm {
  RemovalThatThePoolForgets() {
    for (PoolServer* server : script.cluster.pool())
      old_disks[server] = server->computer().disk.durable();
    script.host.order_removal(name);
    EXPECT_TRUE(await_removal());
  }

  void take_the_pool_back() {
    script.world.run_for(100s);
    script.host.lose_power();
    for (const auto& [server, image] : old_disks) server->lose_power();
    for (PoolServer* server : script.cluster.pool())
      script.replace_disk(*server, old_disks.at(server));
    script.replace_disk(script.host);
  }
  void expect_no_vm_after_the_pool_goes_back() {
    take_the_pool_back();
    script.heal_and_read();
    EXPECT_EQ(script.host.shard().status().vms_size(), 0);
  }
  // As a restore of a backup from before the VM was added does.
  void lose_tombstones() {
    std::erase_if(script.world.etcd.keys,
                  [](const auto& entry) { return entry.first.starts_with("removed/"); });
  }
  // More than a sweep leaves. It takes the lowest ids first, so these stay.
  void add_older_tombstones() {
    for (uint64_t id = UINT64_MAX - 1000; id < UINT64_MAX; ++id)
      script.world.etcd.keys["removed/host/0/" + std::to_string(id)] = "older";
  }
  void remove_other_vms(int count) {
    for (int i = 0; i < count; ++i) {
      pb::VmSpec spec;
      spec.set_name("other");
      spec.set_size_bytes(kPageSize);
      spec.set_quota_bytes(kPageSize);
      script.host.order_vm(spec, {});
      script.heal();
      script.host.order_removal("other");
      ASSERT_TRUE(script.world.run_until([&] { return !script.host.is_removing("other"); }, 60s));
    }
  }

  std::map<PoolServer*, Image> old_disks;
};

TEST_F(RemovalThatThePoolForgets, EtcdStillKnowsOfIt) { expect_no_vm_after_the_pool_goes_back(); }

TEST_F(RemovalThatThePoolForgets, ARestoredEtcdIsToldAgain) {
  lose_tombstones();
  expect_no_vm_after_the_pool_goes_back();
}

TEST_F(RemovalThatThePoolForgets, EvenByAHostThatHasLostItsDiskSince) {
  script.replace_disk(script.host);
  script.heal();
  lose_tombstones();
  expect_no_vm_after_the_pool_goes_back();
}

TEST_F(RemovalThatThePoolForgets, OlderTombstonesAreSweptFirst) {
  add_older_tombstones();
  expect_no_vm_after_the_pool_goes_back();
  EXPECT_EQ(script.world.run(script.cluster.registry.tombstones(OwnerId{0}))->size(), 256);
}

TEST_F(RemovalThatThePoolForgets, ItsTombstoneOutlasts63LaterRemovals) {
  remove_other_vms(63);
  add_older_tombstones();
  expect_no_vm_after_the_pool_goes_back();
}

TEST_F(RemovalThatThePoolForgets, ItStaysRemovedAfter64LaterRemovals) {
  remove_other_vms(64);
  add_older_tombstones();
  expect_no_vm_after_the_pool_goes_back();
}

TEST_F(RemovalThatThePoolForgets, EvenIfEtcdIsThenRestoredBesideItsHost) {
  remove_other_vms(64);
  lose_tombstones();
  expect_no_vm_after_the_pool_goes_back();
}

// etcd has the record of the sweep, but that of neither living VM.
TEST_F(RemovalThatThePoolForgets, ASweepRemovesNoVmThatWasThereOrCameLater) {
  for (const bool adds_later : {false, true}) {
    script.cluster.order_vm(script.host, 16, Activity::rest, adds_later ? "later" : "earlier");
    script.heal();
    if (!adds_later) {
      add_older_tombstones();
      script.world.run_for(100s);
      ASSERT_TRUE(script.world.etcd.keys.contains("removed/host/0/swept"));
    }
    script.host.lose_power();
    std::erase_if(script.world.etcd.keys, [](const auto& entry) {
      return entry.first.starts_with("vms/") || entry.first.starts_with("owned/");
    });
    script.replace_disk(script.host);
    ASSERT_TRUE(script.host_comes_back());
    EXPECT_EQ(script.host.shard().status().vms_size(), adds_later ? 2 : 1);
  }
}

TEST_F(RemovalThatThePoolForgets, ItStaysRemovedIfEtcdIsRestoredWhileItsHostIsDown) {
  script.host.lose_power();
  lose_tombstones();
  script.world.etcd.begin_era(EraCause::restore);
  take_the_pool_back();
  EXPECT_FALSE(script.host_comes_back());
  EXPECT_TRUE(script.host.shard().status().cost_of_remedy().contains("VMs that were removed"));
}

// A recovery must note the manifest's 64 older removals before the one that only etcd knows of.
TEST_F(RemovalThatThePoolForgets, TheLatestOfManyStaysRemovedIfThatHappensTwice) {
  remove_other_vms(64);
  script.cluster.order_vm(script.host, 16, Activity::rest, "latest");
  script.heal();
  script.world.run_for(3s);
  for (auto& [server, image] : old_disks) image = server->computer().disk.durable();
  script.host.order_removal("latest");
  ASSERT_TRUE(script.world.run_until([&] { return !script.host.is_removing("latest"); }, 60s));
  add_older_tombstones();
  expect_no_vm_after_the_pool_goes_back();
  expect_no_vm_after_the_pool_goes_back();
}

// The pool's manifest has a full list of removals, but is older than the VM and its catalogs.
TEST_F(RemovalThatThePoolForgets, AFullListDoesNotMakeALaterVmPassForRemoved) {
  remove_other_vms(64);
  script.world.run_for(3s);
  const auto lose_manifests = [](bool is_reply, Bytes& message) {
    pb::Request request;
    pb::Reply reply;
    if (!is_reply && request.ParseFromString(message) && request.has_record_ledger()) {
      request.mutable_record_ledger()->clear_manifest();
      message = request.SerializeAsString();
    } else if (is_reply && reply.ParseFromString(message) && reply.has_ledger_receipt()) {
      reply.mutable_ledger_receipt()->mutable_manifest()->set_count(UINT64_MAX);
      message = reply.SerializeAsString();
    }
  };
  for (Node* node : script.cluster.nodes()) node->computer().port.tamper = lose_manifests;
  script.cluster.order_vm(script.host, 300, Activity::rest, "later");
  script.heal();
  script.fill();
  script.note_pages_settled_in_pool();
  script.host.lose_power();
  for (Node* node : script.cluster.nodes()) node->computer().port.tamper = {};
  const Etcd::Keys later_backup = script.world.etcd.keys;
  ASSERT_EQ(script.world.etcd.keys.erase("vms/later"), 1);
  script.replace_disk(script.host);
  ASSERT_FALSE(script.host_comes_back());
  EXPECT_TRUE(script.host.waiting_for().contains("VMs that etcd does not list"));
  script.host.kill();
  script.world.etcd.keys = later_backup;
  script.heal_and_read();
}

// The pool takes the manifest without the VM, but no pair takes the catalog without its pages. Then
// etcd forgets both the VM and its removal, and the host loses its disk.
void forget_a_removal(uint64_t seed, bool restarts, int later_removals = 0) {
  Script script(seed);
  const std::string name = script.vm().model.spec.name();
  withhold(script, Withheld::catalogs);
  script.host.order_removal(name);
  ASSERT_TRUE(script.world.run_until([&] { return !script.host.is_removing(name); }, 60s));
  for (int i = 0; i < later_removals; ++i) {
    script.cluster.order_vm(script.host, 1, Activity::rest, "later");
    ASSERT_TRUE(
        script.world.run_until([&] { return script.host.shard().status().vms_size() > 0; }));
    script.world.run_for(1s);
    script.host.order_removal("later");
    ASSERT_TRUE(script.world.run_until([&] { return !script.host.is_removing("later"); }, 60s));
  }
  if (restarts) {
    script.host.kill();
    script.host.start();
    ASSERT_TRUE(script.host_comes_back());
    script.world.run_for(2s);
  }
  script.host.lose_power();
  const auto is_tombstone = [](const auto& entry) { return entry.first.starts_with("removed/"); };
  ASSERT_EQ(std::erase_if(script.world.etcd.keys, is_tombstone), 1 + later_removals);
  withhold(script, Withheld::nothing);
  script.replace_disk(script.host);
  script.heal_and_read();
  EXPECT_EQ(script.host.shard().status().vms_size(), 0);
}

// With some seeds the recovery needs no help, so each test plays several.
TEST(ForgottenRemoval, KeepsNoRecoveryWaiting) {
  for (uint64_t seed = 1; seed <= 6; ++seed) forget_a_removal(seed, /*restarts=*/false);
}

TEST(ForgottenRemoval, NorAfterMoreThanAHostRemembers) {
  for (uint64_t seed = 1; seed <= 6; ++seed)
    forget_a_removal(seed, /*restarts=*/seed % 2 == 0, /*later_removals=*/64);
}

TEST(ForgottenRemoval, NorIfTheHostHasRestartedSince) {
  for (uint64_t seed = 1; seed <= 6; ++seed) forget_a_removal(seed, /*restarts=*/true);
}

}  // namespace
}  // namespace tierswap::sim
