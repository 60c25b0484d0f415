// The figure of the loss that `pool rm` states, when the copies that remain are damaged.
#include <gtest/gtest.h>

#include "admin/removal.h"
#include "sim/run/test_script.h"
#include "sim/run/test_swap_disks.h"

namespace tierswap::sim {
namespace {

class DamagedInventory : public testing::TestWithParam<int> {};

TEST_P(DamagedInventory, DoesNotHidePagesThatOnlyASilentNodeHolds) {
  Script script(GetParam());
  // A page that is demoted after the damage has two good copies.
  uint64_t at_risk = 0;
  for (const PageNo page : script.pages_where(&PageLocation::in_pool))
    at_risk += script.host.shard().location_of(script.vm().model.id(), page).length();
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
  SwapDisks run({.pool_nodes = 2, .pool_nvm_bytes = 4 * kMiB}, GetParam());
  ASSERT_TRUE(run.saves_all(run.add(run.host(0), 500)));
  run.world.run_for(2s);
  PoolServer& third = run.cluster.add_pool_node();  // The command needs two members that stay.
  third.start();
  ASSERT_TRUE(run.world.run_until([&] { return third.serving() && third.status().caught_up(); }));
  third.kill();
  run.node(0).lose_power();
  Disk& disk = run.node(1).computer().disk;
  disk.spoil(2 * kBlockSize, disk.size() - (3 * kBlockSize), Damage::garbage);
  run.cluster.note_lost_disk(run.node(1));
  run.world.run_for(20s);
  Removal removal(run.cluster.admin.process, run.cluster.admin.port, run.cluster.admin.etcd);
  const auto removed = run.world.run(removal.remove_pool_node({.id = 0}));
  ASSERT_FALSE(removed);
  EXPECT_TRUE(removed.error().message.contains("Copies on pool/1 may be unreadable"))
      << removed.error().message;
  run.world.run_for(15s);  // The command would wait for this inventory, if the host had a port.
  EXPECT_GT(run.host(0).shard().status().unreachable_pool_bytes(), 0)
      << "the figure counts unread copies as good";
}

INSTANTIATE_TEST_SUITE_P(Seeds, DamagedInventory, testing::Range(1, 6));

}  // namespace
}  // namespace tierswap::sim
