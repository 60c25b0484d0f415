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
  const auto location = [&](PageNo page) {
    return script.host.shard().location_of(script.vm().model.id(), page);
  };
  std::map<PageNo, PageLocation> listed;
  for (const PageNo page : script.pages_where(&PageLocation::in_pool))
    listed[page] = location(page);
  withhold(script, Withheld::catalogs);
  script.world.run_for(10s);
  ASSERT_TRUE(std::ranges::any_of(listed, [&](const auto& it) {
    return location(it.first).in_pool() && location(it.first) != it.second;
  })) << "nothing was compacted";

  script.replace_disk(script.host);
  withhold(script, Withheld::nothing);
  ASSERT_TRUE(script.host_comes_back()) << script.host.waiting_for();
  script.heal_and_read();
}

}  // namespace
}  // namespace tierswap::sim
