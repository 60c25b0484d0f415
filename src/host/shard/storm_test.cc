// What a host does for a storm of its memory guests: it keeps room, and stores batches whole.
#include "host/shard/test_storming_host.h"

namespace tierswap {
namespace {

// Every third batch has lost a page, as when its guest stores to it, and goes in record by record.
TEST_F(StormingHost, KeepsJoinedAndSingleRecordsThroughALossOfPower) {
  constexpr PageNo kPages = 60 * kBatchPages;
  MemoryBackend& vm = add_vm("vm", 16 * kMiB);
  int stored_whole = 0;
  for (PageNo first = 0; first < kPages; first += kBatchPages) {
    std::vector<SealedPage> pages = joined_batch(vm, first);
    std::erase_if(pages, [](const SealedPage& one) { return one.page % (3 * kBatchPages) == 5; });
    store(vm, pages);
    stored_whole += pages[0].batch->blocks.empty() ? 1 : 0;
  }
  EXPECT_GE(stored_whole, 30);
  computer.lose_power();
  shard.reset();
  computer.boot();
  start();
  for (PageNo page = 0; page < kPages; ++page) {
    const auto read = world.run(vms[0].space.swap_in(page, Need::read));
    ASSERT_TRUE(read);
    EXPECT_EQ(read->contents.bytes, page % (3 * kBatchPages) == 5 ? "" : contents_of(page).bytes);
  }
}

TEST_F(StormingHost, StoresALongBatchInSeveralBuffersAcrossTheEndsOfExtents) {
  constexpr PageNo kPages = 1000;
  MemoryBackend& vm = add_vm("vm", 16 * kMiB);
  const std::vector<SealedPage> pages = joined_batch(vm, 0, kPages);
  store(vm, pages);
  const auto whole =
      std::ranges::count_if(pages, [](const SealedPage& one) { return one.batch->blocks.empty(); });
  EXPECT_GT(whole, kPages / 4);
  EXPECT_LT(whole, kPages);
  computer.lose_power();
  shard.reset();
  computer.boot();
  start();
  for (PageNo page = 0; page < kPages; ++page) {
    const auto read = world.run(vms[0].space.swap_in(page, Need::read));
    ASSERT_TRUE(read);
    EXPECT_EQ(read->contents.bytes, contents_of(page).bytes);
  }
}

TEST_F(StormingHost, KeepsNoContentsThatTheFullDramTierWouldRefuseUntilTheVmReads) {
  MemoryBackend& vm = add_vm("vm", 16 * kMiB);
  fill(vm, 60 * kBatchPages);
  const std::vector<SealedPage> pages = joined_batch(vm, 0);
  EXPECT_EQ(pages[0].contents.bytes, "");
  store(vm, pages);
  EXPECT_EQ(world.run(vm.space.swap_in(0, Need::read)).value().contents.bytes,
            contents_of(0).bytes);
  EXPECT_EQ(joined_batch(vm, 0)[0].contents.bytes, contents_of(0).bytes);
}

TEST_F(StormingHost, MakesRoomForTheBurstOfANewGuestBeforehand) {
  fill(add_vm("tenant", 128 * kMiB), kNvmPages * 8 / 10);
  MemoryBackend& newcomer = add_vm("newcomer", 16 * 24 * kMiB);
  world.run_for(5s);
  for (const uint32_t node : {0, 1}) pool.kill(node);
  fill(newcomer, 24 * kMiB / kPageSize);
}

TEST_F(StormingHost, KeepsNoRoomForAGuestThatHasHadItsBurst) {
  fill(add_vm("tenant", 384 * kMiB), kNvmPages * 3 / 4);
  world.run_for(5s);
  EXPECT_EQ(shard->status().vms(0).pool_pages(), 0);  // NOLINT(*-optional-access)
}

// Its storms are scaled to its disk, which is 85% full. They begin at 64 pages a second.
struct AgingHost : StormingHost {
  static constexpr PageNo kTenantPages = kNvmPages * 8 / 10;
  static constexpr PageNo kOverwrittenPages = kNvmPages / 5;  // More than all the spare room.

  AgingHost() : StormingHost(4 * kMiB) {
    fill(tenant, kTenantPages);
    world.run_for(10s);
  }

  void overwrite_scattered_pages(Duration pause) {
    for (PageNo i = 0; i < kOverwrittenPages && !HasFailure(); ++i) {
      store(tenant, joined_batch(tenant, i * 7919 % kTenantPages, 1));
      world.run_for(pause);
    }
  }
  void expect_storm_to_take_free_extents() {
    constexpr PageNo kPages = kNvmPages / 16;
    const pb::ShardStatus before = status();
    PageNo stored_whole = 0;
    for (PageNo first = 0; first < kPages; first += kBatchPages) {
      const std::vector<SealedPage> pages = joined_batch(tenant, kTenantPages + first);
      store(tenant, pages);
      stored_whole += pages[0].batch->blocks.empty() ? kBatchPages : 0;
      world.run_for(20ms);
    }
    EXPECT_GT(stored_whole, kPages / 2);
    EXPECT_EQ(status().demoted_bytes(), before.demoted_bytes());
  }
  pb::ShardStatus status() { return shard->status(); }  // NOLINT(*-optional-access)

  MemoryBackend& tenant = add_vm("tenant", 128 * kMiB);
};

TEST_F(AgingHost, KeepsFreeExtentsForAStormThroughCalmWritesWithoutMovingRecords) {
  overwrite_scattered_pages(50ms);
  EXPECT_LT(status().cleaned_bytes(), kOverwrittenPages * kPageSize / 50);
  expect_storm_to_take_free_extents();
}

TEST_F(AgingHost, RefillsTheFreeExtentsThatAStormHasTurnedIntoGaps) {
  overwrite_scattered_pages(0ms);
  world.run_for(20s);
  expect_storm_to_take_free_extents();
  for (PageNo page = 0; page < kTenantPages; page += 7) {
    const auto read = world.run(tenant.space.swap_in(page, Need::read));
    ASSERT_TRUE(read);
    ASSERT_EQ(read->contents.bytes, contents_of(page).bytes);
  }
}

TEST_F(AgingHost, MakesTheRoomThatAStormHasSpentOnlyAfterIt) {
  expect_storm_to_take_free_extents();
  const uint64_t demoted = status().demoted_bytes();
  world.run_for(10s);
  EXPECT_GT(status().demoted_bytes(), demoted + 4 * kMiB);
}

}  // namespace
}  // namespace tierswap
