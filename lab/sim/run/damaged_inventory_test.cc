// The figure of the loss that `pool rm` states, when the copies that remain are damaged.
#include <gtest/gtest.h>

#include "sim/run/test_known_bug.h"
#include "sim/run/test_script.h"

namespace tierswap::sim {
namespace {

void damage_the_remaining_copies(uint64_t seed) {
  Script script(seed);
  script.node(0).lose_power();
  for (const size_t n : {1, 2}) {
    Disk& disk = script.node(n).computer().disk;
    disk.spoil(2 * kBlockSize, disk.size() - (3 * kBlockSize), Damage::garbage);
    script.cluster.note_lost_disk(script.node(n));
  }
  script.world.run_for(20s);
  EXPECT_GT(script.host.shard().status().unreachable_pool_bytes(), 0)
      << "the figure counts damaged copies as good";
}

class DamagedInventory : public testing::TestWithParam<int> {};

TEST_P(DamagedInventory, DoesNotHidePagesThatOnlyASilentNodeHolds) {
  expect_known_bug("K13", "counts damaged copies as good",
                   [] { damage_the_remaining_copies(GetParam()); });
}

INSTANTIATE_TEST_SUITE_P(Seeds, DamagedInventory, testing::Range(1, 6));

}  // namespace
}  // namespace tierswap::sim
