// When a host may delete the segments that it has emptied.
#include <gtest/gtest.h>

#include "io/gather.h"
#include "sim/run/test_script.h"

namespace tierswap::sim {
namespace {

// Compaction changes no page, so nothing else makes the host wait for a catalog.
TEST(CompactedSegment, StaysWhileARecoveryWouldLookForItsPagesThere) {
  Script script;
  script.cluster.end_fault_free_period();
  std::vector<Task<Result<>>> frees;
  for (const PageNo page : script.pages_where(&PageLocation::in_pool)) {
    if (page % 8 != 0)
      frees.push_back(script.vm().space()->free({page, 1}, script.world.now() + 2s));
  }
  for (const Result<>& freed : script.world.run(gather(std::move(frees)))) ASSERT_TRUE(freed);

  script.world.run_for(10ms);  // For the catalog that is still under way.
  const PageNo kept = script.pages_where(&PageLocation::in_pool).front();
  const auto location = [&] {
    return script.host.shard().location_of(script.vm().model.id(), kept);
  };
  const PageLocation listed = location();
  withhold(script, Withheld::catalogs);
  script.world.run_for(10s);
  ASSERT_TRUE(location().in_pool() && location() != listed) << "nothing was compacted";

  script.replace_disk(script.host);
  withhold(script, Withheld::nothing);
  ASSERT_TRUE(script.host_comes_back()) << script.host.waiting_for();
  script.heal_and_read();
}

}  // namespace
}  // namespace tierswap::sim
