// Which pool nodes count among the two that `pool rm` must leave.
#include "admin/removal.h"

#include <gmock/gmock.h>

#include "pool/manager/test_pool.h"

namespace tierswap {
namespace {

// Nodes 0 and 1 hold a segment.
struct RemainingNodes : testing::Test {
  RemainingNodes() { EXPECT_TRUE(owner.put(0, 1, 0)); }

  std::string refusal_to_remove_node_0() {
    pool.world.run_for(15s);
    Removal removal(admin.process, admin.port, admin.etcd);
    const auto removed = pool.world.run(removal.remove_pool_node({.id = 0, .force = true}));
    return removed ? "" : removed.error().message;
  }

  TestPool pool{3};
  TestOwner owner{pool};
  sim::Computer admin{pool.world, "admin"};
};

TEST_F(RemainingNodes, ADeadOneCannotReplaceOneThatWorks) {
  pool.kill(2);
  EXPECT_THAT(refusal_to_remove_node_0(), testing::HasSubstr("could not keep two copies"));
  pool.start(2);
  EXPECT_EQ(refusal_to_remove_node_0(), "");
}

TEST_F(RemainingNodes, NorCanOneWhoseDiskHasFailed) {
  pool.nodes[2].computer.disk.reads_fail = true;
  EXPECT_THAT(refusal_to_remove_node_0(), testing::HasSubstr("could not keep two copies"));
}

}  // namespace
}  // namespace tierswap
