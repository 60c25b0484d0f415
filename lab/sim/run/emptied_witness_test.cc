// A witness that has lost its disk drains while its host is down.
#include <gtest/gtest.h>

#include "sim/faults/faults.h"
#include "sim/run/test_swap_disks.h"

namespace tierswap::sim {
namespace {

TEST(EmptiedWitness, EndsItsDrainWithoutItsHost) {
  SwapDisks run({.pool_nodes = 4});
  Tenant& disk = run.add(run.host(0), 500);
  ASSERT_TRUE(run.saves_all(disk));
  run.world.run_for(2s);
  run.host(0).kill();
  wipe(run.cluster, run.node(0));
  run.node(0).start();
  run.world.run_for(20s);
  run.world.run(order_drain(run.cluster, run.node(0)));
  run.world.run_for(40s);
  EXPECT_EQ(run.node(0).status().state(), pb::PoolMember::LEFT);

  run.host(0).start();
  ASSERT_TRUE(run.world.run_until([&] { return disk.space() != nullptr; }, 60s));
  for (PageNo page = 0; page < 500; ++page)
    ASSERT_TRUE(run.world.run(disk.space()->swap_in(page, Need::read))) << page;
}

}  // namespace
}  // namespace tierswap::sim
