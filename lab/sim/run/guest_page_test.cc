// What a real pager does when the stored copies of its guest's pages are damaged, gone or out of
// reach.
#include <gtest/gtest.h>

#include <ranges>

#include "format/plain.h"
#include "sim/run/test_script.h"

namespace tierswap::sim {
namespace {

constexpr uint32_t kPages = 512;

// One guest, about half of whose pages are in the pool.
struct PooledGuest : PagingHost {
  explicit PooledGuest(uint32_t pool_nodes = 3, uint64_t host_nvm_bytes = kMiB)
      : PagingHost({.pool_nodes = pool_nodes,
                    .dram_bytes = 0,
                    .host_nvm_bytes = host_nvm_bytes,
                    .pool_nvm_bytes = 8 * kMiB,
                    .policy = "heat",
                    .sharing = Sharing::none},
                   1, kPages, kPages, {.dense = 1, .fullness = 1, .resident_pages = 64}) {
    heal();
  }

  PageLocation location_of(PageNo page) {
    return host.shard().location_of(guest(0).model.id(), page);
  }
  void wipe(Node& node) {
    node.lose_power();
    node.computer().disk.restore({});
    cluster.note_lost_disk(node);
    node.start();
  }
  // Where the disk has the headers of the page's records.
  std::vector<uint64_t> records_of(PageNo page, const Disk& disk) {
    const Bytes page_and_vm = Bytes(view_of(page)) + Bytes(view_of(guest(0).model.id()));
    const Bytes image = disk.durable().read(0, disk.size());
    std::vector<uint64_t> found;
    for (size_t at = 0; (at = image.find(page_and_vm, at + 1)) != Bytes::npos;) found.push_back(at);
    return found;
  }
  // Afterwards every page is resident, and some still have their copies in that tier.
  void take_in_all_pages(bool (PageLocation::*is_in_tier)() const = &PageLocation::in_pool) {
    guest(0).set_limits({.entitlement = kPages}, false);
    ASSERT_TRUE(touch_all(20s));
    world.run_for(1s);
    ASSERT_EQ(memory->held_pages(), kPages);
    ASSERT_TRUE(std::ranges::any_of(std::views::iota(0u, kPages), is_in_tier,
                                    [this](PageNo page) { return location_of(page); }));
  }
  // Returns whether the guest has accessed all of its pages in that time.
  bool touch_all(Duration limit, bool writes = false, PageNo first = 0) {
    touching.emplace().spawn([](PooledGuest& run, bool with_stores, PageNo from) -> Task<> {
      for (PageNo page = 0; page < kPages; ++page) {
        std::optional<ContentId> stored;
        if (with_stores) stored = draw_content(run.world.random(), 1);
        co_await run.guest(0).memory().access((from + page) % kPages, stored);
      }
    }(*this, writes, first));
    return finishes(limit);
  }
  Task<> detach_and_release() {
    dynamic_cast<CheckedSpace&>(*guest(0).space()).note_detached();
    return release_guest_pages(host.computer().process, *guest(0).space());
  }
  bool finishes(Duration limit) {
    return world.run_until([&] { return touching->size() == 0 || is_stopped; }, limit) &&
           !is_stopped;
  }

  std::shared_ptr<Memory> memory = guest(0).shared_memory();
  const std::optional<Error>& is_stopped = memory->stopped();
  std::optional<Scope> touching;
};

TEST(GuestPage, AGuestWaitsForRecordsThatReadWrongOrNotAtAll) {
  for (const Disk::Misread how : {Disk::Misread::fails, Disk::Misread::wrong_bytes}) {
    for (const bool in_pool : {false, true}) {
      PooledGuest run;
      std::vector<std::pair<Disk*, uint64_t>> sectors;
      SCOPED_TRACE(in_pool ? "in the pool" : "local");
      // The first page of that tier, found by its record's header.
      const auto is_in_tier = in_pool ? &PageLocation::in_pool : &PageLocation::is_local;
      PageNo page = 1;
      while (!(run.location_of(page).*is_in_tier)() || run.memory->is_present(page)) ++page;
      const RecordHeader header{.page = page, .vm = run.guest(0).model.id()};
      const ByteView page_and_vm = view_of(header).substr(offsetof(RecordHeader, page), 12);
      for (Node* node : run.cluster.nodes()) {
        if ((node != &run.host) != in_pool) continue;
        Disk& disk = node->computer().disk;
        const Bytes image = disk.durable().read(0, disk.size());
        for (size_t at = 0; (at = image.find(page_and_vm, at + 1)) != Bytes::npos;)
          sectors.emplace_back(&disk, at);
      }
      for (const auto& [disk, at] : sectors) disk->misread(at, how);

      // That page comes first, before the swap-outs of others can write its sector again.
      EXPECT_FALSE(run.touch_all(20s, false, page));
      ASSERT_FALSE(run.is_stopped);
      EXPECT_TRUE(run.guest(0).unreadable_page());
      for (const auto& [disk, at] : sectors) disk->read_right_again(at);
      EXPECT_TRUE(run.finishes(20s));
      EXPECT_FALSE(run.guest(0).unreadable_page());
    }
  }
}

TEST(GuestPage, AGuestIsStoppedForAPageThatNoPoolNodeHas) {
  PooledGuest run;
  for (PoolServer* server : run.cluster.pool()) run.wipe(*server);
  EXPECT_FALSE(run.touch_all(30s));
  ASSERT_TRUE(run.is_stopped);
  EXPECT_EQ(run.is_stopped->code, Code::lost);
}

// The guest has every page when the pool's disks are lost, and is made to shrink later.
TEST(GuestPage, AnUnchangedPageIsWrittenAgainIfItsPoolCopiesMayBeGone) {
  for (const bool pool_is_back : {true, false}) {
    PooledGuest run;
    run.guest(0).set_limits({.entitlement = kPages}, false);
    ASSERT_TRUE(run.touch_all(20s));
    run.world.run_for(1s);
    ASSERT_EQ(run.memory->held_pages(), kPages);
    ASSERT_GT(run.host.shard().status().vms(0).pool_pages(), 0);
    for (PoolServer* server : run.cluster.pool()) {
      run.wipe(*server);
      if (!pool_is_back) server->kill();
    }
    run.world.run_for(15s);
    run.guest(0).set_limits({.entitlement = 64}, false);
    run.world.run_for(5s);
    for (PoolServer* server : run.cluster.pool()) server->start();
    EXPECT_TRUE(run.world.run_until([&] { return run.memory->held_pages() <= 64; }, 60s));
    EXPECT_TRUE(run.touch_all(60s));
  }
}

// The nodes' daemons live on, so no connection breaks.
void fail_both_disks_after_two_nodes_join(Duration pause) {
  PooledGuest run(2);
  const std::vector<PoolServer*> holders = run.cluster.pool();
  for (int added = 0; added < 2; ++added) run.cluster.add_pool_node().start();
  run.heal();
  run.take_in_all_pages();
  if (pause > 0s) run.world.run_for(pause);
  run.cluster.end_fault_free_period();
  for (PoolServer* server : holders) server->computer().disk.reads_fail = true;
  run.world.run_for(30s);
  run.guest(0).set_limits({.entitlement = 64}, false);
  run.world.run_for(5s);
  for (PoolServer* server : holders) {
    server->computer().disk.reads_fail = false;
    run.wipe(*server);
  }
  EXPECT_TRUE(run.world.run_until([&] { return run.memory->held_pages() <= 64; }, 60s));
  EXPECT_TRUE(run.touch_all(60s));
}

TEST(GuestPage, AnUnchangedPageIsNotEvictedOnTheStrengthOfDisksThatHaveFailed) {
  fail_both_disks_after_two_nodes_join(30s);  // Rebalancing has ended.
}

TEST(GuestPage, NorIfTheyFailJustAfterOtherNodesHaveJoined) {
  fail_both_disks_after_two_nodes_join(0s);
}

TEST(GuestPage, AnUnchangedPageIsWrittenAgainOnceAScrubHasFoundBothCopiesDamaged) {
  for (const uint32_t pool_nodes : {2, 3, 5}) {
    PooledGuest run(pool_nodes);
    run.take_in_all_pages();
    PageNo page = 1;
    while (!run.location_of(page).in_pool()) ++page;
    for (PoolServer* server : run.cluster.pool()) {
      Disk& disk = server->computer().disk;
      for (const uint64_t at : run.records_of(page, disk)) disk.flip_bit(at + 100);
      run.cluster.note_bad_sector(*server);
    }
    run.world.run_for(100s);
    run.guest(0).set_limits({.entitlement = 64}, false);
    ASSERT_TRUE(run.world.run_until([&] { return run.memory->held_pages() <= 64; }, 60s));
    EXPECT_TRUE(run.touch_all(60s));
    EXPECT_TRUE(run.touch_all(60s));
  }
}

// Nothing reads the records between the damage and the eviction. After a restart, the host knows
// nothing of what pool nodes have said of their copies before.
TEST(GuestPage, AnUnchangedPageIsWrittenAgainIfItsCopiesHaveGoneBadUnnoticed) {
  for (const bool in_pool : {false, true}) {
    for (const bool restarts : {false, true}) {
      SCOPED_TRACE(fmt::format("in the pool: {}, after a restart: {}", in_pool, restarts));
      PooledGuest run;
      run.cluster.end_fault_free_period();
      if (restarts) {
        run.host.kill();
        run.host.start();
        run.heal();
      }
      run.take_in_all_pages();
      PageNo page = 1;
      while (!(in_pool ? run.location_of(page).in_pool() : run.location_of(page).is_local()))
        ++page;
      for (Node* node : run.cluster.nodes()) {
        if ((node != &run.host) != in_pool) continue;
        Disk& disk = node->computer().disk;
        for (const uint64_t at : run.records_of(page, disk)) disk.flip_bit(at + 100);
      }
      run.guest(0).set_limits({.entitlement = 16}, false);
      ASSERT_TRUE(run.world.run_until([&] { return run.memory->held_pages() <= 16; }, 60s));
      // The page may be among those that the guest has kept.
      for (PageNo other = 0; other < 4 * kPages && run.memory->is_present(page); ++other) {
        if (other % kPages != page) run.world.run(run.memory->access(other % kPages, {}));
      }
      ASSERT_FALSE(run.memory->is_present(page));
      EXPECT_TRUE(run.touch_all(60s));
    }
  }
}

struct Evictions {
  // Of the resident pages with a copy in that tier.
  void add(PooledGuest& run, bool (PageLocation::*is_in_tier)() const) {
    std::map<PageNo, Version> versions;
    for (PageNo page = 0; page < kPages; ++page) {
      if (run.memory->is_present(page) && (run.location_of(page).*is_in_tier)())
        versions[page] = run.memory->noted_version(page);
    }
    const auto has_lost_its_copy = [&](const auto& entry) {
      const PageLocation location = run.location_of(entry.first);
      return !location.is_local() && !location.in_pool();
    };
    run.guest(0).set_limits({.entitlement = 16}, false);
    ASSERT_TRUE(run.world.run_until([&] {
      std::erase_if(versions, has_lost_its_copy);
      return run.memory->held_pages() <= 16;
    }));
    std::erase_if(versions, [&](const auto& entry) { return !run.memory->is_saved(entry.first); });
    evicted += std::ssize(versions);
    kept += std::ranges::count_if(versions, [&](const auto& before) {
      return run.memory->noted_version(before.first) == before.second;
    });
  }
  void expect_most_kept() const {
    EXPECT_GT(evicted, 64);
    EXPECT_GT(kept, evicted * 3 / 4);
  }

  int64_t evicted = 0;
  int64_t kept = 0;
};

// The shard drops some copies of resident pages to make room. Those pages are written again, and
// so are the few whose copies it is dropping or moving at that moment.
TEST(GuestPage, UnchangedPagesWithGoodCopiesAreNotWrittenAgain) {
  for (const auto is_in_tier : {&PageLocation::is_local, &PageLocation::in_pool}) {
    // Local copies last only where NVM has room for them.
    PooledGuest run(3, is_in_tier == &PageLocation::is_local ? 8 * kMiB : kMiB);
    run.take_in_all_pages(is_in_tier);
    Evictions evictions;
    evictions.add(run, is_in_tier);
    evictions.expect_most_kept();
  }
}

// The host soon drops such copies, so the guest takes in only a few local pages at a time.
TEST(GuestPage, NorAreThoseWithLocalCopiesInTightNvm) {
  PooledGuest run;
  Evictions evictions;
  for (int round = 0; round < 32; ++round) {
    run.guest(0).set_limits({.entitlement = 48}, false);
    for (int taken = 0, tries = 0; taken < 16 && tries < 1000; ++tries) {
      const PageNo page = run.world.random().below(kPages);
      if (!run.location_of(page).is_local()) continue;
      run.world.run(run.memory->access(page, std::nullopt, 0));
      ++taken;
    }
    evictions.add(run, &PageLocation::is_local);
  }
  evictions.expect_most_kept();
}

// KVM asks for a writable page even if its guest only reads.
TEST(GuestPage, AWriteFaultThatChangesNothingLeavesThePageInThePool) {
  PooledGuest run;
  std::map<PageNo, Version> versions;
  std::vector<ContentId> contents;
  for (PageNo page = 0; page < kPages; ++page)
    contents.push_back(run.world.run(run.memory->access(page, std::nullopt)));
  run.world.run_for(1s);
  for (PageNo page = 0; page < kPages; ++page) {
    if (run.memory->is_saved(page) && run.location_of(page).in_pool())
      versions[page] = run.memory->noted_version(page);
  }
  ASSERT_GT(versions.size(), 64);

  run.guest(0).set_limits({.entitlement = kPages}, false);
  for (PageNo step = 0; step < kPages; ++step) {
    const PageNo page = step * (step + 1) / 2 % kPages;  // Each once, in no order to prefetch by.
    if (versions.contains(page)) run.world.run(run.memory->access(page, contents[page]));
  }
  run.world.run_for(1s);
  run.guest(0).set_limits({.entitlement = 16}, false);
  ASSERT_TRUE(run.world.run_until([&] { return run.memory->held_pages() <= 16; }));
  const auto kept = std::ranges::count_if(versions, [&](const auto& before) {
    return run.memory->is_saved(before.first) &&
           run.memory->noted_version(before.first) == before.second;
  });
  EXPECT_GT(kept, std::ssize(versions) * 3 / 4);
}

TEST(GuestPage, AGuestThatNeedsNothingFromTwoAbsentNodesOfFourRunsOn) {
  PooledGuest run(2);
  for (int added = 0; added < 2; ++added) run.cluster.add_pool_node().start();
  run.heal();
  for (const size_t absent : {0, 1}) run.cluster.pool()[absent]->kill();
  run.world.run_for(3s);
  run.world.run(run.memory->free({0, kPages}));
  EXPECT_TRUE(run.touch_all(25s, true));
}

TEST(GuestPage, TheLocalPagesOfAGuestThatHasExitedAreFreedWhileThePoolIsAway) {
  PooledGuest run;
  for (PoolServer* server : run.cluster.pool()) server->kill();
  run.world.run_for(3s);
  ASSERT_GT(run.host.shard().status().vms(0).local_pages(), 0);
  Scope release;
  release.spawn(run.detach_and_release());
  run.world.run_for(1s);
  EXPECT_EQ(run.host.shard().status().vms(0).local_pages(), 0);
  EXPECT_GT(run.host.shard().status().vms(0).pool_pages(), 0);
}

TEST(GuestPage, TheLocalPagesOfAGuestThatHasExitedAreFreedWhileThePoolTakesNoCatalog) {
  PooledGuest run;
  run.cluster.end_fault_free_period();
  withhold(run, Withheld::records);
  run.world.run_for(3s);
  Scope release;
  release.spawn(run.detach_and_release());
  run.world.run_for(30s);
  EXPECT_EQ(run.host.shard().status().vms(0).local_pages(), 0);
  EXPECT_GT(run.host.shard().status().vms(0).pool_pages(), 0);
}

}  // namespace
}  // namespace tierswap::sim
