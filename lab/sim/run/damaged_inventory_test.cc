// The figure of the loss that `pool rm` states, when the copies that remain are damaged.
#include <gtest/gtest.h>

#include "sim/run/test_script.h"

namespace tierswap::sim {
namespace {

class DamagedInventory : public testing::TestWithParam<int> {};

TEST_P(DamagedInventory, DoesNotHidePagesThatOnlyASilentNodeHolds) {
  Script script(GetParam());
  script.node(0).lose_power();
  for (const size_t n : {1, 2}) {
    Disk& disk = script.node(n).computer().disk;
    disk.spoil(2 * kBlockSize, disk.size() - (3 * kBlockSize), Damage::garbage);
    script.cluster.note_lost_disk(script.node(n));
  }
  script.world.run_for(20s);
  EXPECT_GT(script.host.shard().status().unreachable_pool_bytes(), 0)
      << "the figure counts damaged copies as good";

  // By then a scrub has read the copies that repair had no reason to.
  script.world.run_for(80s);
  uint64_t at_risk = 0;
  for (const PageNo page : script.pages_where(&PageLocation::in_pool))
    at_risk += script.host.shard().location_of(script.vm().model.id(), page).length();
  EXPECT_EQ(script.host.shard().status().unreachable_pool_bytes(), at_risk);
}

TEST_P(DamagedInventory, ShowsNoLossWhileTheOtherCopiesAreGood) {
  Script script(GetParam());
  script.node(0).lose_power();
  script.world.run_for(20s);
  EXPECT_EQ(script.host.shard().status().unreachable_pool_bytes(), 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, DamagedInventory, testing::Range(1, 6));

}  // namespace
}  // namespace tierswap::sim
