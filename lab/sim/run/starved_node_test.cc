// A node that gets no processor time does not blame its disk, unless that really hangs.
#include <gtest/gtest.h>

#include "sim/run/test_script.h"

namespace tierswap::sim {
namespace {

struct StarvedNode : testing::Test, Script {
  void pause(Node& victim, Duration time) {
    victim.computer().process.pause();
    world.run_for(time);
    victim.computer().process.resume();
  }
  bool reports_its_disk_within(Duration time) {
    return world.run_until([this] { return node(0).status().disk_has_failed(); }, time);
  }

  bool is_reading = false;
};

TEST_F(StarvedNode, APoolNodeThatStoodStillDuringAReadHasNoFailedDisk) {
  Disk& disk = node(0).computer().disk;
  disk.read_latency = 100ms;
  disk.on_read = [this](uint64_t, uint64_t) { is_reading = true; };
  ASSERT_TRUE(world.run_until([this] { return is_reading; }));
  pause(node(0), 20s);
  EXPECT_FALSE(reports_its_disk_within(3s)) << node(0).status().waiting_for();
}

TEST_F(StarvedNode, NorHasAHostThatStoodStillDuringAWrite) {
  host.computer().disk.write_latency = 200ms;
  Scope writing;
  writing.spawn([](Script& run) -> Task<> {
    std::ignore = co_await run.write(run.pages_where(&PageLocation::is_local).front());
  }(*this));
  world.run_for(50ms);
  pause(host, 20s);
  EXPECT_EQ(host.shard().status().disk_fault(), "");
}

TEST_F(StarvedNode, ADiskThatHangsIsFoundBetweenPauses) {
  node(0).computer().disk.read_latency = 1h;
  int pauses = 0;
  for (; pauses < 10 && !reports_its_disk_within(2s); ++pauses) pause(node(0), 3s);
  EXPECT_LT(pauses, 10);
}

}  // namespace
}  // namespace tierswap::sim
