// Drains that meet a restored etcd and lost disks.
#include <gtest/gtest.h>

#include "admin/removal.h"
#include "sim/faults/faults.h"
#include "sim/run/test_script.h"

namespace tierswap::sim {
namespace {

// Node 0 has drained and was removed. Then node 1 lost its disk, and etcd went back to before the
// drain, so only node 2 remembers it.
struct ForgottenDrain : testing::Test, Script {
  ForgottenDrain() {
    const Etcd::Keys backup = world.etcd.keys;
    world.run(order_drain(cluster, *pool[0]));
    heal();
    EXPECT_TRUE(world.run(removal.remove_pool_node({.id = 0})));
    note_pages_settled_in_pool();
    host.lose_power();
    pool[1]->lose_power();
    world.etcd.keys = backup;
    replace_disk(*pool[1]);
    replace_disk(host);
    world.run_for(15s);
  }

  const std::vector<PoolServer*> pool = cluster.pool();
  Removal removal{cluster.admin.process, cluster.admin.port, cluster.admin.etcd};
};

TEST_F(ForgottenDrain, RepeatingTheRemovalBringsEveryPoolPageBack) {
  ASSERT_TRUE(world.run(removal.remove_pool_node({.id = 0, .force = true})));
  ASSERT_TRUE(host_comes_back());
  heal_and_read();
}

TEST_F(ForgottenDrain, TheRemovalWaitsForANodeThatMightKnowBetter) {
  pool[1]->kill();
  EXPECT_FALSE(world.run(removal.remove_pool_node({.id = 0, .force = true})));
  pool[1]->start();
  world.run_for(3s);
  EXPECT_TRUE(world.run(removal.remove_pool_node({.id = 0})));
  EXPECT_TRUE(host_comes_back());
}

}  // namespace
}  // namespace tierswap::sim
