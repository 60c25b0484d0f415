// What a journal makes of a damaged disk. Most tests try every place that the damage could be.
#include <gtest/gtest.h>

#include "journal/superblock.h"
#include "journal/test_node.h"

namespace tierswap {
namespace {

using sim::Damage;

constexpr std::array kDamages = {Damage::garbage, Damage::zeros, Damage::unreadable};

// A small disk after a power loss. Its log has been trimmed, spans several extents, and has small
// commits and large ones.
class DamagedJournal : public testing::TestWithParam<uint64_t> {
 protected:
  void SetUp() override {
    node.restart();
    for (uint64_t round = 0; round < 60 || node.journal->log_bytes() < 32 * kKiB; ++round) {
      const uint64_t changes = round % 7 == 0 ? 150 : 2;
      for (uint64_t i = 0; i < changes; ++i) node.set(node.world.random().below(400), round);
      node.commit();
    }
  }

  void cut_power() {
    node.computer.lose_power();
    image = disk.durable();
    values = node.state.values;
    counter = node.journal->counter();
  }
  void seal_and_cut_power() {
    node.world.run_for(200ms);
    cut_power();
  }

  testing::AssertionResult opens_whole() {
    const Result<> opened = node.open();
    if (!opened) return testing::AssertionFailure() << opened.error().message;
    if (node.state.values == values && node.journal->counter() == counter) {
      return testing::AssertionSuccess();
    }
    return testing::AssertionFailure() << "it opened at commit " << node.journal->counter().commits;
  }

  // Whether it refused. Otherwise it must have lost nothing.
  bool refuses_untouched() {
    bool wrote = false;
    disk.on_write = [&](const NvmWrite&) { wrote = true; };
    const Result<> opened = node.open();
    disk.on_write = nullptr;
    if (opened) {
      EXPECT_TRUE(node.state.values == values && node.journal->counter() == counter);
      return false;
    }
    EXPECT_FALSE(wrote);
    // Only proved damage is a reason to give the disk up.
    EXPECT_TRUE(opened.error().message.contains("start again"));
    EXPECT_EQ(opened.error().message.contains("empty the data folder"),
              opened.error().code != Code::io);
    return true;
  }

  // Returns where the two copies of its first frame went.
  std::array<uint64_t, 2> commit_one_change() {
    std::vector<uint64_t> offsets;
    disk.on_write = [&](const NvmWrite& write) { offsets.push_back(write.offset); };
    node.set(0, ~node.state.values[0]);
    node.commit();
    disk.on_write = nullptr;
    return {offsets.at(0), offsets.at(1)};
  }

  // Counter 1000 says that the block was written.
  uint64_t commit_a_block_of_data() {
    const uint64_t offset = node.journal->offset_of(*node.journal->allocate());
    node.journal->write(offset, Bytes(kBlockSize, 'd'));
    node.set(1000, 1);
    node.commit();
    return offset;
  }

  uint64_t commit_without_its_seal() {
    const sim::Image before = disk.durable();
    const uint64_t offset = commit_a_block_of_data();
    sim::Image after = disk.durable();
    for (const uint64_t copy : {uint64_t{0}, kBlockSize, disk.size() - kBlockSize})
      after.write(copy, before.read(copy, kSectorSize));
    disk.restore(std::move(after));
    return offset;
  }

  void spoil_superblocks(Damage damage) {
    disk.spoil(0, 2 * kBlockSize, damage);
    disk.spoil(disk.size() - kBlockSize, kBlockSize, damage);
  }

  JournalNode node{1, GetParam() * 16 + 96 * kKiB + GetParam() * 4, GetParam()};
  sim::Disk& disk = node.computer.disk;
  sim::Image image;
  std::map<uint64_t, uint64_t> values;
  CommitCounter counter;
};

INSTANTIATE_TEST_SUITE_P(ExtentBytes, DamagedJournal, testing::Values(4 * kKiB, 16 * kKiB));

TEST_P(DamagedJournal, SurvivesAnyBadBlockAndAnyBadRunAcrossTwo) {
  cut_power();
  for (uint64_t offset = 0; offset + kBlockSize <= disk.size(); offset += kSectorSize) {
    for (const Damage damage : kDamages) {
      disk.restore(image);
      disk.spoil(offset, kBlockSize, damage);
      ASSERT_TRUE(opens_whole()) << "at " << offset << ", kind " << int{std::to_underlying(damage)};
    }
  }
}

TEST_P(DamagedJournal, RepairsEachBadBlockSoThatDamageDoesNotAddUp) {
  cut_power();
  for (const Damage damage : kDamages) {
    for (uint64_t offset = 0; offset < disk.size(); offset += kBlockSize) {
      disk.spoil(offset, kBlockSize, damage);
      ASSERT_TRUE(opens_whole()) << offset;
      node.computer.lose_power();
    }
  }
}

// The other copy is spoilt afterwards, so the earlier frames of the block must have been kept.
TEST_P(DamagedJournal, AppendsToAnUnreadableBlockAndMendsIt) {
  for (size_t i = 0; i < 40; ++i) {
    if (i % 3 > 0) commit_one_change();  // Otherwise the earlier frames come from a replay.
    std::vector<uint64_t> copies;
    disk.on_write = [&](const NvmWrite& write) {
      if (copies.size() == i % 2)
        disk.spoil(block_of(write.offset), kBlockSize, Damage::unreadable);
      copies.push_back(write.offset);
    };
    disk.spoil(0, kBlockSize, Damage::unreadable);
    node.set(0, i);
    node.commit();
    disk.on_write = nullptr;
    seal_and_cut_power();
    disk.spoil(block_of(copies.at(1 - i % 2)), kBlockSize, Damage::zeros);
    ASSERT_TRUE(opens_whole()) << i;
    node.restart();
    node.world.run_for(50ms);  // Finishes any checkpoint, which TestCounters cannot resume.
  }
}

TEST_P(DamagedJournal, SurvivesABadSectorInEveryFrame) {
  std::vector<uint64_t> sectors;
  for (size_t i = 0; i < 10; ++i) sectors.push_back(commit_one_change()[i % 2]);
  cut_power();
  for (const uint64_t sector : sectors) disk.make_unreadable(sector);
  EXPECT_TRUE(opens_whole());
}

TEST_P(DamagedJournal, AnyTwoBadBlocksLoseNothingOrAreRefused) {
  seal_and_cut_power();
  int refusals = 0;
  for (uint64_t first = 0; first < disk.size(); first += kBlockSize) {
    for (uint64_t second = 0; second < first; second += kBlockSize) {
      for (const Damage damage : kDamages) {
        disk.restore(image);
        disk.spoil(first, kBlockSize, damage);
        disk.spoil(second, kBlockSize, damage);
        refusals += refuses_untouched() ? 1 : 0;
        ASSERT_FALSE(HasFailure()) << first << " and " << second;
      }
    }
  }
  EXPECT_GT(refusals, 0);
}

TEST_P(DamagedJournal, ALaterCommitShowsThatALostOneWasNotTheLast) {
  for (int i = 0; i < 40; ++i) {  // Often enough to meet the end of an extent.
    const auto copies = commit_one_change();
    commit_one_change();
    const sim::Image whole = disk.durable();
    JournalNode twin(1, disk.size(), GetParam());
    twin.computer.disk.restore(whole);
    for (const uint64_t copy : copies) twin.computer.disk.spoil(copy, kSectorSize, Damage::zeros);
    ASSERT_TRUE(failed_with(twin.open(), Code::corrupt)) << i;
  }
}

// The outage begins at each read of the start in turn, and ends during the start or after it.
TEST_P(DamagedJournal, ABadBlockAndAPassingOutageLoseNothingAndAreNotCalledDamage) {
  const auto sealed = commit_one_change();
  node.world.run_for(200ms);
  const auto unsealed = commit_one_change();
  cut_power();
  std::set<uint64_t> starts;  // The damage takes a frame's whole block, or spares earlier frames.
  for (const uint64_t copy : {sealed[0], sealed[1], unsealed[0], unsealed[1]}) {
    starts.insert({copy, copy - copy % kBlockSize});
  }
  for (const uint64_t start : starts) {
    for (const int failing_reads : {1, 7, 20, 50, 100, INT_MAX}) {
      for (int good_reads = 0, reads = 1; good_reads < reads; ++good_reads) {
        node.computer.lose_power();
        disk.restore(image);
        disk.spoil(start, kBlockSize - start % kBlockSize, Damage::garbage);
        reads = 0;
        disk.on_read = [&](uint64_t, uint64_t) {
          disk.reads_fail = reads >= good_reads && reads - good_reads < failing_reads;
          ++reads;
        };
        const Result<> opened = node.open();
        ASSERT_TRUE(opened || failed_with(opened, Code::io)) << opened.error().message;
        ASSERT_TRUE(!opened || node.journal->counter() == counter) << "a commit was dropped";
        disk.on_read = nullptr;
        disk.reads_fail = false;
        node.computer.lose_power();
        ASSERT_TRUE(opens_whole()) << failing_reads << " reads failed after " << good_reads;
      }
    }
  }
}

TEST_P(DamagedJournal, ABadCopyBesideAnUnreadableOneIsNotCalledDamage) {
  for (const bool is_sealed : {false, true}) {
    const auto copies = commit_one_change();
    if (is_sealed) node.world.run_for(200ms);
    values = node.state.values;
    counter = node.journal->counter();
    node.computer.kill();
    disk.spoil(copies[0], kSectorSize, Damage::garbage);
    disk.misread(copies[1], sim::Disk::Misread::fails);
    EXPECT_TRUE(failed_with(node.open(), Code::io));
    EXPECT_TRUE(refuses_untouched());
    disk.read_right_again(copies[1]);
    ASSERT_TRUE(opens_whole());
    node.restart();
    node.commit();
  }
}

// The process is killed, so the rollback marker knows of the last commit.
TEST_P(DamagedJournal, LosingTheNewestFramesIsNotTakenForARollback) {
  for (int i = 0; i < 40; ++i) {
    for (int earlier = 0; earlier < i % 3; ++earlier) commit_one_change();
    const auto copies = commit_one_change();
    node.computer.kill();
    image = disk.durable();
    values = node.state.values;
    counter = node.journal->counter();
    for (const Damage damage : kDamages) {
      for (const uint64_t length : {kSectorSize, kBlockSize}) {
        for (const uint64_t copy : copies) disk.spoil(copy - copy % length, length, damage);
        ASSERT_TRUE(refuses_untouched()) << i;
        disk.restore(image);
      }
    }
    ASSERT_TRUE(opens_whole());
    node.restart();
    node.commit();
  }
}

TEST_P(DamagedJournal, AnImageFromOneCommitAgoIsProvedOld) {
  for (int i = 0; i < 40; ++i) {
    const sim::Image old = disk.durable();
    counter = node.journal->counter();
    values = node.state.values;
    const auto copies = commit_one_change();
    node.computer.kill();
    disk.restore(old);
    disk.spoil(copies.at(i % 2), kSectorSize, Damage::garbage);  // One end marker is enough.
    ASSERT_TRUE(opens_whole()) << i;
    node.restart();
    node.world.run_for(50ms);  // Finishes any checkpoint, which TestCounters cannot resume.
    node.commit();
  }
}

// A copy that is taken while the node writes may have no end marker.
TEST_P(DamagedJournal, AnImageWithoutAnEndMarkerIsProvedOldByItsSuperblock) {
  const sim::Image old = disk.durable();
  const auto copies = commit_one_change();
  const auto roll_back = [&] {
    node.computer.kill();
    disk.restore(old);
    for (const uint64_t copy : copies) disk.spoil(copy, kSectorSize, Damage::garbage);
  };
  for (int i = 0; i < 256; ++i) commit_one_change();
  roll_back();
  EXPECT_TRUE(node.open());

  node.journal->set_incarnation(2);
  node.commit();
  roll_back();
  EXPECT_TRUE(node.open());
}

TEST_P(DamagedJournal, AUsedDiskWithoutSuperblocksIsNotBlank) {
  cut_power();
  for (const Damage damage : kDamages) {
    disk.restore(image);
    spoil_superblocks(damage);
    EXPECT_TRUE(refuses_untouched());
    disk.spoil(0, 64 * kKiB, damage);
    EXPECT_TRUE(refuses_untouched());
  }
}

TEST_P(DamagedJournal, AUsedDiskIsNotBlankHoweverLittleIsLeftOfIt) {
  const uint64_t data = commit_a_block_of_data();
  cut_power();
  disk.spoil(0, data, Damage::zeros);
  disk.spoil(data + kBlockSize, disk.size() - data - kBlockSize, Damage::zeros);
  EXPECT_TRUE(refuses_untouched());
  disk.spoil(data, kBlockSize, Damage::zeros);
  EXPECT_TRUE(refuses_untouched());
}

TEST_P(DamagedJournal, ABlankDiskWithABadBlockIsBlank) {
  cut_power();
  for (uint64_t offset = 0; offset < disk.size(); offset += kBlockSize) {
    for (const Damage damage : kDamages) {
      disk.restore({});
      disk.spoil(offset, kBlockSize, damage);
      ASSERT_TRUE(node.open()) << offset;
      ASSERT_EQ(node.journal->counter(), CommitCounter{});
    }
  }
}

TEST_P(DamagedJournal, ABlankDiskInAPassingOutageIsNotCalledDamaged) {
  for (const int failing_reads : {7, 20, 50, 300}) {
    for (int good_reads = 0, reads = 1; good_reads < reads; ++good_reads) {
      node.computer.lose_power();
      disk.restore({});
      reads = 0;
      disk.on_read = [&](uint64_t, uint64_t) {
        disk.reads_fail = reads >= good_reads && reads - good_reads < failing_reads;
        ++reads;
      };
      const Result<> opened = node.open();
      disk.on_read = nullptr;
      ASSERT_TRUE(opened || failed_with(opened, Code::io)) << opened.error().message;
    }
  }
}

TEST_P(DamagedJournal, BadDataInASealedCommitDoesNotUndoIt) {
  const uint64_t data = commit_a_block_of_data();
  seal_and_cut_power();
  for (const Damage damage : kDamages) {
    disk.restore(image);
    disk.spoil(data, kBlockSize, damage);
    EXPECT_TRUE(opens_whole());
  }
}

TEST_P(DamagedJournal, BadDataInACommitThatWasJustAcknowledgedDoesNotUndoIt) {
  const uint64_t data = commit_a_block_of_data();
  cut_power();
  for (const Damage damage : kDamages) {
    node.computer.lose_power();
    disk.restore(image);
    disk.spoil(data, kSectorSize, damage);
    EXPECT_TRUE(opens_whole());
  }
}

TEST_P(DamagedJournal, LosingBothCopiesOfACommitThatWasJustAcknowledgedIsRefused) {
  for (const bool is_recorded_elsewhere : {false, true}) {
    if (!is_recorded_elsewhere) node.journal->seal_at_once();
    const auto copies = commit_one_change();
    cut_power();
    if (is_recorded_elsewhere) node.recorded = counter;
    for (const Damage damage : kDamages) {
      for (const uint64_t copy : copies) disk.spoil(copy, kBlockSize - copy % kBlockSize, damage);
      EXPECT_TRUE(refuses_untouched());
      node.computer.lose_power();
      disk.restore(image);
    }
    node.restart();
    node.world.run_for(50ms);  // Finishes any checkpoint, which TestCounters cannot resume.
  }
}

// Nobody was told of the commit before the crash, but whoever reads the state after the start is.
TEST_P(DamagedJournal, ACommitThatAStartHasKeptIsNotUndoneLater) {
  const uint64_t data = commit_without_its_seal();
  cut_power();
  ASSERT_TRUE(opens_whole());
  node.computer.lose_power();
  disk.spoil(data, kSectorSize, Damage::garbage);
  EXPECT_TRUE(opens_whole());
}

TEST_P(DamagedJournal, ABlankedDiskIsNotStillThereAfterAnyCommitOrCheckpoint) {
  for (const Damage damage : {Damage::zeros, Damage::garbage}) {
    JournalNode other;
    other.restart();
    other.computer.disk.spoil(0, other.computer.disk.size(), damage);
    for (uint64_t round = 0; round < 300; ++round) {
      other.set(0, round);
      other.commit();
      ASSERT_FALSE(other.world.run(other.journal->check_disk())) << round;
    }
  }
}

TEST_P(DamagedJournal, ADiskWithOneBadBlockIsStillThereBeforeAndAfterACommit) {
  for (const Damage damage : kDamages) {
    for (const uint64_t copy : {uint64_t{0}, kBlockSize, disk.size() - kBlockSize}) {
      node.restart();
      disk.spoil(copy, kBlockSize, damage);
      EXPECT_TRUE(node.world.run(node.journal->check_disk()));
      commit_one_change();
      EXPECT_TRUE(node.world.run(node.journal->check_disk()));
    }
  }
}

// As in a copy of the disk that was taken during the commit.
TEST_P(DamagedJournal, AKnownCommitWithNeitherFramesNorSealIsNotTakenForARollback) {
  const sim::Image before = disk.durable();
  const auto copies = commit_one_change();
  node.computer.kill();
  disk.restore(before);
  for (const uint64_t copy : copies) disk.spoil(copy, kSectorSize, Damage::garbage);
  EXPECT_TRUE(failed_with(node.open(), Code::corrupt));
}

TEST_P(DamagedJournal, UnreadableDataInTheLastCommitDoesNotUndoIt) {
  const uint64_t data = commit_a_block_of_data();
  cut_power();
  disk.spoil(data, kBlockSize, Damage::unreadable);
  EXPECT_TRUE(opens_whole());
}

TEST(RunningJournal, AnotherNodesDiskIsNotStillThereBeforeOrAfterACommit) {
  JournalNode node(1);
  JournalNode other(2);
  node.restart();
  ASSERT_TRUE(other.open("another"));
  node.computer.disk.restore(other.computer.disk.durable());
  EXPECT_FALSE(node.world.run(node.journal->check_disk()));
  node.commit();
  EXPECT_FALSE(node.world.run(node.journal->check_disk()));
}

// Puts a copy of the disk back under the running journal, after one more commit.
void go_back(JournalNode& node, bool restarts_in_between) {
  node.restart();
  node.commit();
  const sim::Image earlier = node.computer.disk.durable();
  if (restarts_in_between) node.restart();
  node.set(0, 1);
  node.commit();
  ASSERT_TRUE(node.world.run(node.journal->check_disk()));
  node.computer.disk.restore(earlier);
}

TEST(RunningJournal, AnEarlierCopyOfItsDiskIsNotStillThere) {
  JournalNode node;
  go_back(node, /*restarts_in_between=*/false);
  EXPECT_FALSE(node.world.run(node.journal->check_disk()));
}

TEST(RunningJournal, NorIsOneFromAnEarlierRunAfterACommit) {
  JournalNode node;
  go_back(node, /*restarts_in_between=*/true);
  node.commit();
  EXPECT_FALSE(node.world.run(node.journal->check_disk()));
}

TEST(RunningJournal, ItsOwnDiskIsStillThereAtEachMomentOfACommit) {
  JournalNode node;
  node.restart();
  for (uint64_t round = 0; round < 500; ++round) {
    node.set(round % 50, round);
    std::ignore = node.journal->durable();
    node.world.run_for(round * 1us);
    ASSERT_TRUE(node.world.run(node.journal->check_disk())) << round;
  }
}

TEST(NewJournal, OpensAfterAPowerLossAtAnyPointOfItsFirstStart) {
  for (uint64_t seed = 0; seed < 300; ++seed) {
    JournalNode node(seed);
    Journal& journal = node.journal.emplace(node.computer.machine(), node.state,
                                            Journal::Options{"mine", node.extent_bytes});
    ASSERT_TRUE(node.world.run(journal.open()));
    Scope starting;
    starting.spawn([](Journal& it) -> Task<> { co_await it.start(); }(journal));
    node.world.run_for(seed * 1us);
    node.computer.lose_power();
    ASSERT_TRUE(node.open()) << seed;
  }
}

TEST(NewJournal, OpensIfItsFirstWriteLeftOnlyTheStartMarks) {
  JournalNode node;
  sim::Image image = node.computer.disk.durable();
  for (const uint64_t copy : {uint64_t{0}, kBlockSize, node.computer.disk.size() - kBlockSize})
    image.write(copy + kSectorSize,
                start_mark({}).substr(0, kSectorSize));  // Where 0.2.0 put them.
  node.computer.disk.restore(std::move(image));
  EXPECT_TRUE(node.open());
}

}  // namespace
}  // namespace tierswap
