// The figure of the loss that `pool rm` states, when the copies that remain are damaged.
#include <gtest/gtest.h>

#include "sim/run/test_known_bug.h"
#include "sim/run/test_script.h"
#include "sim/run/test_swap_disks.h"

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

// In a pool of two, repair has nowhere to copy to, so nothing reads the copies before the scrub.
TEST_P(DamagedInventory, KnowsOfDamageThatNoReadHasMet) {
  expect_known_bug("K13", "counts unread copies as good", [] {
    SwapDisks run({.pool_nodes = 2, .pool_nvm_bytes = 4 * kMiB}, GetParam());
    ASSERT_TRUE(run.saves_all(run.add(run.host(0), 500)));
    run.world.run_for(2s);
    run.node(0).lose_power();
    Disk& disk = run.node(1).computer().disk;
    disk.spoil(2 * kBlockSize, disk.size() - (3 * kBlockSize), Damage::garbage);
    run.cluster.note_lost_disk(run.node(1));
    run.world.run_for(20s);
    EXPECT_GT(run.host(0).shard().status().unreachable_pool_bytes(), 0)
        << "the figure counts unread copies as good";
  });
}

INSTANTIATE_TEST_SUITE_P(Seeds, DamagedInventory, testing::Range(1, 6));

}  // namespace
}  // namespace tierswap::sim
