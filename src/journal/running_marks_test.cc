#include "journal/test_node.h"
#include "journal/tuning.h"

namespace tierswap {
namespace {

struct WatchedNode : JournalNode {
  WatchedNode() {
    restart();
    change(1);
    EXPECT_TRUE(is_whole());
  }

  void change(int commits) {
    for (int i = 0; i < commits; ++i) {
      set(0, state.values[0] + 1);
      commit();
    }
  }
  std::vector<uint64_t> marks() {
    change(2);
    std::vector<uint64_t> offsets;
    for (uint64_t at = 0; at < computer.disk.size(); at += kBlockSize) {
      if (world.run(computer.disk.read(at, kBlockSize))->starts_with("tierswap has started here"))
        offsets.push_back(at);
    }
    EXPECT_FALSE(offsets.empty());
    return offsets;
  }
  bool is_whole() { return world.run(journal->check_disk()).has_value(); }
};

TEST(RunningMarks, ShowACopyFromThisRunAfterAnyNumberOfCommits) {
  for (const int undone : {1, 2, 3, 50}) {
    for (const int later : {0, 1, 2, 3, 300}) {
      WatchedNode node;
      node.change(undone % 3);
      const sim::Image earlier = node.computer.disk.durable();
      node.change(undone);
      node.computer.disk.restore(earlier);
      node.change(later);
      EXPECT_FALSE(node.is_whole()) << undone << " undone, " << later << " later";
    }
  }
}

TEST(RunningMarks, ShowItAtEachMomentOfTheNextCommit) {
  for (Duration moment{}; moment < 500us; moment += 3us) {
    WatchedNode node;
    const sim::Image earlier = node.computer.disk.durable();
    node.change(1);
    node.computer.disk.restore(earlier);
    node.set(1, 1);
    std::ignore = node.journal->durable();
    node.world.run_for(moment);
    ASSERT_FALSE(node.is_whole()) << moment.count();
  }
}

TEST(RunningMarks, DoNotVouchForADiskThatWasBlanked) {
  WatchedNode node;
  node.computer.disk.spoil(0, node.computer.disk.size(), sim::Damage::zeros);
  node.change(5);
  EXPECT_FALSE(node.is_whole());
}

TEST(RunningMarks, TakeNeitherAMisreadNorAPauseForALoss) {
  WatchedNode node;
  node.change(3);
  node.computer.disk.misreads_now = [is_first = true]() mutable {
    return std::exchange(is_first, false);
  };
  node.change(3);
  node.world.run_for(2 * tuning::kDiskWatchTime);
  node.change(3);
  EXPECT_TRUE(node.is_whole());
  node.change(3);
  EXPECT_TRUE(node.is_whole());
}

TEST(RunningMarks, TakeNoBadBlockForALoss) {
  for (const uint64_t mark : WatchedNode().marks()) {
    for (const Duration pause : {Duration{}, 2 * tuning::kDiskWatchTime}) {
      WatchedNode node;
      node.change(3);
      node.world.run_for(pause);
      node.computer.disk.spoil(mark, kBlockSize, sim::Damage::garbage);
      EXPECT_TRUE(node.is_whole());
      node.change(3);
      EXPECT_TRUE(node.is_whole()) << "the mark at " << mark;
    }
  }
}

TEST(RunningMarks, ShowACopyBesideAMarkThatCannotBeRead) {
  for (const uint64_t mark : WatchedNode().marks()) {
    WatchedNode node;
    node.change(3);
    node.computer.disk.make_unreadable(mark);
    node.change(3);
    const sim::Image earlier = node.computer.disk.durable();
    node.change(3);
    node.computer.disk.restore(earlier);
    node.computer.disk.make_unreadable(mark);
    node.change(3);
    EXPECT_FALSE(node.is_whole()) << "the mark at " << mark;
  }
}

TEST(RunningMarks, VouchForNothingWhileNoneCanBeRead) {
  WatchedNode node;
  node.change(3);
  for (const uint64_t mark : node.marks()) node.computer.disk.make_unreadable(mark);
  node.change(3);
  EXPECT_FALSE(node.is_whole());
  node.world.run_for(tuning::kDiskWatchTime);
  EXPECT_TRUE(node.is_whole());
  node.change(3);
  EXPECT_TRUE(node.is_whole());
}

}  // namespace
}  // namespace tierswap
