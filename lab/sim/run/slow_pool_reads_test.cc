// A burst of swap-ins meets pool disks that work, but slowly.
#include <gtest/gtest.h>

#include "sim/run/test_script.h"

namespace tierswap::sim {
namespace {

TEST(SlowPoolReads, ABurstIsAnsweredWithoutRepeatedReadsAndNoDiskCountsAsFailed) {
  Script script;
  script.world.run_for(15s);
  const std::vector<PageNo> pages = script.pages_where(&PageLocation::in_pool);
  uint64_t read_bytes = 0;
  for (PoolServer* server : script.cluster.pool()) {
    Disk& disk = server->computer().disk;
    disk.reading.bytes_per_second = 5 * kPageSize;
    disk.on_read = [&](uint64_t, uint64_t length) { read_bytes += length; };
  }
  Scope readers;
  for (const PageNo page : pages) {
    readers.spawn([](Script& run, PageNo wanted) -> Task<> {
      EXPECT_TRUE(co_await run.vm().space()->swap_in(wanted, Need::read));
    }(script, page));
  }
  int seconds = 0;
  for (; readers.size() > 0 && seconds < 300; ++seconds) {
    script.world.run_for(1s);
    for (PoolServer* server : script.cluster.pool())
      ASSERT_FALSE(server->status().disk_has_failed());
  }
  EXPECT_EQ(readers.size(), 0);
  EXPECT_GT(seconds, 12) << "the queue must outlast every timeout";
  // Both copies may be read, and one again if its read has ended between two requests.
  EXPECT_LE(read_bytes, 3 * pages.size() * kMaxRecordBytes);
}

}  // namespace
}  // namespace tierswap::sim
