#include "journal/gap_writes.h"

#include <gtest/gtest.h>

#include <random>

#include "journal/test_node.h"
#include "journal/tuning.h"

namespace tierswap {
namespace {

// A journal with an extent of live bytes, in which gaps of all sizes lie at any distance.
struct NodeWithGaps : JournalNode {
  static constexpr uint64_t kExtentBytes = 128 * kKiB;
  struct Gap {
    uint64_t begin = 0;
    uint64_t end = 0;
    std::shared_ptr<GapEdges> edges;
  };
  // What a commit leaves on the disk. Free bytes may be anything.
  struct Contents {
    Bytes bytes;
    std::vector<bool> is_live;
  };

  explicit NodeWithGaps(uint64_t seed) : JournalNode(seed, 4 * kMiB, kExtentBytes), random(seed) {
    is_witnessed = true;
    restart();
    start = journal->offset_of(journal->allocate().value());
    latest = {noise(kExtentBytes), std::vector(kExtentBytes, true)};
    journal->write(start, latest.bytes);
    commit();
    commit();
    for (uint64_t begin = below(2) * below(5000); begin + 3 * kBlockSize < kExtentBytes;) {
      const uint64_t end = begin + 1 + below(below(4) == 0 ? 3 * kBlockSize : 1000);
      add_gap(begin, below(8) == 0 ? round_up(end, kBlockSize) : end);
      begin = round_up(gaps.back().end + 1, kSectorSize) + below(2) * below(5000);
    }
  }

  uint64_t below(uint64_t limit) { return random() % limit; }
  Bytes noise(uint64_t length) {
    Bytes bytes(length, '\0');
    std::ranges::generate(bytes, [this] { return static_cast<char>(1 + below(255)); });
    return bytes;
  }

  std::shared_ptr<Block> block_around(uint64_t offset) {
    if (offset % kBlockSize == 0) return nullptr;
    std::shared_ptr<Block>& block = blocks[block_of(offset)];
    if (!block) {
      block = std::make_shared<Block>();
      latest.bytes.copy(block->data(), kBlockSize, block_of(offset));
    }
    return block;
  }
  void add_gap(uint64_t begin, uint64_t end) {
    gaps.push_back(
        {begin, end, std::make_shared<GapEdges>(block_around(begin), block_around(end))});
    for (uint64_t at = begin; at < end; ++at) latest.is_live[at] = false;
  }

  // Fills the next commit, which also counts itself in the state.
  void write_records(size_t count) {
    for (; count > 0 && !gaps.empty(); --count) {
      const auto gap = gaps.begin() + static_cast<ptrdiff_t>(below(gaps.size()));
      if (const uint64_t next = round_up(gap->begin, kBlockSize); next < gap->end && below(8) == 0)
        gap->begin = next;
      const Bytes record = noise(std::min(gap->end - gap->begin, 1 + below(below(2) ? 300 : 4500)));
      journal->write({start + gap->begin, record, start + gap->end, gap->edges});
      for (const char byte : record) {
        latest.bytes[gap->begin] = byte;
        latest.is_live[gap->begin++] = true;
      }
      if (gap->begin == gap->end) gaps.erase(gap);
    }
    set(0, commits.size() + 1);
    commits.push_back(latest);
  }

  testing::AssertionResult has(const Contents& contents) {
    const Bytes found = computer.disk.durable().read(start, kExtentBytes);
    for (uint64_t at = 0; at < kExtentBytes; ++at) {
      if (contents.is_live[at] && found[at] != contents.bytes[at])
        return testing::AssertionFailure() << "byte " << at << " of the extent is wrong";
    }
    return testing::AssertionSuccess();
  }

  std::mt19937_64 random;
  uint64_t start = 0;
  Contents latest;
  std::vector<Contents> commits;
  std::vector<Gap> gaps;
  std::map<uint64_t, std::shared_ptr<Block>> blocks;
};

constexpr size_t kManyWrites = 2 * tuning::kMaxGapWritesOnLoop;

TEST(GapWrites, KeepEveryLiveByteInWholeBlocks) {
  for (uint64_t seed = 1; seed <= 30; ++seed) {
    SCOPED_TRACE(seed);
    NodeWithGaps node(seed);
    while (!node.gaps.empty()) {
      node.write_records(1 + node.below(kManyWrites));
      node.commit();
      ASSERT_TRUE(node.has(node.latest));
    }
    EXPECT_EQ(node.computer.disk.partial_writes, 0);
  }
}

// One VM's reads of a hung drive can hold them all, and every VM's writes wait for the commit.
TEST(GapWrites, AreCommittedWhileTheWorkersAreStuck) {
  NodeWithGaps node(1);
  node.computer.process.are_workers_stuck = true;
  node.write_records(kManyWrites);
  const Future<> durable = node.journal->durable();
  node.world.run_for(1s);
  ASSERT_TRUE(durable.await_ready());
  EXPECT_TRUE(node.has(node.latest));
}

// The commit before the torn one is not sealed, so a start checks its data too.
TEST(GapWrites, HarmNoEarlierCommitWhenThePowerFails) {
  int kept = 0;
  int dropped = 0;
  for (uint64_t seed = 1; seed <= 200; ++seed) {
    SCOPED_TRACE(seed);
    NodeWithGaps node(seed);
    for (int commit = 0; commit < 2; ++commit) {
      node.write_records(1 + node.below(kManyWrites));
      node.commit();
    }
    node.write_records(1 + node.below(kManyWrites));
    std::ignore = node.journal->durable();
    node.world.run_for(node.journal->last_commit_time() * static_cast<int>(node.below(32)) / 16);
    node.computer.lose_power();
    ASSERT_TRUE(node.open());
    const uint64_t commits = node.state.values[0];
    ASSERT_GE(commits, 2);
    ASSERT_TRUE(node.has(node.commits.at(commits - 1)));
    ++(commits == 3 ? kept : dropped);
  }
  EXPECT_GT(kept, 0);
  EXPECT_GT(dropped, 0);
}

TEST(GapWrites, WriteNothingButZerosBeyondTheirData) {
  Batch batch;
  BlockBuffer buffer;
  std::ranges::fill(buffer.take(kBlockSize).span(), 'x');
  batch.gap_writes.push_back({kBlockSize, Bytes(100, 'd'), kMiB, std::make_shared<GapEdges>()});
  batch.lay_out_gap_writes(buffer);
  ASSERT_EQ(batch.writes.size(), 1);
  EXPECT_EQ(batch.writes[0].data.view(), Bytes(100, 'd') + Bytes(kBlockSize - 100, '\0'));
  EXPECT_EQ(batch.padding_bytes, kBlockSize - kSectorSize);
}

TEST(BlockBuffer, GivesItsMemoryAgainOnlyOnceNoWriteHoldsIt) {
  BlockBuffer buffer;
  const SharedBytes held = buffer.take(kBlockSize);
  const char* second = buffer.take(kBlockSize).span().data();
  EXPECT_NE(second, held.span().data());
  EXPECT_EQ(buffer.take(kBlockSize).span().data(), second);
}

}  // namespace
}  // namespace tierswap
