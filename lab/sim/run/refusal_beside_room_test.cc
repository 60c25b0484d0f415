// Nothing may be refused, or kept waiting, while quota and reachable space remain.
#include "sim/faults/faults.h"
#include "sim/run/test_known_bug.h"
#include "sim/run/test_script.h"
#include "sim/run/test_swap_disks.h"

namespace tierswap::sim {
namespace {

constexpr auto kRefused = "a write is refused beside room";

TEST(RefusalBesideRoom, NoneForAHostThatIsCutFromOnePoolNode) {
  SwapDisks run({.hosts = 2, .host_nvm_bytes = 4 * kMiB, .pool_nvm_bytes = 80 * kMiB});
  Tenant& disk = run.add(run.host(0), 5000);
  run.reserve_the_rest(run.host(1));
  ASSERT_TRUE(run.saves_all(disk));
  run.part(run.host(0), run.node(2));
  run.world.run_for(2s);
  for (int pass = 0; pass < 3; ++pass) EXPECT_TRUE(run.saves_all(disk)) << kRefused;
}

class AwaitingRepair : public testing::TestWithParam<int> {};

// The other two nodes have room for two copies of everything.
TEST_P(AwaitingRepair, RefusesNoOverwrite) {
  SwapDisks run({.hosts = 3, .host_nvm_bytes = 4 * kMiB, .pool_nvm_bytes = 64 * kMiB}, GetParam());
  Tenant& large = run.add(run.host(0), 10'000);
  Tenant& disk = run.add(run.host(2), 2000);
  run.reserve_the_rest(run.host(1));
  ASSERT_TRUE(run.saves_all(large) && run.saves_all(disk));
  run.node(2).kill();
  EXPECT_TRUE(run.saves(disk, run.any_pages(disk, 4000), {.at_once = 64})) << kRefused;
}

// Suites run side by side.
INSTANTIATE_TEST_SUITE_P(DeadPoolNode1, AwaitingRepair, testing::Range(1, 11));
INSTANTIATE_TEST_SUITE_P(DeadPoolNode2, AwaitingRepair, testing::Range(11, 21));
INSTANTIATE_TEST_SUITE_P(DeadPoolNode3, AwaitingRepair, testing::Range(21, 31));
INSTANTIATE_TEST_SUITE_P(DeadPoolNode4, AwaitingRepair, testing::Range(31, 41));

// The other two nodes can hold every page twice, but not beside the garbage.
TEST(RefusalBesideRoom, NoneWhileRepairHasYetToBegin) {
  SwapDisks run({.host_nvm_bytes = 4 * kMiB, .pool_nvm_bytes = 64 * kMiB});
  Tenant& disk = run.add(run.host(0), 12'700);
  ASSERT_TRUE(run.saves_all(disk) && run.saves(disk, run.any_pages(disk, 8000)));
  run.node(2).kill();
  EXPECT_TRUE(run.saves(disk, run.any_pages(disk, 6000), {.timeout = 3s})) << kRefused;
}

// The pool dies during the first demotion of a disk with small pages, all of which stay local.
struct FirstDemotion : SwapDisks {
  static constexpr Writes::Shape kSmall{.at_once = 1024, .packed_bytes = 200};

  FirstDemotion()
      : SwapDisks({.dram_bytes = 0, .host_nvm_bytes = 16 * kMiB, .pool_nvm_bytes = 256 * kMiB}) {}

  void fill_and_kill_pool_once(const std::function<bool()>& is_due) {
    Writes filling(cluster, disk, pages, kSmall);
    for (const Time end = world.now() + 60s; !is_due() && world.now() < end;) world.run_for(1ms);
    ASSERT_TRUE(is_due());
    world.run_for(100ms);
    for (PoolServer* node : cluster.pool()) node->kill();
    world.run_for(15s);
    ASSERT_TRUE(filling.are_saved());
    ASSERT_EQ(host(0).shard().status().vms(0).pool_pages(), 0);
  }
  void cut_during_its_catalog() {
    withhold(*this, Withheld::catalogs);
    fill_and_kill_pool_once([this] { return host(0).shard().status().pool().used_bytes() > 0; });
  }

  Tenant& disk = add(host(0), 80'000);
  const std::vector<PageNo> pages = pages_between(0, 44'500);  // These fit local NVM.
};

TEST(RefusalBesideRoom, NoneForLocalPagesWhoseDemotionWasCutShort) {
  expect_known_bug("Z11", kRefused, [] {
    FirstDemotion run;
    run.cut_during_its_catalog();
    EXPECT_TRUE(run.saves(run.disk, run.pages, run.kSmall)) << kRefused;
  });
}

TEST(CutShortDemotion, HindersNoOverwriteIfNoCatalogHasListedIt) {
  FirstDemotion run;
  run.host(0).computer().disk.write_latency = 250ms;
  run.fill_and_kill_pool_once(
      [&] { return run.node(0).status().used_bytes() + run.node(1).status().used_bytes() > 0; });
  run.host(0).computer().disk.write_latency = 50us;
  EXPECT_TRUE(run.saves(run.disk, run.pages, run.kSmall)) << kRefused;
}

TEST(RefusalBesideRoom, NoneForTheQuotaOfPagesThatThePoolHasLost) {
  expect_known_bug("Z16", "lost pages stay charged", [] {
    SwapDisks run({.pool_nodes = 2, .dram_bytes = 0, .pool_nvm_bytes = 4 * kMiB});
    Host& host = run.host(0);
    Tenant& disk = run.add(host, 600);
    host.order_quota(disk.model.spec.name(), 500);
    ASSERT_TRUE(run.saves(disk, pages_between(0, 500)));
    run.world.run_for(2s);
    for (PoolServer* node : run.cluster.pool()) wipe(run.cluster, *node);
    for (PoolServer* node : run.cluster.pool()) node->start();
    run.world.run_for(30s);
    const auto lost = std::ranges::count_if(pages_between(0, 500), [&](PageNo page) {
      return !run.world.run(disk.space()->swap_in(page, Need::read));
    });
    ASSERT_GE(lost, 50);
    run.world.run_for(60s);
    EXPECT_TRUE(run.saves(disk, pages_between(500, 550))) << "lost pages stay charged";
  });
}

// The three other nodes could hold every page.
TEST(SlowPoolDisk, HoldsUpNoWriteInAPoolWithGarbage) {
  SwapDisks run({.pool_nodes = 4, .pool_nvm_bytes = 16 * kMiB});
  Tenant& disk = run.add(run.host(0), 4096);
  ASSERT_TRUE(run.saves_all(disk) && run.saves(disk, run.any_pages(disk, 8000)));
  run.node(3).computer().disk.write_latency = 2s;
  Writes writes(run.cluster, disk, run.any_pages(disk, 200), {});
  ASSERT_TRUE(writes.are_saved());
  EXPECT_LT(writes.longest_wait(), 2s) << "a write waits for the slow disk";
}

}  // namespace
}  // namespace tierswap::sim
