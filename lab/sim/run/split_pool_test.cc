// The host reaches every pool node, but they cannot reach each other.
#include <gtest/gtest.h>

#include "sim/run/test_known_bug.h"
#include "sim/run/test_script.h"

namespace tierswap::sim {
namespace {

TEST(SplitPool, AnOverwriteOfAPoolPageIsNotRefused) {
  expect_known_bug("B3", "refused although the host reaches every pool node", [] {
    Script script;
    script.cluster.end_fault_free_period();
    for (PoolServer* from : script.cluster.pool()) {
      for (PoolServer* to : script.cluster.pool())
        script.world.fabric.cut(from->computer().port, to->computer().port);
    }
    script.world.run_for(3s);
    const PageNo page = script.pages_where(&PageLocation::in_pool).at(0);
    EXPECT_TRUE(script.world.run(script.write(page, 10s)))
        << "refused although the host reaches every pool node";
  });
}

}  // namespace
}  // namespace tierswap::sim
