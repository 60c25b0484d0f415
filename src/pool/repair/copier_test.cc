// The pace of repair on nodes that act as if they had Kestrel's disks.
#include <gtest/gtest.h>

#include "pool/manager/test_pool.h"
#include "pool/repair/copier.h"

namespace tierswap {
namespace {

constexpr uint64_t kFullDiskBytes = 6144 * kGiB;
constexpr uint64_t kSegmentBytes = 2 * kMiB;

struct CopyingAtFullSize : testing::Test {
  void start(uint32_t n) {
    TestPool::Node& node = pool.nodes[n];
    pool.kill(n);
    node.computer.boot();
    PoolNodeOptions options{"test", node.id, node_name(node.id), node_name(node.id)};
    options.min_copy_bytes_per_second = copy_bytes_per_second(kFullDiskBytes);
    node.running = std::make_unique<PoolNode>(node.computer.machine(), options);
    ASSERT_TRUE(pool.world.run(node.running->start()));
  }
  void lose_second_copies(uint64_t segments, uint64_t link_bytes_per_second = 0) {
    start(0);
    pool.world.run_for(2s);
    for (uint64_t count = 0; count < segments; ++count)
      ASSERT_TRUE(owner.put(0, 1, count, kSegmentBytes));
    pool.nodes[0].computer.port.sending.bytes_per_second = link_bytes_per_second;
    pool.replace_disk(1);
    pool.start(1);
  }
  Time await_copies(uint64_t segments) {
    const Time deadline = pool.world.now() + 60s;
    while (pool.status(0).repaired_bytes() < segments * kSegmentBytes &&
           pool.world.now() < deadline)
      pool.world.run_for(1ms);
    return pool.world.now();
  }

  TestPool pool{2, 128 * kMiB};
  TestOwner owner{pool};
};

TEST_F(CopyingAtFullSize, KeepsItsRateAlthoughEachCopyTakesLongerThanItsShareOfTime) {
  lose_second_copies(44);
  pool.nodes[1].computer.disk.write_latency = 4ms;
  const Time began = await_copies(4);
  const double rate = 40 * kSegmentBytes / seconds(await_copies(44) - began);
  EXPECT_NEAR(rate / static_cast<double>(copy_bytes_per_second(kFullDiskBytes)), 1.1, 0.25);
}

TEST_F(CopyingAtFullSize, KeepsFewCopiesWaitingAtADiskThatIsSlowerThanItsRate) {
  lose_second_copies(32);
  pool.nodes[1].computer.disk.writing.bytes_per_second = 64 * kMiB;
  uint64_t read = 0;
  pool.nodes[0].computer.disk.on_read = [&](uint64_t, uint64_t length) { read += length; };
  for (uint32_t copied = 1; copied <= 32; ++copied) {
    await_copies(copied);
    EXPECT_LE(read, pool.status(0).repaired_bytes() + 6 * kSegmentBytes);
  }
  EXPECT_EQ(pool.status(0).repaired_bytes(), 32 * kSegmentBytes);
}

TEST_F(CopyingAtFullSize, SendsOneSegmentAfterAnotherOverASlowLink) {
  lose_second_copies(8, kMiB);
  uint32_t segments_read = 0;
  pool.nodes[0].computer.disk.on_read = [&, bytes = uint64_t{0}](uint64_t,
                                                                 uint64_t length) mutable {
    segments_read = (bytes += length) / kSegmentBytes;
  };
  for (uint32_t copied = 1; copied <= 8; ++copied) {
    await_copies(copied);
    EXPECT_LE(segments_read, copied + 2);
  }
  EXPECT_EQ(pool.status(0).repaired_bytes(), 8 * kSegmentBytes);
}

}  // namespace
}  // namespace tierswap
