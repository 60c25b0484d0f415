#include <gtest/gtest.h>

#include "pool/manager/test_pool.h"

namespace tierswap {
namespace {

TEST(AStartingPoolNode, ServesOnlyReadsAndOnlyToTheOwnersPresentEpoch) {
  TestPool pool(2);
  TestOwner owner(pool);
  ASSERT_TRUE(owner.put(0, 1, 1));
  owner.epoch = make_epoch(2, 0);
  owner.fence(0);

  TestPool::Node& node = pool.nodes[0];
  node.computer.lose_power();
  pool.kill(0);
  pool.world.etcd.down = true;
  pool.boot(0);
  Scope starting;
  starting.spawn([](PoolNode& it) -> Task<> { std::ignore = co_await it.start(); }(*node.running));
  pool.world.run_for(2s);

  EXPECT_EQ(owner.read(0, 1), TestOwner::contents(1));
  EXPECT_TRUE(failed_with(owner.put(0, 1, 2), Code::unreachable));
  EXPECT_TRUE(failed_with(owner.put(1, 0, 3), Code::unreachable));
  pb::Request listing;
  listing.mutable_list_segments();
  EXPECT_TRUE(failed_with(outcome(owner.call(0, listing)), Code::unreachable));

  TestOwner stranger(pool, 1);
  stranger.id = owner.id;
  stranger.epoch = owner.epoch;
  EXPECT_TRUE(failed_with(stranger.read(0, 1), Code::invalid));
  owner.epoch = kFirstEpoch;
  EXPECT_TRUE(failed_with(owner.read(0, 1), Code::fenced));
}

}  // namespace
}  // namespace tierswap
