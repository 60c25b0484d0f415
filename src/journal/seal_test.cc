// When a commit is sealed, and what proves that it was synced until then.
#include <gtest/gtest.h>

#include "journal/test_node.h"
#include "journal/tuning.h"

namespace tierswap {
namespace {

using sim::Damage;

class Seal : public testing::Test, protected JournalNode {
 protected:
  Seal() {
    is_witnessed = true;
    restart();
    commit();
    data = journal->offset_of(*journal->allocate());
  }

  // Counter 1 says that the data was written. Returns the writes of each sync.
  std::vector<std::vector<NvmWrite>> commit_data(uint64_t length = kSectorSize) {
    journal->write(data, Bytes(length, 'd'));
    set(1, 1);
    std::vector<std::vector<NvmWrite>> syncs;
    Time last = Time::min();
    disk.on_write = [&](const NvmWrite& write) {
      if (std::exchange(last, world.now()) != world.now()) syncs.emplace_back();
      syncs.back().push_back(write);
    };
    commit();
    disk.on_write = nullptr;
    return syncs;
  }

  bool outlasts_bad_data() {
    disk.spoil(data, kSectorSize, Damage::garbage);
    EXPECT_TRUE(open());
    return state.values.contains(1);
  }

  sim::Disk& disk = computer.disk;
  uint64_t data = 0;
};

TEST_F(Seal, AWitnessedCommitTakesOneSync) { EXPECT_EQ(commit_data().size(), 1U); }

TEST_F(Seal, TheRollbackMarkerStandsInForIt) {
  commit_data();
  computer.kill();
  EXPECT_TRUE(outlasts_bad_data());
}

TEST_F(Seal, SoDoesAnotherNodesRecordUntilTheStartHasSealedTheCommit) {
  commit_data();
  recorded = journal->counter();
  computer.lose_power();
  EXPECT_TRUE(outlasts_bad_data());
  recorded = {};
  computer.lose_power();
  EXPECT_TRUE(outlasts_bad_data());
}

TEST_F(Seal, ARecordedCommitThatHasLostBothCopiesOfItsFramesIsRefused) {
  const std::vector<NvmWrite> writes = commit_data().front();
  recorded = journal->counter();
  computer.lose_power();
  for (const size_t copy : {1, 2}) disk.spoil(writes.at(copy).offset, kSectorSize, Damage::zeros);
  EXPECT_TRUE(failed_with(open(), Code::corrupt));
}

TEST_F(Seal, FollowsWhenTheJournalIsIdle) {
  commit_data();
  world.run_for(2 * tuning::kIdleSealDelay);
  disk.on_write = [](const NvmWrite&) { ADD_FAILURE() << "it is sealed again"; };
  world.run_for(1s);
  disk.on_write = nullptr;
  computer.lose_power();
  EXPECT_TRUE(outlasts_bad_data());
}

TEST_F(Seal, RidesWithTheNextCommit) {
  const std::vector<NvmWrite> first = commit_data().front();
  const std::vector<NvmWrite> second = commit_data().front();
  computer.lose_power();
  for (const size_t copy : {1, 2}) {
    for (const NvmWrite& frames : {first.at(copy), second.at(copy)})
      disk.spoil(frames.offset, frames.data.size(), Damage::zeros);
  }
  EXPECT_TRUE(failed_with(open(), Code::corrupt));
}

TEST_F(Seal, ComesAtOnceOnRequest) {
  journal->seal_at_once();
  commit_data();
  computer.lose_power();
  EXPECT_TRUE(outlasts_bad_data());
}

TEST_F(Seal, ComesAtOnceForANewIncarnation) {
  journal->set_incarnation(2);
  commit_data();
  computer.lose_power();
  EXPECT_TRUE(outlasts_bad_data());
}

TEST_F(Seal, ComesBeforeTheMarkerIsErased) {
  commit_data();
  world.run(journal->erase_marker());
  computer.kill();
  EXPECT_FALSE(computer.rollback_marker.counter);
  EXPECT_TRUE(outlasts_bad_data());
}

// Of the second commit, only the sector that the two share reaches the disk.
TEST_F(Seal, IsNotNeededToOutlastATornCommitInTheSameSector) {
  constexpr uint64_t kLength = 100;
  commit_data(kLength);
  sim::Image torn = disk.durable();
  const auto edges = std::make_shared<GapEdges>(std::make_shared<Block>());
  std::fill_n(edges->first->begin(), kLength, 'd');
  journal->write({data + kLength, Bytes(kLength, 'e'), data + kBlockSize, edges});
  commit();
  torn.write(data, disk.durable().read(data, kSectorSize));
  computer.lose_power();
  disk.restore(torn);
  ASSERT_TRUE(open());
  EXPECT_TRUE(state.values.contains(1));
}

}  // namespace
}  // namespace tierswap
