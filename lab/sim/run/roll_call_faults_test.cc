// Faults during and after a host's roll call. The hosts have no pool, so only etcd knows of them.
#include <gtest/gtest.h>

#include "sim/run/test_rivals.h"

namespace tierswap::sim {
namespace {

struct WithoutPool : Rivals {
  WithoutPool() : Rivals(0) {}

  void reboot_first(int times) {
    for (int i = 0; i < times; ++i) {
      first.lose_power();
      first.start();
      ASSERT_TRUE(first.comes_up());
    }
    for (int i = 0; i < 30; ++i) ASSERT_TRUE(first.write(1));
    world.run_for(3s);
  }
  void recover_and_write(Rival& host, uint32_t value) {
    host.start(/*takes_over=*/true);
    ASSERT_FALSE(host.comes_up());
    ASSERT_TRUE(host.shard->override_start(pb::DISCARD_PAGES));
    ASSERT_TRUE(host.comes_up() && host.write(value));
    world.run_for(3s);
  }
};

// etcd forgets the first machine's reboots, so its successor gets no higher incarnation.
TEST(RollCallOfASuccessor, DoesNotCountForTheMachineThatItReplaced) {
  for (const int reboots : {0, 1, 2}) {
    for (const bool restarts : {false, true}) {
      SCOPED_TRACE(fmt::format("{} reboots, restarts: {}", reboots, restarts));
      WithoutPool run;
      run.reboot_first(reboots);
      run.first.computer.etcd.cut_off = true;
      run.world.etcd.restore(run.backup);
      run.recover_and_write(run.second, 2);
      run.first.computer.etcd.cut_off = false;
      if (restarts) run.first.start();
      run.world.run_for(10s);
      EXPECT_EQ(run.first.read_as_new_client(), std::nullopt);
      EXPECT_FALSE(run.first.write(3));
      EXPECT_EQ(run.second.read_as_new_client(), 2);
    }
  }
}

// The second backup is of the disk that was lost, whose incarnation is the higher one.
TEST(BackupOfAnAbandonedHistory, WipesNoDiskWithoutAnOrder) {
  WithoutPool run;
  Rival& host = run.first;
  run.reboot_first(2);
  const Etcd::Keys abandoned = run.world.etcd.keys;
  host.lose_power();
  host.computer.disk.restore({});
  run.world.etcd.restore(run.backup);
  run.recover_and_write(host, 2);
  const Etcd::Keys latest = run.world.etcd.keys;

  for (const Etcd::Keys& keys : {abandoned, latest}) {
    host.lose_power();
    run.world.etcd.restore(keys);
    host.start();
    ASSERT_FALSE(host.comes_up());
  }
  ASSERT_TRUE(host.shard->override_start(pb::TRUST_DISK)) << host.shard->status().waiting_for();
  ASSERT_TRUE(host.comes_up());
  run.world.run_for(3s);
  EXPECT_EQ(host.read_as_new_client(), 2);
}

// The host has recovered on an empty disk, after etcd forgot the reboots of its lost one.
struct TwoHistories : WithoutPool {
  explicit TwoHistories(int forgotten_reboots) {
    reboot_first(forgotten_reboots);
    abandoned = world.etcd.keys;
    first.lose_power();
    first.computer.disk.restore({});
    world.etcd.restore(backup);
    recover_and_write(first, 2);
  }
  void expect_page_after_restoring(const Etcd::Keys& latest) {
    first.lose_power();
    world.etcd.restore(latest);
    first.start();
    world.run_for(5s);
    ASSERT_TRUE(first.shard->override_start(pb::TRUST_DISK)) << first.shard->status().waiting_for();
    ASSERT_TRUE(first.comes_up());
    world.run_for(3s);
    EXPECT_EQ(first.read_as_new_client(), 2);
  }

  Etcd::Keys abandoned;
};

// Both disks have one incarnation, so one of these writes has the number of the backup's last.
TEST(BackupOfAnAbandonedHistory, WipesNoDiskOfARunningDaemon) {
  for (int writes = 0; writes < 40; ++writes) {
    SCOPED_TRACE(fmt::format("after {} writes", writes));
    TwoHistories run(1);
    run.first.start();
    ASSERT_TRUE(run.first.comes_up());
    for (int i = 0; i < writes; ++i) ASSERT_TRUE(run.first.write(2));
    const Etcd::Keys latest = run.world.etcd.keys;
    run.world.etcd.restore(run.abandoned);
    EXPECT_FALSE(run.first.write(2));
    run.expect_page_after_restoring(latest);
  }
}

TEST(BackupOfAnAbandonedHistory, WipesNoDiskOfAStartingDaemon) {
  for (Duration delay = 0ms; delay < 100ms; delay += 1ms) {
    SCOPED_TRACE(fmt::format("after {} ms", delay / 1ms));
    TwoHistories run(2);
    const Etcd::Keys latest = run.world.etcd.keys;
    run.first.lose_power();
    run.first.start();
    run.world.run_for(delay);
    run.world.etcd.restore(run.abandoned);
    run.world.run_for(5s);
    run.expect_page_after_restoring(latest);
  }
}

TEST(OldDiskWithoutAPool, IsWipedOnAnOrderAfterARestore) {
  WithoutPool run;
  Rival& host = run.first;
  const Image old = host.computer.disk.durable();
  run.reboot_first(1);
  host.lose_power();
  host.computer.disk.restore(old);
  run.world.etcd.begin_era(EraCause::restore);
  host.start();
  for (const char* cost : {"Every page on this disk", "VMs that were removed"}) {
    ASSERT_FALSE(host.comes_up());
    EXPECT_TRUE(host.shard->status().cost_of_remedy().contains(cost));
    ASSERT_TRUE(host.shard->override_start(pb::DISCARD_PAGES));
  }
  EXPECT_TRUE(host.comes_up() && host.write(2));
}

enum class Fault : uint8_t { kill, power_cut, lost_disk, restore, copied_disk };

// Only the first roll call gets an order. The VM was removed after the backup.
TEST(RollCallWithoutAPool, BringsNoRemovedVmBackWhereverItIsCutShort) {
  using enum Fault;
  int served = 0;
  for (const Fault fault : {kill, power_cut, lost_disk, restore, copied_disk}) {
    for (Duration delay = 0ms; delay < 90ms; delay += 2ms) {
      SCOPED_TRACE(fmt::format("fault {} at {} ns", std::to_underlying(fault), delay.count()));
      WithoutPool run;
      Rival& host = run.first;
      ASSERT_TRUE(host.remove_vm());
      run.world.etcd.restore(run.backup);
      run.world.run_for(3s);
      ASSERT_TRUE(host.shard->override_start(pb::TRUST_DISK));
      const std::string before = run.world.etcd.keys.at("disks/host/0");
      ASSERT_TRUE(run.world.run_until(
          [&] { return run.world.etcd.keys.at("disks/host/0") != before; }, 5s));
      run.world.run_for(delay);

      Image disk = fault == copied_disk ? host.computer.disk.durable() : Image();
      if (fault == restore) run.world.etcd.restore(run.backup);
      if (fault == restore || fault == copied_disk) run.world.run_for(3s);
      if (fault == copied_disk) ASSERT_TRUE(host.add_vm() && host.write(2));
      if (fault != kill) host.lose_power();
      if (fault != kill && fault != power_cut) host.computer.disk.restore(std::move(disk));
      host.start();
      run.world.run_for(10s);
      served += host.serves();
      if (fault == copied_disk) {
        EXPECT_EQ(host.has_vm(), host.serves());
        EXPECT_EQ(host.read_as_new_client().value_or(2), 2);
      } else {
        EXPECT_FALSE(host.has_vm());
      }
    }
  }
  EXPECT_GT(served, 0);
}

}  // namespace
}  // namespace tierswap::sim
