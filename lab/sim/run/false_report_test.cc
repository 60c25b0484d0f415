// What the nodes tell `status` must be true.
#include <gtest/gtest.h>

#include "sim/run/test_swap_disks.h"

namespace tierswap::sim {
namespace {

TEST(FalseReport, NoCopyStaysSingleBesideOneCutLink) {
  SwapDisks run({.pool_nvm_bytes = 32 * kMiB});
  ASSERT_TRUE(run.saves_all(run.add(run.host(0), 2000)));
  run.part(run.node(0), run.node(1));
  run.world.run_for(120s);
  for (const PoolServer* node : run.cluster.pool())
    EXPECT_EQ(node->status().single_copy_bytes(), 0) << "copies count as single";

  run.node(1).kill();
  run.world.run_for(3s);
  EXPECT_GT(run.node(0).status().single_copy_bytes(), 0);
}

TEST(FalseReport, AHostWithoutALeaseSaysSoThoughNoClientWaits) {
  SwapDisks run({});
  ASSERT_TRUE(run.saves_all(run.add(run.host(0), 16)));
  run.world.etcd.down = true;
  for (PoolServer* node : run.cluster.pool()) node->kill();
  run.world.run_for(60s);
  EXPECT_TRUE(run.host(0).shard().status().awaits_lease()) << "the host hides that it has no lease";
}

}  // namespace
}  // namespace tierswap::sim
