// VMs stay apart: those that share a host, and those that have the same name one after another.
#include <gtest/gtest.h>

#include "sim/run/test_script.h"

namespace tierswap::sim {
namespace {

Task<> read_once(SwapSpace& space, PageNo page) {
  EXPECT_TRUE(co_await space.swap_in(page, Need::read));
}

TEST(VmMode, AFloodOfPoolReadsLeavesCallsForANeighbour) {
  Script script;
  script.cluster.order_vm(script.host, 64, Activity::rest);
  script.heal();
  script.fill();
  script.write_all(
      script.pages_where(&PageLocation::is_stored));  // Pushes the neighbour into the pool.
  script.note_pages_settled_in_pool();
  ASSERT_EQ(script.host.tenants.size(), 2U);
  Tenant& neighbour = script.host.tenants.rbegin()->second;
  const auto pooled = std::ranges::find_if(neighbour.model.pages, &VmModel::Page::settled_in_pool);
  ASSERT_NE(pooled, neighbour.model.pages.end());
  const std::vector<PageNo> pages = script.pages_where(&PageLocation::in_pool);

  constexpr size_t kFlood = 20'000;
  Scope flood;
  while (flood.size() < kFlood) {
    flood.spawn(read_once(*script.vm().space(), pages[flood.size() % pages.size()]));
  }
  script.world.run(read_once(*neighbour.space(), pooled - neighbour.model.pages.begin()));
  EXPECT_GT(flood.size(), kFlood * 9 / 10);
  EXPECT_TRUE(script.world.run_until([&] { return flood.size() == 0; }));
}

TEST(VmMode, AVmUnderAReusedNameInheritsNothingEvenAfterALostDisk) {
  Script script;
  const pb::VmSpec former = script.vm().model.spec;
  script.host.order_removal(former.name());
  script.cluster.order_vm(script.host, 500, Activity::rest, former.name());
  script.heal_and_read();
  ASSERT_EQ(script.vm().model.spec.name(), former.name());
  EXPECT_EQ(script.vm().space()->used_pages(), 0U);

  // As an earlier daemon would, if it had been paused just before this call.
  EXPECT_FALSE(script.world.run(script.cluster.registry.put_vm(former)));
  script.replace_disk(script.host);
  script.heal_and_read();
  EXPECT_EQ(script.vm().space()->used_pages(), 0U);
}

TEST(VmMode, PoolPagesShowThatAVmIsMemoryThoughEtcdNeverHeard) {
  for (const bool is_memory : {false, true}) {
    Script script;
    script.world.etcd.down = true;
    if (is_memory) script.vm().space()->record_as_memory();
    script.fill();
    script.write_all(script.pages_where(&PageLocation::is_stored));
    script.note_pages_settled_in_pool();
    script.replace_disk(script.host);
    script.world.etcd.down = false;
    script.heal_and_read();
    ASSERT_GT(script.vm().space()->used_pages(), 0U);
    EXPECT_EQ(script.vm().space()->spec().is_memory(), is_memory);
  }
}

}  // namespace
}  // namespace tierswap::sim
