// VMs stay apart: those that share a host, and those that have the same name one after another.
#include <gtest/gtest.h>

#include "sim/test_scene.h"

namespace tierswap::sim {
namespace {

Task<> read_once(SwapSpace& space, PageNo page) {
  EXPECT_TRUE(co_await space.swap_in(page, Need::read));
}

TEST(VmMode, AFloodOfPoolReadsLeavesCallsForANeighbour) {
  Scene scene;
  scene.cluster.order_vm(scene.host, 64, Duty::rest);
  scene.heal();
  scene.fill();
  scene.write_all(
      scene.pages_where(&PageLocation::is_stored));  // Pushes the neighbour into the pool.
  scene.anchor();
  ASSERT_EQ(scene.host.tenants.size(), 2U);
  Tenant& neighbour = scene.host.tenants.rbegin()->second;
  const auto pooled = std::ranges::find_if(neighbour.model.pages, &VmModel::Page::anchored);
  ASSERT_NE(pooled, neighbour.model.pages.end());
  const std::vector<PageNo> pages = scene.pages_where(&PageLocation::in_pool);

  constexpr size_t kFlood = 20'000;
  Scope flood;
  while (flood.size() < kFlood) {
    flood.spawn(read_once(*scene.vm().space(), pages[flood.size() % pages.size()]));
  }
  scene.world.run(read_once(*neighbour.space(), pooled - neighbour.model.pages.begin()));
  EXPECT_GT(flood.size(), kFlood * 9 / 10);
  EXPECT_TRUE(scene.world.run_until([&] { return flood.size() == 0; }));
}

TEST(VmMode, AVmUnderAReusedNameInheritsNothingEvenAfterALostDisk) {
  Scene scene;
  const pb::VmSpec former = scene.vm().model.spec;
  scene.host.order_removal(former.name());
  scene.cluster.order_vm(scene.host, 500, Duty::rest, former.name());
  scene.heal_and_read();
  ASSERT_EQ(scene.vm().model.spec.name(), former.name());
  EXPECT_EQ(scene.vm().space()->used_pages(), 0U);

  // As an earlier daemon would, if it had been paused just before this call.
  EXPECT_FALSE(scene.world.run(scene.cluster.registry.put_vm(former)));
  scene.replace_disk(scene.host);
  scene.heal_and_read();
  EXPECT_EQ(scene.vm().space()->used_pages(), 0U);
}

TEST(VmMode, PoolPagesShowThatAVmIsMemoryThoughEtcdNeverHeard) {
  for (const bool is_memory : {false, true}) {
    Scene scene;
    scene.world.etcd.down = true;
    if (is_memory) scene.vm().space()->record_as_memory();
    scene.fill();
    scene.write_all(scene.pages_where(&PageLocation::is_stored));
    scene.anchor();
    scene.replace_disk(scene.host);
    scene.world.etcd.down = false;
    scene.heal_and_read();
    ASSERT_GT(scene.vm().space()->used_pages(), 0U);
    EXPECT_EQ(scene.vm().space()->spec().is_memory(), is_memory);
  }
}

}  // namespace
}  // namespace tierswap::sim
