// Swap rates and the write budget, on a simulated host with real pagers. Every access is checked.
#include <gtest/gtest.h>

#include "sim/run/test_workload.h"

namespace tierswap::sim {
namespace {

constexpr uint32_t kPages = 2048;
constexpr uint32_t kEntitlement = 1024;
constexpr Workload::Shape kThrasher{kPages, 100us, /*stores=*/true};

struct ThrottledHost : PagingHost {
  explicit ThrottledHost(Sharing sharing, uint64_t write_budget_bytes = 0)
      : PagingHost({.host_nvm_bytes = 48 * kMiB,
                    .pool_nvm_bytes = 16 * kMiB,
                    .policy = "heat",
                    .sharing = sharing,
                    .write_budget_bytes = write_budget_bytes},
                   2, kPages, kPages,
                   {.resident_pages = kEntitlement, .borrows = sharing != Sharing::none}) {}

  pb::VmStatus vm(int number) { return host.shard().status().vms(number); }
  void set_swap_rate(uint64_t bytes) {
    ASSERT_TRUE(world.run(host.shard().set_quota("0", kPages * kPageSize, bytes)));
  }
  uint64_t swap_outs_over(Duration time) {
    const uint64_t before = vm(0).swap_outs();
    world.run_for(time);
    return vm(0).swap_outs() - before;
  }
};

TEST(Throttle, AGuestKeepsToItsSwapRateThroughARestartAndUntilItIsLifted) {
  ThrottledHost sim(Sharing::none);
  sim.set_swap_rate(kMiB);
  sim.host.kill();
  sim.host.start();
  sim.heal();
  {
    const Workload thrasher(sim.world, sim.guest(0), kThrasher);
    EXPECT_NEAR(sim.swap_outs_over(20s), 20 * 256, 256);
    EXPECT_EQ(sim.vm(0).throttled_by(), pb::SWAP_RATE);
    EXPECT_EQ(sim.vm(0).stall_cause(), pb::MEMORY);
    sim.set_swap_rate(0);
    EXPECT_GT(sim.swap_outs_over(1s), 2000);
  }
  sim.read_everything();
}

TEST(Throttle, ALenderDoesNotWaitForTheSwapRateOfItsBorrower) {
  ThrottledHost sim(Sharing::all);
  const Workload borrower(sim.world, sim.guest(0), {kPages, 1ms});
  sim.world.run_for(50s);
  ASSERT_LT(sim.guest(1).held_pages(), kEntitlement / 4);
  sim.set_swap_rate(64 * kKiB);
  const Workload lender(sim.world, sim.guest(1), {kPages, 1ms});
  sim.world.run_for(2s);
  EXPECT_GT(sim.guest(1).held_pages(), kEntitlement * 0.9);
}

TEST(Throttle, AHostKeepsToItsWriteBudgetAtTheExpenseOfTheHeavyWriterAlone) {
  constexpr uint64_t kBytesPerSecond = 32 * kKiB;
  ThrottledHost sim(Sharing::none, kBytesPerSecond * (24h / 1s));
  const Workload thrasher(sim.world, sim.guest(0), kThrasher);
  Workload bystander(sim.world, sim.guest(1), {kPages, 1s, /*stores=*/true});
  ASSERT_TRUE(
      sim.world.run_until([&] { return sim.vm(0).throttled_by() == pb::WRITE_BUDGET; }, 60s));
  sim.world.run_for(30s);
  const uint64_t before = sim.host.shard().status().nvm_written_bytes();
  sim.world.run_for(300s);
  const uint64_t written = sim.host.shard().status().nvm_written_bytes() - before;
  EXPECT_LE(written, 300 * kBytesPerSecond);
  EXPECT_GT(written, 150 * kBytesPerSecond);  // The bystander is still saving up its half.
  EXPECT_LT(bystander.stall(), 0.001);
}

}  // namespace
}  // namespace tierswap::sim
