// What the operator's commands make of a pool node whose disk has failed.

#include <gmock/gmock.h>

#include "admin/drain_check.h"
#include "admin/health.h"
#include "admin/removal.h"
#include "pool/manager/test_pool.h"

namespace tierswap {
namespace {

class FailedPoolDisk : public testing::Test {
 protected:
  FailedPoolDisk() { EXPECT_TRUE(owner.put(0, 1, 0)); }

  ClusterView view() const {
    ClusterView view;
    for (uint32_t n = 0; n < pool.nodes.size(); ++n) view.pool_nodes[n] = pool.status(n);
    return view;
  }

  // Node 0 then repairs the segment with what it reads, which is nothing.
  void fail_the_only_holder() {
    pool.replace_disk(1);
    pool.nodes[0].computer.disk.reads_fail = true;
    pool.start(1);
    pool.world.run_for(30s);
  }

  Result<Removal::Report> retire(uint32_t node) {
    sim::Computer admin(pool.world, "admin");
    Removal removal(admin.process, admin.port, admin.etcd);
    return pool.world.run(removal.remove_pool_node({.id = node, .force = true}));
  }

  TestPool pool{3};
  TestOwner owner{pool};
};

TEST_F(FailedPoolDisk, HasNoRoomForADrain) {
  ASSERT_TRUE(check_drain(PoolNodeId{0}, view(), {}));
  pool.nodes[2].computer.disk.reads_fail = true;
  pool.world.run_for(10s);
  EXPECT_TRUE(failed_with(check_drain(PoolNodeId{0}, view(), {}), Code::no_space));
}

TEST_F(FailedPoolDisk, IsNotRetiredOnTheStrengthOfCopiesOfWhatItCouldNotRead) {
  fail_the_only_holder();
  sim::Computer admin(pool.world, "admin");
  Removal removal(admin.process, admin.port, admin.etcd);
  const auto removed = pool.world.run(removal.remove_pool_node({.id = 0, .force = true}));
  ASSERT_FALSE(removed);
  EXPECT_THAT(removed.error().message, testing::HasSubstr("no other node can read a good copy"));
  pool.nodes[0].computer.disk.reads_fail = false;
  pool.world.run_for(90s);
  EXPECT_THAT(owner.holders(0), testing::SizeIs(2));
}

TEST_F(FailedPoolDisk, LeavesADrainWithAdviceThatWorks) {
  fail_the_only_holder();
  const uint32_t damaged = pool.status(1).damaged_segments() > 0 ? 1 : 2;
  pool.drain(damaged);
  pool.world.run_for(20s);
  EXPECT_THAT(find_problems(view()), testing::Contains(testing::Field(
                                         &Problem::detail, testing::HasSubstr("stop this node"))));
  pool.kill(damaged);
  EXPECT_TRUE(retire(damaged));
}

struct HungPoolDisk : FailedPoolDisk {
  HungPoolDisk() {
    pool.nodes[0].computer.disk.read_latency = 10000s;
    pool.world.run_for(90s);
  }
};

TEST_F(HungPoolDisk, IsRetiredOnceOthersHaveReadTheirCopies) {
  const auto removed = retire(0);
  EXPECT_TRUE(removed) << removed.error().message;
}

TEST_F(HungPoolDisk, IsNotRetiredIfOthersCannotReadTheirs) {
  for (const int n : {1, 2}) pool.nodes[n].computer.disk.reads_fail = true;
  const auto removed = retire(0);
  ASSERT_FALSE(removed);
  EXPECT_THAT(removed.error().message, testing::HasSubstr("no other node can read a good copy"));
}

TEST_F(FailedPoolDisk, ShowsSingleCopiesWhileOthersHaveOnlyDamagedOnes) {
  fail_the_only_holder();
  EXPECT_THAT(find_problems(view()),
              testing::Contains(testing::Field(&Problem::code, "SINGLE_COPIES")));
}

}  // namespace
}  // namespace tierswap
