// Which starts of a pool node change its ids as a witness.
#include <gtest/gtest.h>

#include "pool/manager/test_pool.h"
#include "sim/run/test_known_bug.h"

namespace tierswap {
namespace {

struct PoolBoot : testing::Test {
  enum class Changed : uint8_t { nothing, boot, boot_and_disk };

  Changed start() {
    pool.start(0);
    const pb::Witness former = std::exchange(ids, owner.read_ledger(0).witness());
    if (ids.disk() == former.disk())
      return ids.boot() == former.boot() ? Changed::nothing : Changed::boot;
    EXPECT_NE(ids.boot(), former.boot());
    return Changed::boot_and_disk;
  }
  pb::DiskRecord record() { return *pool.world.run(registry.disk("pool/0")); }
  void commit() { owner.drop(0, 1); }

  TestPool pool{2};
  TestOwner owner{pool};
  Registry registry{owner.computer.etcd};
  sim::Computer& node = pool.nodes[0].computer;
  pb::Witness ids = owner.read_ledger(0).witness();
};

TEST_F(PoolBoot, ARestartNeedsNoRegistryAndARebootTakesANewIncarnation) {
  pool.world.etcd.down = true;
  EXPECT_EQ(start(), Changed::nothing);
  pool.world.etcd.down = false;
  node.lose_power();
  EXPECT_EQ(start(), Changed::boot);
  EXPECT_EQ(record().incarnation(), 2);
}

TEST_F(PoolBoot, ARecordThatIsSpeltDifferentlyIsReplacedWithFewCalls) {
  pool.kill(1);
  pool.world.etcd.keys.at("disks/pool/0") += "\n";
  commit();
  pool.world.etcd.calls = 0;
  pool.world.run_for(12s);
  EXPECT_LT(pool.world.etcd.calls, 100);
  EXPECT_EQ(counter_in(record()), node.rollback_marker.counter);
}

TEST_F(PoolBoot, TheRollbackMarkerNoticesOneMissingCommit) {
  const sim::Image old = node.disk.durable();
  commit();
  pool.replace_disk(0, old);
  EXPECT_EQ(start(), Changed::boot_and_disk);
  EXPECT_EQ(start(), Changed::nothing);
}

TEST_F(PoolBoot, TheRegistryTellsDamageFromARollbackAfterAReboot) {
  pool.world.run_for(1s);
  const sim::Image before = node.disk.durable();
  std::vector<uint64_t> copies;
  node.disk.on_write = [&](const NvmWrite& write) { copies.push_back(write.offset); };
  commit();
  pool.world.run_for(2s);
  node.lose_power();
  // The seal's writes follow those of the two frames. With the seal, the disk alone would tell.
  node.disk.restore(before);
  copies.resize(2);
  for (const uint64_t copy : copies) node.disk.spoil(copy, 2 * kSectorSize, sim::Damage::zeros);

  node.disk.on_write = [](const NvmWrite&) { ADD_FAILURE() << "it wrote to the disk"; };
  pool.boot(0);
  EXPECT_TRUE(failed_with(pool.world.run(pool.nodes[0].running->start()), Code::corrupt));
}

TEST_F(PoolBoot, TheRegistryNoticesAfterARebootEvenIfItOnceForgot) {
  const sim::Image old = node.disk.durable();
  commit();
  pool.world.run_for(2s);
  pool.world.etcd.keys.clear();
  pool.world.run_for(2s);
  node.lose_power();
  node.disk.restore(old);
  EXPECT_EQ(start(), Changed::boot_and_disk);
}

TEST_F(PoolBoot, AnEmptyDiskHasAnotherIdThoughNothingRemembersTheNode) {
  node.lose_power();
  pool.replace_disk(0);
  pool.world.etcd.keys.clear();
  EXPECT_EQ(start(), Changed::boot_and_disk);
}

TEST_F(PoolBoot, ALossIsNoticedThoughTheNodeIsKilledAtAnyMomentOfItsStart) {
  for (Duration uptime{}; uptime < 20ms; uptime += 100us) {
    const sim::Image old = node.disk.durable();
    commit();
    pool.replace_disk(0, old);
    pool.boot(0);
    {
      Scope starting;
      starting.spawn([](PoolNode& it) -> Task<> {
        std::ignore = co_await it.start();
      }(*pool.nodes[0].running));
      pool.world.run_for(uptime);
      node.kill();
    }
    ASSERT_EQ(start(), Changed::boot_and_disk) << uptime.count();
  }
}

TEST_F(PoolBoot, LostAnswersNeitherCostDataNorRepeatAnIncarnation) {
  for (uint32_t last = 1, round = 0; round < 20; ++round) {
    node.lose_power();
    pool.world.etcd.flakiness = 0.5;
    EXPECT_EQ(start(), Changed::boot);
    pool.world.etcd.flakiness = 0;
    const uint32_t taken = record().incarnation();
    EXPECT_GT(taken, std::exchange(last, taken));
  }
}

// With a restore, both processes get the same incarnation.
TEST_F(PoolBoot, ASecondProcessHasOtherIdsAndStopsTheFirstOnceThatReachesEtcd) {
  node.process.on_halt = [] {};
  for (const bool is_restored : {true, false}) {
    node.etcd.cut_off = true;
    if (is_restored) pool.world.etcd.keys.erase("disks/pool/0");
    TestPool::Node second(pool.world, 0, 16 * kMiB);
    second.running = std::make_unique<PoolNode>(
        second.computer.machine(), PoolNodeOptions{"test", PoolNodeId{0}, "other", "other"});
    ASSERT_TRUE(pool.world.run(second.running->start()));
    EXPECT_NE(record().boot(), ids.boot());

    node.etcd.cut_off = false;
    pool.world.run_for(5s);
    EXPECT_TRUE(node.process.halted().value_or("").starts_with("another process has served as"));
    EXPECT_FALSE(node.rollback_marker.counter);
    EXPECT_TRUE(second.running->status().caught_up());
    second.computer.kill();
    start();
  }
}

struct PoolNodeMove : testing::Test {
  Result<> start_on(TestPool::Node& node, PoolMachine machine) {
    node.computer.kill();
    node.running.reset();
    node.computer.boot();
    const std::string address = &node == &first ? "pool/0" : "other";
    node.running = std::make_unique<PoolNode>(
        node.computer.machine(), PoolNodeOptions{.cluster = "test",
                                                 .listen = address,
                                                 .advertise = shares_address ? "pool/0" : address,
                                                 .runs_on = machine});
    const Result<> started = pool.world.run(node.running->start());
    if (!started) node.computer.kill();
    pool.world.run_for(2s);
    return started;
  }
  static bool asks_for_order(const Result<>& started) {
    return !started && started.error().message.contains("--take-over");
  }

  bool shares_address = false;
  TestPool pool{2};  // Like an earlier release, this has named no machine.
  TestPool::Node& first = pool.nodes[0];
  TestPool::Node second{pool.world, 0, 16 * kMiB};
  const Result<> upgraded = start_on(first, {MachineId{1}});
};

TEST_F(PoolNodeMove, IsRefusedWithoutAnOrderAndLeavesTheFirstMachineAlone) {
  ASSERT_TRUE(upgraded);
  EXPECT_TRUE(asks_for_order(start_on(second, {MachineId{2}})));
  second.computer.disk.restore(first.computer.disk.durable());
  EXPECT_TRUE(asks_for_order(start_on(second, {MachineId{2}})));
  EXPECT_TRUE(TestOwner(pool).put(0, 1, 1));
}

TEST_F(PoolNodeMove, NeedsTheOrderOnlyOnceAndItsFormerMachineIsThenRefused) {
  first.computer.process.on_halt = [] {};
  ASSERT_TRUE(start_on(second, {MachineId{2}, /*takes_over=*/true}));
  ASSERT_TRUE(first.computer.process.halted());
  EXPECT_TRUE(asks_for_order(start_on(first, {MachineId{1}})));
  second.computer.lose_power();
  EXPECT_TRUE(start_on(second, {MachineId{2}}));
}

// It has the first machine's id, in a boot of its own.
class ClonedPoolNode : public PoolNodeMove {
 protected:
  static PoolMachine physical(uint64_t boot, uint64_t board) {
    return {.id = MachineId{1}, .boot = BootId{boot}, .hardware = HardwareId{board}};
  }
  static PoolMachine virtual_in(uint64_t boot) {
    PoolMachine machine = physical(boot, 1);
    machine.looks_like_its_clones = true;
    return machine;
  }
  Result<> clone_starts(PoolMachine original, PoolMachine clone) {
    EXPECT_TRUE(start_on(first, original));
    first.computer.process.on_halt = [] {};
    second.computer.disk.restore(first.computer.disk.durable());
    return start_on(second, clone);
  }
};

TEST_F(ClonedPoolNode, IsRefusedOnOtherHardware) {
  EXPECT_TRUE(asks_for_order(clone_starts(physical(1, 1), physical(2, 2))));
  EXPECT_TRUE(TestOwner(pool).put(0, 1, 1));
}

TEST_F(ClonedPoolNode, IsRefusedAtAnotherAddress) {
  EXPECT_TRUE(asks_for_order(clone_starts(virtual_in(1), virtual_in(2))));
  EXPECT_TRUE(TestOwner(pool).put(0, 1, 1));
}

TEST_F(ClonedPoolNode, IsRefusedThoughEvenItsAddressIsTheSame) {
  sim::expect_known_bug("G15", "the clone runs", [this] {
    shares_address = true;
    EXPECT_FALSE(clone_starts(virtual_in(1), virtual_in(2))) << "the clone runs";
  });
}

TEST_F(ClonedPoolNode, IsRefusedOnAnEmptyDiskUntilThereIsAnOrder) {
  ASSERT_TRUE(start_on(first, virtual_in(1)));
  first.computer.lose_power();
  first.computer.disk.restore({});
  PoolMachine clone = virtual_in(2);
  EXPECT_TRUE(asks_for_order(start_on(first, clone)));
  clone.takes_over = true;
  EXPECT_TRUE(start_on(first, clone));
}

TEST_F(ClonedPoolNode, IsNotSuspectedAfterAPlainRebootNorWithinOneBoot) {
  for (const uint64_t boot : {1, 2}) {
    first.computer.lose_power();
    ASSERT_TRUE(start_on(first, virtual_in(boot)));
  }
  first.computer.lose_power();
  first.computer.disk.restore({});
  EXPECT_TRUE(start_on(first, virtual_in(2)));
}

TEST_F(ClonedPoolNode, NorIfItsHardwareVouchesForIt) {
  ASSERT_TRUE(start_on(first, physical(1, 1)));
  first.computer.lose_power();
  first.computer.disk.restore({});
  EXPECT_TRUE(start_on(first, physical(2, 1)));
}

TEST_F(PoolNodeMove, IsNotConfusedWithOneThatGetsAnEmptyDisk) {
  first.computer.lose_power();
  pool.replace_disk(0);
  EXPECT_TRUE(start_on(first, {MachineId{1}}));
}

}  // namespace
}  // namespace tierswap
