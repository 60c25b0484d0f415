#include "journal/journal.h"

#include <gtest/gtest.h>

#include "journal/test_node.h"

namespace tierswap {
namespace {

TEST(Journal, KeepsAcknowledgedCommitsWholeThroughPowerLossesAndCheckpoints) {
  JournalNode node;
  node.restart();
  for (int round = 0; round < 200; ++round) {
    for (int i = 0; i < 10; ++i) {
      for (int j = 0; j < 50; ++j) node.set(node.world.random().below(5000), round);
      node.commit();
    }
    const auto acknowledged = node.state.values;
    auto attempted = acknowledged;
    for (uint64_t counter = 0; counter < 200; ++counter)
      node.set(counter, attempted[counter] = ~round);
    std::ignore = node.journal->durable();
    node.world.run_for(1us * node.world.random().below(150));
    node.computer.lose_power();
    node.restart();
    ASSERT_TRUE(node.state.values == acknowledged || node.state.values == attempted) << round;
  }
}

TEST(Journal, DropsACommitWhoseDataWasTorn) {
  const Bytes data(16 * kSectorSize, 'd');
  std::set<bool> outcomes;
  for (uint64_t seed = 0; seed < 100; ++seed) {
    JournalNode node(seed);
    node.restart();
    node.commit();
    node.journal->allocate();
    const uint64_t offset = node.journal->offset_of(*node.journal->allocate());
    node.journal->write(offset, data);
    node.set(1, 1);
    std::ignore = node.journal->durable();
    node.world.run_for(40us);
    node.computer.lose_power();
    ASSERT_TRUE(node.open());
    const bool kept = node.state.values.contains(1);
    EXPECT_TRUE(!kept || node.world.run(node.computer.disk.read(offset, data.size())) == data);
    outcomes.insert(kept);
  }
  EXPECT_EQ(outcomes.size(), 2U);
}

TEST(Journal, DoesNotWriteOverDataThatItCouldNotRead) {
  const Bytes data(kSectorSize, 'd');
  JournalNode node;
  node.restart();
  sim::Disk& disk = node.computer.disk;
  const uint64_t offset = node.journal->offset_of(*node.journal->allocate());
  node.journal->write(offset, data);
  node.commit();
  node.computer.kill();
  disk.on_read = [&](uint64_t at, uint64_t) { disk.reads_fail = at == offset; };
  ASSERT_TRUE(node.open());
  disk.on_read = nullptr;
  disk.reads_fail = false;
  EXPECT_EQ(node.world.run(disk.read(offset, data.size())), data);
}

TEST(Journal, TakesCommitsAsLargeAsItsStateOnAFullDisk) {
  constexpr uint64_t kCounters = 12'000;
  JournalNode node;
  node.restart();
  for (uint64_t round = 0; round < 40; ++round) {
    const uint64_t changes = round % 3 == 0 ? kCounters : node.world.random().below(kCounters);
    for (uint64_t counter = 0; counter < changes; ++counter) node.set(counter, round);
    std::ignore = node.journal->durable();
    node.world.run_for(1s);
    ASSERT_TRUE(node.computer.process.alive()) << round;
    while (node.journal->allocate()) {
    }
  }
  const auto acknowledged = node.state.values;
  node.computer.lose_power();
  node.restart();
  EXPECT_EQ(node.state.values, acknowledged);
}

TEST(Journal, HaltsOnAFailedSync) {
  JournalNode node;
  node.restart();
  node.computer.disk.syncs_fail = true;
  node.set(1, 1);
  node.world.run_for(1s);
  EXPECT_FALSE(node.computer.process.alive());
  EXPECT_TRUE(node.state.values.empty());
}

TEST(Journal, RefusesAnotherNodesDisk) {
  JournalNode node;
  node.restart();
  EXPECT_TRUE(failed_with(node.open("yours"), Code::conflict));
}

}  // namespace
}  // namespace tierswap
