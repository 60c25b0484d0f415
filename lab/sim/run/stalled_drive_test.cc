// A host's drive stalls for longer than a write's timeout. Slowness must refuse nothing.
#include <gtest/gtest.h>

#include "sim/run/test_script.h"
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

  Disk& drive() { return host(0).computer().disk; }
  void stall(Bandwidth Disk::* accesses = &Disk::writing) {
    world.run_for(2s);
    (drive().*accesses).busy_until = host(0).computer().process.now() + 15s;
  }
  // For 16 MiB of NVM. The disk's last 1,000 pages then fit only the gaps between the others.
  Tenant& add_with_gaps_and_no_pool() {
    Tenant& disk = add(host(0), 4072);
    for (PoolServer* node : cluster.pool()) node->kill();
    for (PageNo first = 0; first < 3072; first += 256) {
      EXPECT_TRUE(saves(disk, pages_between(first, first + 256)));
      for (PageNo page = first; page < first + 256; page += 2) world.run(trim(disk, {page, 1}));
    }
    return disk;
  }
};

TEST(StalledDrive, RefusesNoOverwriteOfAPoolPage) {
  StallingHost run(8 * kMiB);
  Tenant& disk = run.add(run.host(0), 5000);
  ASSERT_TRUE(run.saves_all(disk));
  run.world.run(trim(disk, {2000, 3000}));
  run.stall();
  EXPECT_TRUE(run.saves(disk, pages_between(0, 1500), {.at_once = 1500, .packed_bytes = 200}))
      << kRefused;
}

TEST(StalledDrive, RefusesNoWriteThatFitsTheGapsWhileThePoolIsDown) {
  StallingHost run(16 * kMiB);
  Tenant& disk = run.add_with_gaps_and_no_pool();
  run.stall();
  EXPECT_TRUE(run.saves(disk, pages_between(3072, 4072), {.at_once = 1000})) << kRefused;
}

TEST(StalledDrive, NorIfOnlyItsReadsStall) {
  StallingHost run(16 * kMiB);
  Tenant& disk = run.add_with_gaps_and_no_pool();
  run.stall(&Disk::reading);
  EXPECT_TRUE(run.saves(disk, pages_between(3072, 4072), {.at_once = 1000})) << kRefused;
}

TEST(StalledDrive, NorIfEachAccessTakesLessThanTheTimeout) {
  StallingHost run(16 * kMiB);
  Tenant& disk = run.add_with_gaps_and_no_pool();
  run.drive().read_latency = run.drive().write_latency = 3s;
  EXPECT_TRUE(run.saves(disk, pages_between(3072, 4072), {.at_once = 1000})) << kRefused;
}

TEST(StalledDrive, RefusesNoWriteBesideAnotherVmsTrim) {
  StallingHost run(4 * kMiB);
  Tenant& trimmed = run.add(run.host(0), 600);
  Tenant& written = run.add(run.host(0), 2000);
  ASSERT_TRUE(run.saves_all(trimmed));
  run.stall();
  Scope trimming;
  trimming.spawn(trim(trimmed, {0, 600}));
  run.world.run_for(100ms);
  EXPECT_TRUE(run.saves(written, pages_between(0, 2000), {.at_once = 2000})) << kRefused;
}

// Commits that give no room must not put the answer off for ever.
TEST(SlowDrive, AFullHostStillRefuses) {
  StallingHost run(4 * kMiB);
  Tenant& disk = run.add(run.host(0), 2000);
  for (PoolServer* node : run.cluster.pool()) node->kill();
  ASSERT_FALSE(run.saves_all(disk));
  run.drive().write_latency = 500ms;
  Scope committing;
  committing.spawn([](Shard& shard, std::string vm) -> Task<> {
    for (;;) std::ignore = co_await shard.set_quota(vm, 0, kGiB);
  }(run.host(0).shard(), disk.model.spec.name()));
  Writes writes(run.cluster, disk, pages_between(1990, 2000), {});
  EXPECT_FALSE(writes.are_saved());
  EXPECT_LT(writes.longest_wait(), 60s);
}

TEST(SlowDrive, LetsAFullPoolBeRefilled) {
  Script run(1, 4);
  std::vector<PageNo> pages = run.pages_where(&PageLocation::in_pool);
  for (size_t i = 0; i < pages.size(); i += 6) ASSERT_TRUE(run.free(pages[i]));
  pages = run.pages_where(&PageLocation::in_pool);
  run.host.computer().disk.write_latency = 400ms;
  size_t refills = 0;
  const auto inspect = run.world.fabric.on_send;
  run.world.fabric.on_send = [&](const Port& from, const Port& to, ByteView message) {
    inspect(from, to, message);
    pb::Request request;
    refills += &from == &run.host.computer().port && request.ParseFromString(Bytes(message)) &&
               request.has_refill_segment();
  };
  run.cluster.end_fault_free_period();
  for (int i = 0; i < 200; ++i)
    ASSERT_TRUE(run.world.run(run.write(run.world.random().pick(pages), 10s))) << kRefused;
  EXPECT_GT(refills, 0);
}

TEST(UnreadableDrive, RefusesNoWriteThoughItsFirstBlockReads) {
  StallingHost run(4 * kMiB);
  Tenant& disk = run.add(run.host(0), 2000);
  const Time mended = run.world.now() + 25s;
  run.drive().on_read = [&](uint64_t offset, uint64_t length) {
    for (uint64_t at = std::max<uint64_t>(offset, kBlockSize); at < offset + length;
         at += kSectorSize) {
      run.world.now() < mended ? run.drive().misread(at, Disk::Misread::fails)
                               : run.drive().read_right_again(at);
    }
  };
  EXPECT_TRUE(run.saves_all(disk)) << kRefused;
  EXPECT_GE(run.world.now(), mended);
}

}  // namespace
}  // namespace tierswap::sim
