// A drive that stores every byte right, but now and then returns others.
#include <gtest/gtest.h>

#include "journal/test_node.h"
#include "journal/tuning.h"

namespace tierswap {
namespace {

using Medium = sim::Disk::Medium;

// Each commit adds a short record behind the last, and counter 0 says how many there are.
struct RecordingNode : JournalNode {
  static constexpr uint64_t kRecordBytes = kSectorSize;

  explicit RecordingNode(Medium medium) : JournalNode(1, kMiB) {
    is_witnessed = true;
    disk.medium = medium;
    restart();
    commit();
    offset = journal->offset_of(journal->allocate().value());
    for (int i = 0; i < 11; ++i) add_record();
  }

  void add_record() {
    const Bytes record(kRecordBytes, static_cast<char>('a' + records.size() / kRecordBytes));
    journal->surround({offset, std::make_shared<const Bytes>(records)});
    journal->write(offset + records.size(), record);
    records += record;
    set(0, records.size() / kRecordBytes);
    commit();
  }

  testing::AssertionResult opens_whole() {
    if (const Result<> opened = open(); !opened)
      return testing::AssertionFailure() << opened.error().message;
    if (state.values[0] != records.size() / kRecordBytes)
      return testing::AssertionFailure() << "it has only " << state.values[0] << " records";
    if (disk.durable().read(offset, records.size()) != records)
      return testing::AssertionFailure() << "a record has changed";
    return testing::AssertionSuccess();
  }

  sim::Disk& disk = computer.disk;
  uint64_t offset = 0;
  Bytes records;
};

class MisreadJournal : public testing::TestWithParam<Medium> {};

INSTANTIATE_TEST_SUITE_P(Media, MisreadJournal,
                         testing::Values(Medium::buffered_file, Medium::small_sectors,
                                         Medium::large_sectors));

TEST_P(MisreadJournal, NoCommitAndNoSealRestsOnARead) {
  RecordingNode node(GetParam());
  node.disk.misreads_now = [] { return true; };
  for (int i = 0; i < 10; ++i) {
    node.add_record();
    if (i % 3 == 0) node.world.run_for(2 * tuning::kIdleSealDelay);
  }
  node.disk.misreads_now = nullptr;
  EXPECT_TRUE(node.world.run(node.journal->check_disk()));
  node.computer.lose_power();
  EXPECT_TRUE(node.opens_whole());
}

// Nothing but its own bytes vouches for the last commit, which is not sealed.
TEST_P(MisreadJournal, EachReadOfAStartMayBeWrong) {
  for (int wrong = 0, reads = 1; wrong < reads; ++wrong) {
    RecordingNode node(GetParam());
    node.computer.lose_power();
    reads = 0;
    node.disk.misreads_now = [&] { return reads++ == wrong; };
    ASSERT_TRUE(node.opens_whole()) << "read " << wrong;
    node.disk.misreads_now = nullptr;
    node.computer.lose_power();
    ASSERT_TRUE(node.opens_whole()) << "after read " << wrong;
  }
}

// The process is only killed, so the cache outlasts the start that has met the misreads.
TEST_P(MisreadJournal, MisreadsInARowCostThatStartAtMost) {
  for (const int count : {2, 3, 5, 1000}) {
    for (int first = 0, reads = 1; first < reads; ++first) {
      RecordingNode node(GetParam());
      node.computer.kill();
      reads = 0;
      node.disk.misreads_now = [&] { return ++reads > first && reads <= first + count; };
      const Result<> opened = node.open();
      EXPECT_TRUE(opened || count > 2) << "from read " << first;
      node.disk.misreads_now = nullptr;
      node.computer.kill();
      ASSERT_TRUE(node.opens_whole()) << count << " from read " << first;
    }
  }
}

TEST_P(MisreadJournal, EachReadOfTheFirstStartMayBeWrong) {
  for (int wrong = 0, reads = 1; wrong < reads; ++wrong) {
    JournalNode node;
    node.computer.disk.medium = GetParam();
    reads = 0;
    node.computer.disk.misreads_now = [&] { return reads++ == wrong; };
    ASSERT_TRUE(node.open()) << "read " << wrong;
  }
}

// Its process has died during a commit, or after that commit's sync has failed. A start writes none
// of the commit again, so it must keep only what a sync makes durable.
struct InterruptedNode : JournalNode {
  explicit InterruptedNode(uint64_t seed) : JournalNode(seed) {
    restart();
    commit();
    offset = journal->offset_of(journal->allocate().value());
    computer.disk.syncs_fail = seed % 2 == 0;
    journal->write(offset, data);
    set(1, 1);
    std::ignore = journal->durable();
    world.run_for(computer.disk.syncs_fail ? 1ms : 30us);
    computer.kill();
    computer.disk.syncs_fail = false;
  }

  bool has_commit() const { return state.values.contains(1); }
  bool has_data() const { return computer.disk.durable().read(offset, data.size()) == data; }

  const Bytes data = Bytes(3 * kSectorSize, 'd');
  uint64_t offset = 0;
};

TEST(UnsyncedCommit, WhatAStartHasKeptOutlastsAPowerLoss) {
  int kept = 0;
  for (uint64_t seed = 1; seed <= 100; ++seed) {
    InterruptedNode node(seed);
    ASSERT_TRUE(node.open());
    if (!node.has_commit()) continue;
    ++kept;
    node.computer.lose_power();
    ASSERT_TRUE(node.open() && node.has_commit() && node.has_data()) << seed;
  }
  EXPECT_GT(kept, 10);
}

TEST(UnsyncedCommit, IsNotSealedBeforeItIsDurable) {
  for (uint64_t seed = 1; seed <= 600; ++seed) {
    InterruptedNode node(seed);
    node.computer.boot();
    Journal& journal = node.journal.emplace(node.computer.machine(), node.state,
                                            Journal::Options{"mine", node.extent_bytes});
    ASSERT_TRUE(node.world.run(journal.open()));
    Scope starting;
    starting.spawn([](Journal& it) -> Task<> { co_await it.start(); }(journal));
    node.world.run_for(seed / 2 * 1us);
    node.computer.lose_power();
    ASSERT_TRUE(node.open() && (!node.has_commit() || node.has_data())) << seed;
  }
}

}  // namespace
}  // namespace tierswap
