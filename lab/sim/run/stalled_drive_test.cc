// A host's drive stalls for longer than a write's timeout. Slowness must refuse nothing.
#include "sim/run/test_known_bug.h"
#include "sim/run/test_swap_disks.h"

namespace tierswap::sim {
namespace {

constexpr auto kRefused = "a write is refused for slowness";

Task<> trim(Tenant& disk, PageRange pages) {
  EXPECT_TRUE(co_await disk.space()->free(pages, kNever));
}

struct StallingHost : SwapDisks {
  explicit StallingHost(uint64_t nvm_bytes)
      : SwapDisks({.dram_bytes = 0, .host_nvm_bytes = nvm_bytes, .pool_nvm_bytes = 64 * kMiB}) {}

  void stall() {
    world.run_for(2s);
    Computer& computer = host(0).computer();
    computer.disk.writing.busy_until = computer.process.now() + 15s;
  }
};

TEST(StalledDrive, RefusesNoOverwriteOfAPoolPage) {
  expect_known_bug("Z12", kRefused, [] {
    StallingHost run(8 * kMiB);
    Tenant& disk = run.add(run.host(0), 5000);
    ASSERT_TRUE(run.saves_all(disk));
    run.world.run(trim(disk, {2000, 3000}));
    run.stall();
    EXPECT_TRUE(run.saves(disk, pages_between(0, 1500), {.at_once = 1500, .packed_bytes = 200}))
        << kRefused;
  });
}

TEST(StalledDrive, RefusesNoWriteThatFitsTheGapsWhileThePoolIsDown) {
  expect_known_bug("Z13", kRefused, [] {
    StallingHost run(16 * kMiB);
    Tenant& disk = run.add(run.host(0), 4072);
    for (PoolServer* node : run.cluster.pool()) node->kill();
    for (PageNo first = 0; first < 3072; first += 256) {
      ASSERT_TRUE(run.saves(disk, pages_between(first, first + 256)));
      for (PageNo page = first; page < first + 256; page += 2) run.world.run(trim(disk, {page, 1}));
    }
    run.stall();
    EXPECT_TRUE(run.saves(disk, pages_between(3072, 4072), {.at_once = 1000})) << kRefused;
  });
}

TEST(StalledDrive, RefusesNoWriteBesideAnotherVmsTrim) {
  expect_known_bug("Z14", kRefused, [] {
    StallingHost run(4 * kMiB);
    Tenant& trimmed = run.add(run.host(0), 600);
    Tenant& written = run.add(run.host(0), 2000);
    ASSERT_TRUE(run.saves_all(trimmed));
    run.stall();
    Scope trimming;
    trimming.spawn(trim(trimmed, {0, 600}));
    run.world.run_for(100ms);
    EXPECT_TRUE(run.saves(written, pages_between(0, 2000), {.at_once = 2000})) << kRefused;
  });
}

}  // namespace
}  // namespace tierswap::sim
