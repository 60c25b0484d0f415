// A pool node's daemon lives on, and answers pings, while its disk does not work.
#include <gmock/gmock.h>

#include "pool/manager/test_pool.h"

namespace tierswap {
namespace {

using testing::SizeIs;

constexpr uint64_t kSegments = 24;

struct FailedDisk : testing::Test {
  FailedDisk() {
    for (uint64_t count = 0; count < kSegments; ++count) {
      EXPECT_TRUE(owner.put(count % 4, (count + 1) % 4, count));
    }
  }

  void expect_it_to_be_replaced() {
    pool.world.run_for(30s);
    EXPECT_FALSE(pool.status(0).caught_up());
    EXPECT_THAT(pool.status(0).waiting_for(), testing::HasSubstr("its disk"));
    EXPECT_FALSE(owner.put(0, 1, kSegments));
    EXPECT_FALSE(owner.put(1, 0, kSegments + 1));
    pool.kill(0);
    expect_two_copies();
  }
  void expect_two_copies() {
    for (uint64_t count = 0; count < kSegments; ++count) {
      EXPECT_THAT(owner.holders(count), SizeIs(2)) << count;
    }
  }
  void expect_it_to_count_for(int seconds) {
    for (int second = 0; second < seconds; ++second) {
      pool.world.run_for(1s);
      ASSERT_TRUE(pool.status(0).caught_up());
      ASSERT_EQ(pool.single_copy_bytes(), 0);
    }
  }

  TestPool pool{4};
  TestOwner owner{pool};
  sim::Disk& disk = pool.nodes[0].computer.disk;
};

TEST_F(FailedDisk, OneWhoseReadsHangIsReplaced) {
  disk.read_latency = 1000s;
  expect_it_to_be_replaced();
}

TEST_F(FailedDisk, OneThatFailsEveryReadIsReplaced) {
  disk.reads_fail = true;
  expect_it_to_be_replaced();
}

TEST_F(FailedDisk, OneWhoseSyncsHangIsReplacedAndStillServesReads) {
  disk.write_latency = 1000s;
  owner.grant(0, kMiB, 0);
  EXPECT_EQ(owner.read(0, 0), TestOwner::contents(0));
  expect_it_to_be_replaced();
}

TEST_F(FailedDisk, AnIdleOneThatReturnsWrongBytesIsReplaced) {
  disk.misreads_now = [] { return true; };
  expect_it_to_be_replaced();
}

TEST_F(FailedDisk, OneThatReadsRightAgainCountsAgain) {
  disk.misreads_now = [] { return true; };
  pool.world.run_for(6s);
  EXPECT_FALSE(pool.status(0).caught_up());
  disk.misreads_now = nullptr;
  pool.world.run_for(10s);
  expect_it_to_count_for(5);
}

// Its journal and its superblocks are sound.
TEST_F(FailedDisk, OneThatLosesEachNewCopyIsReplaced) {
  constexpr uint64_t kEnd = kSegments + 20;
  Bytes new_contents;
  for (uint64_t count = kSegments; count < kEnd; ++count)
    new_contents += TestOwner::contents(count);
  std::vector<ByteRange> written;
  disk.on_write = [&](const NvmWrite& write) {
    if (new_contents.contains(write.data.view().substr(0, kSectorSize)))
      written.push_back({write.offset, write.data.size()});
  };
  bool is_lost = false;
  disk.on_read = [&](uint64_t offset, uint64_t length) {
    is_lost = std::ranges::any_of(written, [&](ByteRange it) {
      return offset < it.offset + it.length && it.offset < offset + length;
    });
  };
  disk.misreads_now = [&] { return is_lost; };
  uint64_t count = kSegments;
  for (; count < kEnd && owner.put(0, 1, count); ++count) pool.world.run_for(1s);
  EXPECT_THAT(pool.status(0).waiting_for(), testing::HasSubstr("does not return what was written"));
  pool.world.run_for(30s);
  EXPECT_FALSE(owner.put(1, 0, count + 1));
  pool.kill(0);
  for (uint64_t stored = 0; stored < count; ++stored) EXPECT_THAT(owner.holders(stored), SizeIs(2));
}

TEST_F(FailedDisk, OneThatLosesNewCopiesBrieflyHasThemAllMended) {
  pool.world.run_for(2s);
  uint64_t count = kSegments;
  for (const Time end = pool.world.loop.now() + 1600ms; pool.world.loop.now() < end; ++count) {
    ASSERT_TRUE(owner.put(0, 1, count, kBlockSize));
    disk.flip_bit(disk.durable().read(0, disk.size()).find(TestOwner::contents(count, kBlockSize)));
    pool.world.run_for(100ms);
  }
  expect_it_to_count_for(5);
  for (uint64_t lost = kSegments; lost < count; ++lost)
    EXPECT_TRUE(disk.durable().read(0, disk.size()).contains(TestOwner::contents(lost, kBlockSize)))
        << lost;
}

// It keeps its superblocks and takes mended blocks, so only the samples of new copies show the lie.
struct DiskThatLosesNewCopies : FailedDisk {
  void store_for(Duration time, bool is_lost) {
    for (const Time end = pool.world.loop.now() + time; pool.world.loop.now() < end; ++count) {
      ASSERT_TRUE(owner.put(0, 1, count, kBlockSize));
      if (is_lost) disk.flip_bit(place_of(count));
      pool.world.run_for(200ms);
    }
  }
  void expect_all_to_be_mended() {
    store_for(2s, /*is_lost=*/false);
    expect_it_to_count_for(5);
    for (uint64_t copy = kSegments; copy < count; ++copy)
      EXPECT_NE(place_of(copy), Bytes::npos) << copy;
  }
  size_t place_of(uint64_t copy) {
    return disk.durable().read(0, disk.size()).find(TestOwner::contents(copy, kBlockSize));
  }

  uint64_t count = kSegments;
};

TEST_F(DiskThatLosesNewCopies, UntilJustAfterItsSamplesWereMendedHasThemAllMended) {
  store_for(4200ms, /*is_lost=*/true);
  expect_all_to_be_mended();
}

TEST_F(DiskThatLosesNewCopies, BeforeAndAfterAPauseHasThemAllMended) {
  store_for(1s, /*is_lost=*/true);
  pool.world.run_for(3s);
  store_for(200ms, /*is_lost=*/true);
  expect_all_to_be_mended();
}

TEST_F(FailedDisk, OneWhoseStoredCopiesHaveAllRottedHasNotFailed) {
  const Bytes image = disk.durable().read(0, disk.size());
  for (uint64_t count = 0; count < kSegments; ++count) {
    const size_t at = image.find(TestOwner::contents(count).substr(0, kSectorSize));
    if (at != Bytes::npos) disk.flip_bit(at);
  }
  expect_it_to_count_for(20);
}

// Each read ends before the peers have taken the node for absent, and long after its caller has
// given up.
TEST_F(FailedDisk, OneWhoseReadsAllEndTooLateIsReplaced) {
  disk.read_latency = 10s;
  pool.world.run_for(50s);
  pool.kill(0);
  expect_two_copies();
}

TEST_F(FailedDisk, OneThatKeepsFailingAndRecoveringIsReplaced) {
  for (int round = 0; round < 6; ++round) {
    disk.reads_fail = false;
    pool.world.run_for(1500ms);
    disk.reads_fail = true;
    pool.world.run_for(9s);
  }
  expect_two_copies();
  disk.reads_fail = false;
  pool.world.run_for(20s);
  expect_it_to_count_for(5);
}

// Its copies are durable and can be read, so they count until it is asked to write.
TEST_F(FailedDisk, AnIdleOneWhoseSyncsHangStillGivesItsLastCopies) {
  disk.write_latency = 1000s;
  pool.world.run_for(30s);
  pool.kill(1);
  pool.world.run_for(40s);
  pool.kill(0);
  expect_two_copies();
}

TEST_F(FailedDisk, OneThatWorksAgainCountsAgain) {
  disk.reads_fail = true;
  pool.world.run_for(4s);
  EXPECT_GT(pool.single_copy_bytes(), 0);
  pool.world.run_for(20s);
  disk.reads_fail = false;
  pool.world.run_for(5s);
  expect_it_to_count_for(5);
  expect_two_copies();
  EXPECT_TRUE(owner.put(0, 1, kSegments));
}

TEST_F(FailedDisk, ASlowOneHasNotFailed) {
  disk.read_latency = disk.write_latency = 2200ms;
  for (uint64_t count = kSegments; count < kSegments + 3; ++count) {
    EXPECT_TRUE(owner.put(0, 1, count));
    expect_it_to_count_for(10);
  }
}

TEST(BadBlocks, ADiskWhoseOnlySegmentCannotBeReadHasNotFailed) {
  TestPool pool(2);
  TestOwner owner(pool);
  ASSERT_TRUE(owner.put(0, 1, 1, kBlockSize));
  sim::Disk& disk = pool.nodes[0].computer.disk;
  disk.spoil(disk.durable().read(0, disk.size()).find(TestOwner::contents(1, kBlockSize)),
             kBlockSize, sim::Damage::unreadable);
  pool.world.run_for(20s);
  EXPECT_TRUE(owner.put(0, 1, 2));
}

}  // namespace
}  // namespace tierswap
