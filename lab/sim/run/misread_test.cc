// Drives that store every byte right, but now and then return others. No page is excused.
#include <gtest/gtest.h>

#include "sim/run/test_script.h"

namespace tierswap::sim {
namespace {

using Medium = Disk::Medium;

auto read(Script& script, PageNo page) {
  return script.world.run(script.vm().space()->swap_in(page, Need::read));
}

void misread_for(Script& script, Node& node, Duration time) {
  node.computer().disk.forgets_when_asked = false;
  node.computer().disk.misreads_now = [&script, end = script.world.now() + time] {
    return script.world.now() < end;
  };
}

// Small records go into gaps, so extents are cleaned and demoted, and segments refilled.
void work(Script& script, int requests) {
  const std::vector<PageNo> stored = script.pages_where(&PageLocation::is_stored);
  Random& random = script.world.random();
  for (int i = 0; i < requests; ++i) {
    const Bytes contents = contents_of(draw_content(random, 0.7));
    ASSERT_TRUE(script.world.run(
        script.vm().space()->swap_out(random.pick(stored), pack(contents), kNever)));
    if (i % 8 == 0) ASSERT_TRUE(read(script, random.pick(stored)));
  }
}

// The wrong read falls into work, a start after a kill, or more work. Then the cache goes, so that
// the node must come back from what its drive has. A pool node must also stand in for a peer.
void expect_each_read_may_be_wrong(Medium medium, bool is_host) {
  int reads = 1;
  for (int wrong = 0; wrong < reads; ++wrong) {
    SCOPED_TRACE(wrong);
    Script script;
    Node& node = is_host ? static_cast<Node&>(script.host) : script.node(0);
    Disk& disk = node.computer().disk;
    disk.medium = medium;
    disk.forgets_when_asked = false;
    reads = 0;
    disk.misreads_now = [&] { return reads++ == wrong; };
    work(script, 80);
    node.kill();
    node.start();
    script.heal();
    work(script, 20);
    if (!is_host) script.replace_disk(script.node(1));
    script.heal();
    disk.misreads_now = nullptr;
    node.lose_power();
    script.heal_and_read();
    for (const PageNo page : script.pages_where(&PageLocation::is_stored))
      ASSERT_TRUE(read(script, page));
    ASSERT_FALSE(testing::Test::HasFailure());
  }
  EXPECT_GT(reads, 15);
}

class EachRead : public testing::TestWithParam<Medium> {};

INSTANTIATE_TEST_SUITE_P(Media, EachRead,
                         testing::Values(Medium::buffered_file, Medium::small_sectors,
                                         Medium::large_sectors));

TEST_P(EachRead, OfAHostMayBeWrongOnce) { expect_each_read_may_be_wrong(GetParam(), true); }

TEST_P(EachRead, OfAPoolNodeMayBeWrongOnce) { expect_each_read_may_be_wrong(GetParam(), false); }

TEST(Misreads, AHostWaitsThemOutAsItDoesReadErrors) {
  Script script;
  misread_for(script, script.host, 1500ms);
  EXPECT_TRUE(read(script, script.pages_where(&PageLocation::is_local).front()));
}

TEST(Misreads, AlsoThoseOfEveryPoolCopy) {
  Script script;
  for (PoolServer* server : script.cluster.pool()) misread_for(script, *server, 1500ms);
  EXPECT_TRUE(read(script, script.pages_where(&PageLocation::in_pool).front()));
}

// The cache has every local record wrong, and those are the coldest once others are written.
TEST(Misreads, InTheCacheKeepNoPageFromBeingDemoted) {
  Script script;
  Disk& disk = script.host.computer().disk;
  disk.forgets_when_asked = false;
  disk.misreads_now = [] { return true; };
  ASSERT_TRUE(script.world.run(disk.read(0, disk.size())));
  disk.misreads_now = nullptr;
  const std::vector<PageNo> pages = script.pages_where(&PageLocation::in_pool);
  const std::vector<PageNo> cold = script.pages_where(&PageLocation::is_local);
  // With some seeds, one round ends before the misread pages have had their turn.
  for (int round = 0; round < 2; ++round) EXPECT_EQ(script.write_all(pages), pages.size());
  std::vector<PageNo> stuck;
  std::ranges::set_intersection(cold, script.pages_where(&PageLocation::is_local),
                                std::back_inserter(stuck));
  EXPECT_EQ(stuck.size(), 0);
  script.heal_and_read();
}

}  // namespace
}  // namespace tierswap::sim
