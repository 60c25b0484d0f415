// What a host reports while its disk's syncs are slow, or do not end.
#include <gtest/gtest.h>

#include "sim/run/test_script.h"

namespace tierswap::sim {
namespace {

pb::StallCause stall_cause(Script& script) {
  return script.host.shard().status().vms(0).stall_cause();
}

TEST(SlowDisk, ASyncThatHangsShowsWhileItLasts) {
  Script script;
  script.world.run_for(30s);
  ASSERT_EQ(stall_cause(script), pb::NOT_STALLED);
  Disk& disk = script.host.computer().disk;
  const Duration usual = std::exchange(disk.write_latency, 20s);
  Scope writing;
  writing.spawn([](Script& run) -> Task<> {
    EXPECT_TRUE(co_await run.write(run.pages_where(&PageLocation::is_local).front()));
  }(script));
  script.world.run_for(10s);
  EXPECT_EQ(stall_cause(script), pb::HOST_SPEED);
  disk.write_latency = usual;
  script.world.run_for(60s);
  EXPECT_EQ(writing.size(), 0);
  EXPECT_EQ(stall_cause(script), pb::NOT_STALLED);
}

TEST(SlowDisk, ASwapDiskWhoseWritesTakeSecondsIsStalled) {
  Script script;
  script.world.run_for(30s);
  script.host.computer().disk.write_latency = 500ms;
  const PageNo page = script.pages_where(&PageLocation::is_local).front();
  for (int i = 0; i < 15; ++i) ASSERT_TRUE(script.world.run(script.write(page, 10s)));
  EXPECT_EQ(stall_cause(script), pb::HOST_SPEED);
}

}  // namespace
}  // namespace tierswap::sim
