// The superblocks, or the log's end, go bad beneath a journal that has nothing to commit.
#include <gtest/gtest.h>

#include "journal/test_node.h"
#include "journal/tuning.h"

namespace tierswap {
namespace {

TEST(IdleSuperblocks, AreMendedBeforeTheLastGoesBad) {
  JournalNode node(1, 16 * kMiB);
  node.restart();
  node.set(1, 1);
  node.commit();
  node.world.run_for(1s);
  for (const uint64_t offset : {uint64_t{0}, uint64_t{kBlockSize}, 16 * kMiB - kBlockSize}) {
    node.computer.disk.spoil(offset, kBlockSize, sim::Damage::garbage);
    node.world.run_for(2 * tuning::kLogScrubInterval);
  }
  const auto values = node.state.values;
  node.computer.lose_power();
  ASSERT_TRUE(node.open());
  EXPECT_EQ(node.state.values, values);
}

// For one of these counts, the log ends just before its second block.
TEST(IdleLog, AnUnreadableEndIsMended) {
  for (uint64_t commits = 1; commits <= 8; ++commits) {
    JournalNode node(1, 16 * kMiB);
    node.restart();
    for (uint64_t i = 0; i < commits; ++i) {
      node.set(i, i);
      node.commit();
    }
    node.world.run_for(1s);
    for (const size_t copy : {0, 1}) {
      const uint64_t region = node.journal->offset_of(ExtentId{}) + copy * node.extent_bytes / 2;
      node.computer.disk.spoil(region + kBlockSize, kBlockSize, sim::Damage::unreadable);
    }
    node.world.run_for(2 * tuning::kLogScrubInterval);
    node.computer.lose_power();
    EXPECT_TRUE(node.open()) << commits;
  }
}

}  // namespace
}  // namespace tierswap
