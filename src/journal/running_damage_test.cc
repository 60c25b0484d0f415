// The log goes bad beneath a journal that is running, and which a successor may be following.
#include <gtest/gtest.h>

#include "journal/test_node.h"
#include "journal/tuning.h"

namespace tierswap {
namespace {

using sim::Damage;

constexpr std::array kDamages = {Damage::garbage, Damage::zeros, Damage::unreadable};

// Each commit is one frame. The log spans three extents, and has never been trimmed.
struct RunningNode : JournalNode {
  static constexpr size_t kBlocks = 5;

  RunningNode() : JournalNode(1, 16 * kMiB) {
    restart();
    for (uint64_t i = 0; i < (kBlocks - 1) * 8 + 6; ++i) {
      set(i, i);
      commit();
    }
    world.run_for(1s);
  }

  void spoil(size_t block, size_t copy, Damage damage) {
    const uint64_t region = journal->offset_of(ExtentId(block / 2)) + copy * extent_bytes / 2;
    computer.disk.spoil(region + block % 2 * kBlockSize, kBlockSize, damage);
  }

  bool restarts_whole() {
    const auto values = state.values;
    computer.lose_power();
    return open() && state.values == values;
  }

  TestCounters followed;
  Journal successor{computer.machine(), followed, {.label = "mine", .extent_bytes = extent_bytes}};
};

void for_each_block_and_damage(auto test) {
  for (size_t block = 0; block < RunningNode::kBlocks; ++block) {
    for (const Damage damage : kDamages) {
      SCOPED_TRACE(testing::Message()
                   << "block " << block << ", kind " << int{std::to_underlying(damage)});
      RunningNode node;
      test(node, block, damage);
    }
  }
}

TEST(FollowedDamage, ALogThatNoStartCouldReadIsRefusedWhileItsWriterRuns) {
  for_each_block_and_damage([](RunningNode& node, size_t block, Damage damage) {
    for (const size_t copy : {0, 1}) node.spoil(block, copy, damage);
    EXPECT_TRUE(failed_with(node.world.run(node.successor.follow()), Code::corrupt));
    EXPECT_FALSE(node.restarts_whole());
  });
}

TEST(FollowedDamage, ABadCopyIsRepairedAsByAnyStart) {
  for (const size_t copy : {0, 1}) {
    for_each_block_and_damage([copy](RunningNode& node, size_t block, Damage damage) {
      node.spoil(block, copy, damage);
      ASSERT_TRUE(node.world.run(node.successor.follow()));
      ASSERT_TRUE(node.world.run(node.successor.open()));
      ASSERT_TRUE(node.world.run(node.successor.start()));
      node.spoil(block, 1 - copy, damage);
      EXPECT_TRUE(node.restarts_whole());
    });
  }
}

// A checkpoint of many commits is under way when the follower reads, and ends before it takes over.
TEST(FollowedDamage, NoBlockIsRepairedOnceItHasLeftTheLog) {
  RunningNode node;
  for (uint64_t counter = 0; counter < 10'000; ++counter) node.state.values[counter] = 1;
  node.spoil(0, 0, Damage::garbage);
  const uint64_t commits = node.journal->counter().commits;
  node.computer.disk.write_latency = 100ms;
  ASSERT_TRUE(node.world.run_until([&] { return node.journal->counter().commits > commits + 3; },
                                   2 * tuning::kLogScrubInterval));
  ASSERT_TRUE(node.world.run(node.successor.follow()));
  node.world.run_for(10s);
  node.computer.disk.on_write = [&](const NvmWrite& write) {
    EXPECT_NE(block_of(write.offset), Extents::kFirstOffset) << "it wrote to a freed extent";
  };
  ASSERT_TRUE(node.world.run(node.successor.open()));
  ASSERT_TRUE(node.world.run(node.successor.start()));
}

// The follower has applied the first frames of that block, and does not read them again.
TEST(FollowedDamage, ARepairOfTheLastBlockKeepsItsEarlierFrames) {
  for (const Damage damage : kDamages) {
    RunningNode node;
    ASSERT_TRUE(node.world.run(node.successor.follow()));
    node.spoil(RunningNode::kBlocks - 1, 0, damage);
    ASSERT_TRUE(node.world.run(node.successor.open()));
    ASSERT_TRUE(node.world.run(node.successor.start()));
    node.spoil(RunningNode::kBlocks - 1, 1, damage);
    EXPECT_TRUE(node.restarts_whole());
  }
}

TEST(FollowedDamage, EachReadOfATakeOverMayBeWrong) {
  for (int wrong = 0, reads = 1; wrong < reads; ++wrong) {
    RunningNode node;
    reads = 0;
    node.computer.disk.misreads_now = [&] { return reads++ == wrong; };
    ASSERT_TRUE(node.world.run(node.successor.follow())) << wrong;
    ASSERT_TRUE(node.world.run(node.successor.open())) << wrong;
    ASSERT_TRUE(node.world.run(node.successor.start())) << wrong;
    node.computer.disk.misreads_now = nullptr;
    const sim::Image image = node.computer.disk.durable();
    for (const size_t copy : {0, 1}) {
      node.computer.disk.restore(image);
      for (size_t block = 0; block < RunningNode::kBlocks; ++block)
        node.spoil(block, copy, Damage::zeros);
      ASSERT_TRUE(node.restarts_whole()) << "read " << wrong << " has harmed copy " << 1 - copy;
    }
  }
}

TEST(LogScrub, ReplacesALogThatHasLostBothCopiesOfABlock) {
  for_each_block_and_damage([](RunningNode& node, size_t block, Damage damage) {
    for (const size_t copy : {0, 1}) node.spoil(block, copy, damage);
    node.world.run_for(tuning::kLogScrubInterval + 1s);
    EXPECT_TRUE(node.world.run(node.successor.follow()));
    EXPECT_TRUE(node.restarts_whole());
  });
}

TEST(LogScrub, ReplacesALogAlthoughTheStartMarksAreBadToo) {
  for_each_block_and_damage([](RunningNode& node, size_t block, Damage damage) {
    sim::Disk& disk = node.computer.disk;
    const sim::Image image = disk.durable();
    for (uint64_t at = 0; at < disk.size(); at += kBlockSize) {
      if (image.read(at, kSectorSize).starts_with("tierswap has started"))
        disk.spoil(at, kBlockSize, damage);
    }
    ASSERT_FALSE(node.world.run(node.journal->check_disk()));
    for (const size_t copy : {0, 1}) node.spoil(block, copy, damage);
    node.world.run_for(tuning::kLogScrubInterval + 1s);
    EXPECT_TRUE(node.restarts_whole());
  });
}

TEST(LogScrub, ActsOnOneBadCopy) {
  for (const size_t copy : {0, 1}) {
    for_each_block_and_damage([copy](RunningNode& node, size_t block, Damage damage) {
      const uint64_t log_bytes = node.journal->log_bytes();
      node.spoil(block, copy, damage);
      node.world.run_for(tuning::kLogScrubInterval + 1s);
      EXPECT_LT(node.journal->log_bytes(), log_bytes);
    });
  }
}

TEST(LogScrub, WritesNothingToAGoodLogNorToADiskThatHasBeenBlanked) {
  RunningNode node;
  node.computer.disk.on_write = [](const NvmWrite&) { ADD_FAILURE() << "it wrote"; };
  node.world.run_for(3 * tuning::kLogScrubInterval);
  node.computer.disk.spoil(0, node.computer.disk.size(), Damage::zeros);
  node.world.run_for(3 * tuning::kLogScrubInterval);
}

}  // namespace
}  // namespace tierswap
