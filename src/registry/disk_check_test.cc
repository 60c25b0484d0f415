#include "registry/disk_check.h"

#include <gtest/gtest.h>

#include "sim/computer.h"

namespace tierswap {
namespace {

struct NoState final : Journaled {
  void apply(ByteView /*change*/) override {}
  void begin_checkpoint() override {}
  std::optional<Bytes> next_checkpoint_piece() override { return {}; }
  uint64_t checkpoint_bytes() const override { return 0; }
};

struct DiskCheckTest : testing::Test {
  // Starts the node again, up to where it would confirm.
  DiskVerdict start_unconfirmed(uint32_t above = 0) {
    computer.kill();
    check.reset();
    journal.reset();
    computer.boot();
    journal.emplace(computer.machine(), state, Journal::Options{"host/0/0", 16 * kKiB});
    EXPECT_TRUE(world.run(journal->open()));
    journal->start();
    check.emplace(computer.machine(), *journal, "host/0/0");
    const DiskVerdict verdict = world.run(check->examine(above));
    journal->set_incarnation(verdict.incarnation);
    commit();
    return verdict;
  }

  DiskVerdict start(uint32_t above = 0) {
    const DiskVerdict verdict = start_unconfirmed(above);
    world.run(check->confirm());
    return verdict;
  }

  void commit() {
    journal->append("a change");
    world.run(journal->durable());
  }

  sim::World world;
  sim::Computer computer{world, "host/0", kMiB};
  const sim::Image blank = computer.disk.durable();
  NoState state;
  std::optional<Journal> journal;
  std::optional<DiskCheck> check;
};

TEST_F(DiskCheckTest, ARestartNeedsNoRegistryAndARebootTakesANewIncarnation) {
  EXPECT_FALSE(start().lost_data);
  world.etcd.down = true;
  EXPECT_EQ(start().incarnation, 1);
  world.etcd.down = false;
  computer.lose_power();
  const DiskVerdict rebooted = start();
  EXPECT_FALSE(rebooted.lost_data);
  EXPECT_EQ(rebooted.incarnation, 2);
  EXPECT_EQ(start(/*above=*/7).incarnation, 8);
}

TEST_F(DiskCheckTest, ARecordThatNoSwapMatchesDoesNotFloodTheRegistry) {
  start();
  world.etcd.keys.at("disks/host/0/0") += "\n";
  commit();
  world.run_for(10s);
  EXPECT_LT(world.etcd.calls, 100);
}

TEST_F(DiskCheckTest, TheWitnessNoticesOneMissingCommit) {
  start();
  const sim::Image old = computer.disk.durable();
  commit();
  computer.disk.restore(old);
  EXPECT_TRUE(start().lost_data);
  EXPECT_FALSE(start().lost_data);
}

TEST_F(DiskCheckTest, TheRegistryNoticesAfterARebootEvenIfItOnceForgot) {
  start();
  const sim::Image old = computer.disk.durable();
  commit();
  world.run_for(2s);
  world.etcd.keys.clear();
  world.run_for(2s);
  computer.lose_power();
  computer.disk.restore(old);
  const DiskVerdict verdict = start();
  EXPECT_TRUE(verdict.lost_data);
  EXPECT_EQ(verdict.incarnation, 2);
}

TEST_F(DiskCheckTest, ALossIsNoticedThoughTheNodeNeverGotToConfirm) {
  start_unconfirmed();
  world.etcd.down = true;
  start();
  computer.lose_power();
  computer.disk.restore(blank);
  world.etcd.down = false;
  EXPECT_TRUE(start().lost_data);
}

TEST_F(DiskCheckTest, LostAnswersNeitherCostDataNorRepeatAnIncarnation) {
  world.etcd.flakiness = 0.5;
  for (uint32_t last = 0; last < 100; computer.lose_power()) {
    const DiskVerdict verdict = start();
    EXPECT_FALSE(verdict.lost_data);
    EXPECT_GT(verdict.incarnation, last);
    last = verdict.incarnation;
    world.run_for(3s);
    EXPECT_FALSE(computer.process.halted());
  }
}

TEST_F(DiskCheckTest, ASuccessorHaltsTheNode) {
  start();
  world.run_for(100ms);
  world.etcd.keys["disks/host/0/0"] = R"({"issued":2})";
  world.run_for(2s);
  EXPECT_TRUE(computer.process.halted());
  EXPECT_FALSE(computer.rollback_marker.counter);
}

}  // namespace
}  // namespace tierswap
