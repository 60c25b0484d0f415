// Trouble in a pool whose nodes all answer the operator.
#include <gmock/gmock.h>

#include "admin/health.h"
#include "pool/manager/test_pool.h"

namespace tierswap {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

struct PoolTrouble : testing::Test {
  std::vector<std::string> problems() const {
    ClusterView view;
    for (uint32_t n = 0; n < pool.nodes.size(); ++n) view.pool_nodes[n] = pool.status(n);
    std::vector<std::string> found;
    for (const Problem& it : find_problems(view)) found.push_back(it.code + " " + it.node);
    return found;
  }

  TestPool pool{3};
  TestOwner owner{pool};
};

TEST_F(PoolTrouble, ALinkThatIsCutLaterIsNamed) {
  pool.world.run_for(1min);
  for (const uint32_t n : {0, 1})
    pool.world.fabric.cut(pool.nodes[n].computer.port, pool.nodes[1 - n].computer.port);
  pool.world.run_for(20s);
  EXPECT_THAT(problems(), ElementsAre("PEER_UNHEARD pool/0", "PEER_UNHEARD pool/1"));
  pool.world.fabric.mend_all();
  pool.world.run_for(5s);
  EXPECT_THAT(problems(), IsEmpty());
}

TEST_F(PoolTrouble, ADiskIsNamedOnlyWhileItStaysSlow) {
  sim::Disk& disk = pool.nodes[1].computer.disk;
  const Duration usual = std::exchange(disk.write_latency, 1s);
  ASSERT_TRUE(owner.put(0, 1, 1));
  EXPECT_THAT(problems(), IsEmpty());
  for (uint64_t count = 2; count < 30; ++count) ASSERT_TRUE(owner.put(0, 1, count));
  EXPECT_THAT(problems(), ElementsAre("POOL_DISK_SLOW pool/1"));
  disk.write_latency = usual;
  pool.world.run_for(10s);
  EXPECT_THAT(problems(), IsEmpty());
}

}  // namespace
}  // namespace tierswap
