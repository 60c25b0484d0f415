// A node whose disk hangs must still say truly whether it holds an only copy.
#include <gtest/gtest.h>

#include "pool/manager/test_pool.h"

namespace tierswap {
namespace {

// Node 0 has begun to repair a segment, and its read does not end.
struct HungRepair : testing::Test {
  HungRepair() {
    EXPECT_TRUE(owner.put(0, 1, 0));
    pool.nodes[0].computer.disk.read_latency = 1000s;
    pool.nodes[0].computer.disk.write_latency = 1000s;
    pool.kill(1);
    pool.world.run_for(20s);
    EXPECT_GT(pool.status(0).single_copy_bytes(), 0);
  }

  TestPool pool{3};
  TestOwner owner{pool};
};

TEST_F(HungRepair, NoticesThatThePartnerHasReturned) {
  pool.start(1);
  pool.world.run_for(30s);
  EXPECT_EQ(pool.single_copy_bytes(), 0);
}

TEST_F(HungRepair, StillCountsWhatThePartnerHasLost) {
  pool.replace_disk(1);
  pool.start(1);
  pool.world.run_for(30s);
  EXPECT_GT(pool.status(0).single_copy_bytes(), 0);
}

TEST_F(HungRepair, DoesNotCountWhatHasDiedSince) {
  pool.start(1);
  ASSERT_TRUE(owner.publish(1, 2, TestOwner::catalog(1, {}, 1)));
  owner.drop(1, 0);
  pool.world.run_for(30s);
  EXPECT_EQ(pool.single_copy_bytes(), 0);
}

}  // namespace
}  // namespace tierswap
