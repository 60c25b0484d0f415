// What a guest gets for its pages when its host has other versions of them, or an old disk.
#include <gtest/gtest.h>

#include "host/index/vm_state.h"
#include "sim/run/test_known_bug.h"
#include "sim/run/test_paged_guest.h"

namespace tierswap::sim {
namespace {

// The guest reads in order, so most of these pages are first met by a prefetch.
TEST_F(PageVersions, NoTierGivesAGuestAnotherVersion) {
  uint32_t replaced = 0;
  for (PageNo page = 0; page < kPages; ++page) {
    if (page % 8 == 0 || !memory_->is_saved(page)) continue;
    replace_copy(page);
    ++replaced;
  }
  world.run_for(3s);
  std::set<Tier> tiers;
  for (PageNo page = 1; page < kPages; page += 2) {
    if (memory_->is_saved(page)) tiers.insert(backend().direct.locate(page).tier);
  }
  ASSERT_EQ(tiers, (std::set{Tier::dram, Tier::local, Tier::pool}));
  const Reads reads = read_absent_pages();
  EXPECT_EQ(reads.other_versions, replaced) << reads.text();
  EXPECT_EQ(reads.wrong + reads.missing, 0) << reads.text();
  EXPECT_GT(reads.right, 0);
}

TEST_F(PageVersions, AnotherVersionCostsNothingUntilTheGuestNeedsThatPage) {
  constexpr PageNo kReplaced = 200;
  replace_copy(kReplaced);
  for (PageNo page = 0; page < kPages; ++page) {
    if (page != kReplaced) ASSERT_EQ(world.run(memory_->access(page, {})), contents_[page]);
  }
  EXPECT_FALSE(memory_->is_present(kReplaced));
  world.run(memory_->free({kReplaced, 1}));
  EXPECT_EQ(world.run(memory_->access(kReplaced, {})), kZeros);
}

// A daemon may die after an acknowledgement, before the version is noted, or before the page is
// discarded. The page is still present, so neither the notes nor the stored copy count.
TEST_F(PageVersions, AnEvictionThatWasCutShortCostsNoPage) {
  pager_.reset();
  int cut_short = 0;
  for (PageNo page = 0; page < kPages; ++page) {
    if (!memory_->is_present(page)) continue;
    replace_copy(page);
    if (++cut_short % 3 > 0) memory_->note_version(page, backend().cache.version_of(page));
    if (cut_short % 3 > 1) memory_->set_saved(page, true);
  }
  ASSERT_GT(cut_short, 3);
  attach();
  for (PageNo page = 0; page < 2 * kPages; ++page) {
    ASSERT_EQ(world.run(memory_->access(page % kPages, {})), contents_[page % kPages]);
  }
}

// Its signed claim is the one thing that it cannot make up.
TEST_F(PageVersions, AHypervisorThatNamesItsPredecessorsVersionsGetsNoPage) {
  pager_.reset();
  memory_->note_claim({.guest = memory_->noted_claim().guest});
  const Reads reads = read_absent_pages();
  EXPECT_EQ(reads.right + reads.wrong, 0) << reads.text();
  EXPECT_GT(reads.missing, 0);
}

TEST_F(PageVersions, ARecoveryAfterAnOverwriteOffersNoStalePage) {
  constexpr PageNo kChanged = 0;
  world.run_for(6s);  // For the dead slots so far to be reported.

  ASSERT_TRUE(location_of(kChanged).in_pool());
  world.run(memory_->access(kChanged, {}));  // A page that is first read keeps its pool copy.
  write(kChanged);
  cut_host_off();  // So the last catalog, which lists that copy, stays the last.
  evict_by_reading_local_pages(kChanged);
  put_disk_back({});
  const Reads reads = read_absent_pages();
  EXPECT_EQ(reads.wrong, 0) << reads.text();
  EXPECT_EQ(reads.other_versions, 1) << reads.text();
  EXPECT_GT(reads.right, 0);
}

// The guest has noted no version, as under release 0.1.0, so only its count can tell.
TEST_F(PageVersions, AnOldDiskThatNoOtherNodeCanTellOffersNoStalePage) {
  cut_host_off();
  world.run_for(3s);
  Image old = host.computer().disk.durable();
  for (PageNo page = 0; page < kPages; ++page) {
    if (!location_of(page).in_pool()) write(page);
  }
  put_disk_back(std::move(old));
  forget_versions();
  const Reads reads = read_absent_pages();
  EXPECT_EQ(reads.wrong + reads.other_versions, 0) << reads.text();
  EXPECT_GT(reads.missing, 0);
}

// No other node has heard of the guest's last swap-outs.
class OldDiskThatPassesForCurrent : public PageVersions {
 protected:
  OldDiskThatPassesForCurrent() {
    cut_host_off();
    world.run_for(3s);
    Image old = host.computer().disk.durable();
    std::vector<Version> on_disk;
    for (PageNo page = 0; page < kPages; ++page)
      on_disk.push_back(backend().cache.version_of(page));
    for (PageNo page = 0, written = 0; written < kResidentPages + 8; ++page) {
      if (location_of(page).in_pool()) continue;
      write(page);
      ++written;
    }
    world.run_for(1s);
    for (PageNo page = 0; page < kPages; ++page)
      current_ += memory_->is_saved(page) && memory_->noted_version(page) == on_disk[page];
    put_disk_back(std::move(old));
    EXPECT_FALSE(backend().space.has_lost_a_disk()) << "the copy should pass for current";
  }

  void expect_current_pages() {
    const Reads reads = read_absent_pages();
    EXPECT_EQ(reads.wrong, 0) << reads.text();
    EXPECT_GT(reads.other_versions, 0) << reads.text();
    EXPECT_GT(current_, kPages / 2);
    EXPECT_EQ(reads.right, current_) << reads.text();
  }

  uint32_t current_ = 0;
};

TEST_F(OldDiskThatPassesForCurrent, CostsOnlyThePagesThatItLacks) { expect_current_pages(); }

// The guest's pager frees the copies of its resident pages meanwhile.
TEST_F(OldDiskThatPassesForCurrent, AlsoIfItsGuestRestsWhileOnlyTwoWitnessesAnswer) {
  host.computer().etcd.cut_off = true;
  for (PoolServer* server : cluster.pool() | std::views::drop(2))
    world.fabric.cut(host.computer().port, server->computer().port);
  world.run_for(5s);
  attach();
  world.run_for(5s);
  reconnect_host();
  expect_current_pages();
}

TEST_F(PageVersions, AChangedPoolPageLeavesItsGuestWhileThePoolIsAway) {
  const PageNo page = absent_pool_pages().front();
  world.run(memory_->access(page, {}));
  write(page);
  cut_host_off();
  world.run_for(3s);
  ASSERT_TRUE(location_of(page).in_pool());
  evict_by_reading_local_pages(page);
  EXPECT_FALSE(memory_->is_present(page));
  EXPECT_TRUE(location_of(page).is_local());
  EXPECT_EQ(world.run(memory_->access(page, {})), contents_[page]);
}

// As release 0.1.0 leaves a guest. One of its pages is lost, so that version stays unknown.
TEST_F(PageVersions, TheChangesOfAGuestThatLacksAVersionWaitForThePool) {
  const std::vector<PageNo> pages = absent_pool_pages();
  pager_.reset();
  ASSERT_TRUE(world.run(backend().space.free({pages[0], 1}, kNever)));
  forget_versions();
  attach();
  cut_host_off();
  world.run_for(3s);
  const PackedPage other = pack(contents_of(draw_content(world.random(), 1)));
  EXPECT_FALSE(world.run(backend().space.swap_out(pages[1], other, daemon().now() + 1s)));

  world.run(memory_->free({pages[0], 1}));
  attach();
  world.run_for(1s);
  EXPECT_TRUE(world.run(backend().space.swap_out(pages[1], other, daemon().now() + 1s)));
}

TEST_F(PageVersions, DeadPoolPagesAreReportedInBatches) {
  const std::vector<PageNo> pages = absent_pool_pages();
  int catalogs = 0;
  const auto observe = world.fabric.on_send;
  world.fabric.on_send = [&](const Port& from, const Port& to, ByteView message) {
    observe(from, to, message);
    pb::Request request;
    if (&from == &host.computer().port && request.ParseFromString(Bytes(message)) &&
        request.record_ledger().has_catalog())
      ++catalogs;
  };
  for (size_t i = 0; i < 20; ++i) {
    world.run(memory_->free({pages.at(i * 7), 1}));
    world.run_for(200ms);
    ASSERT_TRUE(location_of(pages[i * 7]).is_zero());
  }
  world.run_for(6s);
  world.fabric.on_send = observe;
  EXPECT_LE(catalogs, 2 * cluster.pool().size());
  put_disk_back({});
  for (size_t i = 0; i < 20; ++i) EXPECT_FALSE(location_of(pages[i * 7]).is_stored());
}

TEST_F(PageVersions, APageThatIsOverwrittenAndDemotedAgainOutlastsItsHostsDisk) {
  std::vector<PageNo> changed = absent_pool_pages();
  std::erase_if(changed, [](PageNo page) { return page % 4 == 0; });  // No segment empties.
  std::vector<PageNo> others;
  for (PageNo page = 0; page < kPages; ++page) {
    if (!location_of(page).in_pool()) others.push_back(page);
  }
  for (const PageNo page : others) world.run(memory_->free({page, 1}));
  for (const PageNo page : changed) write(page);
  world.run_for(3s);
  for (const PageNo page : others) write(page);
  world.run_for(1s);
  const std::vector<PageNo> in_pool = absent_pool_pages();
  ASSERT_NE(std::ranges::find_first_of(changed, in_pool), changed.end());
  put_disk_back({});
  for (const PageNo page : in_pool)
    EXPECT_EQ(backend().cache.version_of(page), memory_->noted_version(page)) << "lost data";
}

TEST_F(PageVersions, ANewGuestWaitsUntilNoCatalogListsItsPredecessorsPages) {
  free_all_pages_without_the_pool();
  pager_.reset();
  EXPECT_FALSE(backend().cache.accept_guest({})) << "accepted too soon";
  reconnect_host();
  world.run(release_guest_pages(daemon(), backend().space));
  ASSERT_TRUE(backend().cache.accept_guest({}));
  const GuestClaim successor = backend().cache.claim();
  put_disk_back({});
  EXPECT_FALSE(backend().space.has_pages());
  EXPECT_TRUE(backend().cache.accept_guest(successor));
}

TEST_F(PageVersions, ThatWaitOutlastsARestart) {
  free_all_pages_without_the_pool();
  restart();
  EXPECT_FALSE(backend().cache.accept_guest({})) << "accepted too soon";
  reconnect_host();
  world.run(release_guest_pages(daemon(), backend().space));
  EXPECT_TRUE(backend().cache.accept_guest({}));
}

TEST_F(PageVersions, AVmWhoseDeadPagesComeBackIsNoSwapDisk) {
  free_all_pages_without_the_pool();
  put_disk_back({});
  ASSERT_TRUE(backend().space.has_pages());
  EXPECT_TRUE(backend().space.spec().is_memory());
  attach();
  for (PageNo page = 0; page < kPages; ++page)
    ASSERT_EQ(world.run(memory_->access(page, {})), kZeros);
  EXPECT_TRUE(world.run_until([&] { return !backend().space.has_pages(); }, 10s));
}

TEST_F(PageVersions, AQuotaIsNotLoweredBelowWhatARecoveryWouldFind) {
  constexpr uint64_t kQuota = kResidentPages * kPageSize;
  free_all_pages_without_the_pool();
  EXPECT_FALSE(world.run(host.shard().set_quota("0", kQuota))) << "lowered too soon";
  reconnect_host();
  world.run_for(1s);
  ASSERT_TRUE(world.run(host.shard().set_quota("0", kQuota)));
  put_disk_back({});
  EXPECT_EQ(backend().space.spec().quota_bytes(), kQuota);
}

// Two daemons that start on copies of one disk know nothing of each other's guests.
TEST_F(PageVersions, TwoCopiesOfADiskGiveTheirNextGuestsDifferentMarks) {
  pager_.reset();
  ASSERT_TRUE(world.run(backend().space.free({0, kPages}, kNever)));
  world.run_for(3s);
  cut_host_off();
  world.run_for(3s);
  Image copy = host.computer().disk.durable();
  const auto next_mark = [this] {
    EXPECT_TRUE(backend().cache.accept_guest({}));
    return VmState::Guest{backend().cache.claim().guest}.mark();
  };
  const uint32_t first = next_mark();
  put_disk_back(std::move(copy));
  ASSERT_FALSE(backend().space.has_lost_a_disk()) << "the copy should pass for current";
  EXPECT_NE(next_mark(), first);
}

class GuestOnAnOldDisk : public PageVersions {
 protected:
  GuestOnAnOldDisk() : PageVersions(/*pool_nvm_bytes=*/24 * kMiB) {}

  // A change follows, by which the ledger knows the copy to be old.
  Image copy_disk(uint64_t quota_pages = kPages) {
    Image old = host.computer().disk.durable();
    EXPECT_TRUE(world.run(host.shard().set_quota("0", quota_pages * kPageSize)));
    return old;
  }
  std::map<PageNo, Version> absent_local_pages() {
    std::map<PageNo, Version> pages;
    for (PageNo page = 0; page < kPages; ++page) {
      if (memory_->is_saved(page) && location_of(page).is_local())
        pages[page] = memory_->noted_version(page);
    }
    EXPECT_GT(pages.size(), 16);
    return pages;
  }
  void expect_every_page() {
    const Reads reads = read_absent_pages();
    EXPECT_EQ(reads.wrong + reads.other_versions + reads.missing, 0) << reads.text();
  }
};

TEST_F(GuestOnAnOldDisk, KeepsEveryPageIfItHasChangedNone) {
  put_disk_back(copy_disk());
  ASSERT_TRUE(backend().space.has_lost_a_disk());
  expect_every_page();
}

TEST_F(GuestOnAnOldDisk, KeepsThemThroughAPowerCutAfterEachCommitOfTheRecovery) {
  const Image old = copy_disk();
  const std::map<PageNo, Version> local = absent_local_pages();
  pager_.reset();
  const auto counter = [this] { return host.computer().rollback_marker.counter; };
  for (int commits = 1, has_served = 0; !has_served; ++commits) {
    host.lose_power();
    host.computer().disk.restore(old);
    cluster.note_lost_disk(host);
    host.start();
    for (int i = 0; i < commits; ++i)
      world.run_until([&, before = counter()] { return counter() != before || host.serving(); });
    has_served = host.serving();
    host.lose_power();
    put_disk_back(host.computer().disk.durable());
    for (const auto& [page, version] : local) ASSERT_EQ(backend().cache.version_of(page), version);
  }
  expect_every_page();
}

TEST_F(GuestOnAnOldDisk, KeepsOneWhoseDeadCopyThePoolStillLists) {
  constexpr PageNo kChanged = 0;
  world.run_for(6s);
  ASSERT_TRUE(location_of(kChanged).in_pool());
  world.run(memory_->access(kChanged, {}));
  write(kChanged);
  cut_host_off();
  host.computer().etcd.cut_off = false;
  evict_by_reading_local_pages(kChanged);
  world.run_for(1s);
  ASSERT_TRUE(absent_local_pages().contains(kChanged));
  put_disk_back(copy_disk());
  expect_every_page();
}

TEST_F(GuestOnAnOldDisk, LosesOnlyThePagesThatItHasChanged) {
  const std::map<PageNo, Version> before = absent_local_pages();
  const Image old = copy_disk();
  const PageNo changed = before.begin()->first;
  write(changed);
  evict_by_reading_local_pages(changed);
  world.run_for(6s);
  const auto later = std::ranges::count_if(absent_local_pages(), [&](const auto& page) {
    return std::ranges::count(before, page) == 0;
  });
  put_disk_back(old);
  const Reads reads = read_absent_pages();
  EXPECT_EQ(reads.wrong, 0) << reads.text();
  EXPECT_GT(reads.other_versions, 0) << reads.text();
  EXPECT_LE(reads.other_versions + reads.missing, later) << reads.text();
}

TEST_F(GuestOnAnOldDisk, StaysWithinItsPresentQuota) {
  constexpr uint64_t kQuotaPages = 16;
  const Image old = host.computer().disk.durable();
  world.run(memory_->free({0, kPages}));
  world.run_for(6s);
  copy_disk(kQuotaPages);
  put_disk_back(old);
  put_disk_back(host.computer().disk.durable());
  EXPECT_EQ(backend().space.spec().quota_bytes(), kQuotaPages * kPageSize);
  EXPECT_EQ(backend().space.used_pages(), kQuotaPages);
}

TEST_F(GuestOnAnOldDisk, FitsALowerQuotaByGivingUpOnlyDeadPages) {
  constexpr PageNo kLeft = kPages - 2 * kResidentPages;
  const Image old = host.computer().disk.durable();
  const std::map<PageNo, Version> local = absent_local_pages();
  for (const PageNo page : local | std::views::keys | std::views::reverse) {
    if (backend().space.used_pages() > kLeft) world.run(memory_->free({page, 1}));
    world.run_for(1s);
  }
  const uint64_t quota = backend().space.used_pages();
  copy_disk(quota);
  put_disk_back(old);
  ASSERT_TRUE(backend().cache.has_surplus());
  attach();
  world.run_for(3s);
  EXPECT_EQ(backend().space.spec().quota_bytes(), quota * kPageSize);
  EXPECT_LE(backend().space.used_pages(), quota);
  for (const auto& [page, version] : local) {
    if (memory_->is_saved(page)) ASSERT_EQ(backend().cache.version_of(page), version);
  }
}

TEST_F(GuestOnAnOldDisk, FindsItsPagesLostAndNotZerosWhereTheGuestBeforeItHadSome) {
  const Image old = copy_disk();
  pager_.reset();
  world.run(release_guest_pages(daemon(), backend().space));
  ASSERT_TRUE(backend().cache.accept_guest({}));
  replace_copy(0);
  const GuestClaim own = backend().cache.claim();
  world.run_for(6s);
  put_disk_back(old);
  ASSERT_TRUE(backend().space.has_pages() && backend().cache.accept_guest(own));
  world.run_for(10s);
  for (PageNo page = 0; page < kPages; ++page) {
    ASSERT_FALSE(backend().space.is_zero(page)) << "an acknowledged page may be said to be zeros";
    ASSERT_TRUE(failed_with(world.run(backend().space.swap_in(page, Need::read)), Code::lost));
  }
}

TEST_F(GuestOnAnOldDisk, FreesThePagesOfTheGuestBeforeIt) {
  const Image old = copy_disk();
  pager_.reset();
  memory_ = new_memory();
  attach();
  world.run_for(6s);
  put_disk_back(old);
  ASSERT_TRUE(backend().space.has_pages());
  const GuestClaim own = memory_->noted_claim();
  attach();
  EXPECT_TRUE(world.run_until([&] { return !backend().space.has_pages(); }, 10s));
  EXPECT_EQ(backend().cache.claim().guest, own.guest);
}

TEST_F(GuestOnAnOldDisk, KeepsItsPagesThoughThatDiskHasDemotedThoseOfTheGuestBeforeIt) {
  const Image old = copy_disk();
  pager_.reset();
  memory_ = new_memory();
  attach();
  for (PageNo page = 0; page < kResidentPages + 32; ++page) write(page);
  world.run_for(6s);
  ASSERT_TRUE(absent_pool_pages().empty());
  const Image right = host.computer().disk.durable();
  put_disk_back(old);
  cluster.order_vm(host, 1000, Activity::rest, "neighbour");
  heal();
  fill();
  ASSERT_TRUE(std::ranges::any_of(std::views::iota(PageNo{0}, kPages),
                                  [this](PageNo page) { return location_of(page).in_pool(); }));
  put_disk_back(right);
  expect_every_page();
}

// The old disk's pages are of another run, so their versions have no order with the guest's.
class StaleCopiesInThePool : public GuestOnAnOldDisk {
 protected:
  StaleCopiesInThePool() {
    save_a_few();
    const Image old = copy_disk();
    for (int run = 0; run < 64; ++run) {
      restart();
      copy_disk();
    }
    attach();
    save_a_few();
    const Image right = host.computer().disk.durable();
    put_disk_back(old);
    cluster.order_vm(host, 1000, Activity::rest, "neighbour");
    heal();
    fill();
    put_disk_back(right);
  }

  void save_a_few() {
    world.run(memory_->free({0, kPages}));
    for (PageNo page = 0; page < kResidentPages + 32; ++page) write(page);
    world.run_for(6s);
  }
};

TEST_F(StaleCopiesInThePool, CostTheGuestNoPage) { expect_every_page(); }

// The neighbour's writes have every extent cleaned, and the journal checkpointed, many times.
TEST_F(StaleCopiesInThePool, NorIfItStaysAwayThroughWritesARestartAndAnotherRecovery) {
  const uint64_t charged = backend().space.used_pages();
  EXPECT_LE(charged, kResidentPages + 32);
  cluster.order_vm(host, 2000, Activity::rest, "second neighbour");
  heal();
  fill();
  restart();
  put_disk_back(copy_disk());
  EXPECT_EQ(backend().space.used_pages(), charged);
  expect_every_page();
}

TEST_F(StaleCopiesInThePool, LeaveNothingBehindOnceTheGuestIsGone) {
  world.run(release_guest_pages(daemon(), backend().space));
  EXPECT_FALSE(backend().space.has_pages());
  EXPECT_TRUE(backend().cache.accept_guest({}));
}

TEST_F(GuestOnAnOldDisk, MovesItsPagesTogetherToMakeRoomForALargerIndex) {
  for (int i = 0; i < 2000; ++i) write(world.random().below(kPages));  // No extent stays free.
  world.run_for(3s);
  const Image old = copy_disk();
  const std::map<PageNo, Version> local = absent_local_pages();
  world.run(memory_->free({0, kPages}));
  cluster.order_vm(host, 1600, Activity::rest, "later");
  heal();
  fill();
  start_on(old);
  ASSERT_TRUE(world.run_until([&] { return host.serving(); }, 30s)) << host.waiting_for();
  for (const auto& [page, version] : local) ASSERT_EQ(backend().cache.version_of(page), version);
}

// A later run has saved each page again, and the pool has those copies.
class OldDiskFullOfContenders : public GuestOnAnOldDisk {
 protected:
  OldDiskFullOfContenders() {
    for (int i = 0; i < 2000; ++i) write(world.random().below(kPages));  // No extent stays free.
    const Image old = copy_disk();
    restart();
    attach();
    for (PageNo page = 0; page < kPages; ++page) write(page);
    let_a_neighbour_write();
    put_disk_back(old);
  }

  void let_a_neighbour_write() {
    cluster.order_vm(host, 400, Activity::rest);
    heal();
    fill();
  }
};

TEST_F(OldDiskFullOfContenders, HasRoomOnceItsGuestHasAttached) {
  const std::vector<PageNo> pages = absent_pool_pages();
  ASSERT_GT(pages.size(), kPages / 2);
  attach();
  let_a_neighbour_write();
  for (const PageNo page : pages) ASSERT_EQ(world.run(memory_->access(page, {})), contents_[page]);
}

TEST_F(OldDiskFullOfContenders, AndBeforeThat) {
  expect_known_bug("N2403", "every reachable tier is full", [this] { let_a_neighbour_write(); });
}

// The hypervisor has a claim of its own, and names the versions of its predecessor's pages.
TEST_F(GuestOnAnOldDisk, GetsNoPageOfTheGuestBeforeIt) {
  const Image old = copy_disk();
  const std::shared_ptr<Memory> predecessor = memory_;
  for (const PageNo written : {kResidentPages + 8, kPages}) {
    pager_.reset();
    memory_ = new_memory();
    attach();
    for (PageNo page = 0; page < written; ++page) write(page);
    world.run_for(6s);
    const GuestClaim own = memory_->noted_claim();
    const size_t in_pool = absent_pool_pages().size();
    ASSERT_EQ(in_pool > 0, written == kPages);
    put_disk_back(old);
    EXPECT_EQ(absent_pool_pages().size(), in_pool);
    (memory_ = predecessor)->note_claim(own);
    const Reads reads = read_absent_pages();
    EXPECT_EQ(reads.right + reads.wrong, 0) << reads.text();
    EXPECT_EQ(memory_->noted_claim().guest, own.guest) << "its own disk would refuse it now";
  }
}

TEST_F(GuestOnAnOldDisk, KeepsEveryPageBesideThePoolPagesThatItsDiskHadIndexed) {
  cluster.order_vm(host, 4000, Activity::rest, "neighbour");
  heal();
  fill();
  for (PageNo page = 0; page < 2 * kPages; ++page) write(page % kPages);
  world.run_for(7s);
  put_disk_back(copy_disk());
  expect_every_page();
}

TEST_F(PageVersions, AGuestKeepsItsClaimThroughADiskFromBeforeItBegan) {
  world.run(memory_->free({0, kPages}));
  world.run_for(7s);
  cut_host_off();
  world.run_for(3s);
  Image old = host.computer().disk.durable();
  pager_.reset();
  memory_ = new_memory();
  attach();
  for (PageNo page = 0; page < 2 * kResidentPages; ++page) write(page);
  const uint64_t id = memory_->noted_claim().guest;
  put_disk_back(std::move(old));
  ASSERT_FALSE(backend().space.has_lost_a_disk()) << "the copy should pass for current";
  attach();
  world.run(memory_->access(kPages - 1, {}));
  world.run_for(3s);
  EXPECT_EQ(backend().cache.claim().guest, id) << "its own disk would refuse it now";
}

TEST_F(GuestOnAnOldDisk, KeepsItsPoolCopiesThroughAnOutageWhileTheyAreRead) {
  const Image old = copy_disk();
  cluster.order_vm(host, 1000, Activity::rest, "neighbour");
  heal();
  fill();
  const std::vector<PageNo> in_pool = absent_pool_pages();
  bool reads_pages = false;
  host.computer().port.tamper = [&](bool is_reply, Bytes& message) {
    pb::Request request;
    reads_pages |= !is_reply && request.ParseFromString(message) &&
                   request.read_segment().length() >= kPageSize;
  };
  start_on(old);
  ASSERT_TRUE(world.run_until([&] { return reads_pages; }, 30s));
  host.computer().port.tamper = {};
  for (PoolServer* server : cluster.pool()) {
    world.fabric.cut(host.computer().port, server->computer().port);
    world.fabric.cut(server->computer().port, host.computer().port);
  }
  world.run_for(40s);
  reconnect_host();
  ASSERT_TRUE(world.run_until([&] { return host.serving(); }, 90s));
  for (const PageNo page : in_pool) ASSERT_TRUE(location_of(page).in_pool()) << "one copy is left";
}

TEST_F(GuestOnAnOldDisk, IsNotHeldUpByADamagedPoolCopyBesideADeadNode) {
  const std::map<PageNo, Version> local = absent_local_pages();
  const Image old = copy_disk();
  cluster.order_vm(host, 1000, Activity::rest, "neighbour");
  heal();
  fill();
  ASSERT_TRUE(location_of(local.begin()->first).in_pool());
  std::vector<Bytes> samples;
  const Bytes disk = old.read(0, host.computer().disk.size());
  for (size_t at = 0; at < disk.size(); at += kPageSize)
    samples.push_back(disk.substr(at + 99, 32));
  std::erase_if(samples, [](const Bytes& it) { return std::ranges::count(it, '\0') > 4; });
  for (PoolServer* server : cluster.pool()) {
    server->computer().port.tamper = [&](bool is_reply, Bytes& message) {
      for (const Bytes& sample : samples) {
        if (const size_t at = message.find(sample); is_reply && at != Bytes::npos) message[at] ^= 1;
      }
    };
  }
  cluster.pool()[0]->kill();
  start_on(old);
  ASSERT_TRUE(world.run_until([&] { return host.serving(); }, 120s)) << host.waiting_for();
  for (PoolServer* server : cluster.pool()) server->computer().port.tamper = {};
  EXPECT_TRUE(
      std::ranges::any_of(local, [&](auto it) { return location_of(it.first).is_local(); }));
  expect_every_page();
}

// The VM got its guest while the host was cut off, so the ledger calls it a swap disk.
class UnrecordedGuest : public PageVersions {
 protected:
  UnrecordedGuest() : PageVersions(Attach::later) {}
};

TEST_F(UnrecordedGuest, KeepsThePagesOfAnOldDisk) {
  cut_host_off();
  world.run_for(3s);
  backend().space.record_as_memory();
  attach();
  for (PageNo page = 0; page < 2 * kResidentPages; ++page) write(page);
  world.run_for(3s);
  pager_.reset();
  const Image old = host.computer().disk.durable();
  replace_copy(kPages - 1);
  host.kill();
  host.computer().disk.restore(old);
  cluster.note_lost_disk(host);
  reconnect_host();
  host.start();
  ASSERT_TRUE(world.run_until([&] { return host.serving(); }, 30s));
  ASSERT_TRUE(backend().space.has_lost_a_disk());
  const Reads reads = read_absent_pages();
  EXPECT_GE(reads.right, kResidentPages) << reads.text();
  EXPECT_EQ(reads.wrong + reads.other_versions + reads.missing, 0) << reads.text();
}

// The old disk has no room to index that VM's pool pages beside its own local ones.
class OldDiskBesideALaterVm : public GuestOnAnOldDisk {
 protected:
  static constexpr uint32_t kLaterPages = 4000;

  OldDiskBesideALaterVm() {
    world.run(memory_->free({0, kPages}));
    cluster.order_vm(host, kLaterPages, Activity::rest, "later");
    heal();
    fill();
    in_pool_ = later_pool_pages();
    EXPECT_GT(in_pool_, kLaterPages / 2);
  }

  size_t later_pool_pages() {
    return std::ranges::count_if(std::views::iota(PageNo{0}, kLaterPages), [this](PageNo page) {
      return host.shard().location_of(host.tenants.at("later").model.id(), page).in_pool();
    });
  }
  bool asks_for_an_order() {
    start_on(old_);
    world.run_until([this] { return host.serving() || host.remedy() == pb::DISCARD_PAGES; }, 60s);
    return host.remedy() == pb::DISCARD_PAGES;
  }
  void expect_every_pool_page_and_some_local_ones() {
    ASSERT_TRUE(world.run_until([this] { return host.serving(); }, 30s));
    EXPECT_GE(later_pool_pages(), in_pool_);
    EXPECT_GT(backend().space.used_pages(), 0);
  }

  const Image old_ = host.computer().disk.durable();
  const std::map<PageNo, Version> local_ = absent_local_pages();
  size_t in_pool_ = 0;
};

TEST_F(OldDiskBesideALaterVm, GivesUpNoPageWithoutAnOrder) {
  const bool asks = asks_for_an_order();
  for (const PageNo page : local_ | std::views::keys)
    ASSERT_TRUE(location_of(page).is_local()) << "a kept page is given up";
  ASSERT_TRUE(asks && host.shard().override_start(pb::DISCARD_PAGES));
  expect_every_pool_page_and_some_local_ones();
}

TEST_F(OldDiskBesideALaterVm, NeedsNoneOnceARebootHasEndedItsGuests) {
  ++host.kernel_boots;
  ASSERT_FALSE(asks_for_an_order());
  expect_every_pool_page_and_some_local_ones();
}

TEST_F(OldDiskBesideALaterVm, NeedsOneThoughEtcdHasGoneBackToBeforeTheLastReboot) {
  const Etcd::Keys backup = world.etcd.keys;
  ++host.kernel_boots;
  start_on(host.computer().disk.durable());
  ASSERT_TRUE(world.run_until([this] { return host.serving(); }, 60s));
  copy_disk();
  host.kill();
  world.etcd.keys = backup;
  world.etcd.begin_era(EraCause::cold_start);
  EXPECT_TRUE(asks_for_an_order());
  EXPECT_TRUE(host.waiting_for().contains("cannot index")) << host.waiting_for();
}

TEST_F(OldDiskBesideALaterVm, NorIfThePoolsLastSegmentsDisplaceItsPages) {
  for (PageNo page = 0; page < kPages; ++page) write(page);
  cluster.order_vm(host, 1000, Activity::rest, "last");
  heal();
  fill();
  const std::vector<PageNo> pages = absent_pool_pages();
  ASSERT_FALSE(asks_for_an_order()) << host.waiting_for();
  expect_every_pool_page_and_some_local_ones();
  for (const PageNo page : pages)
    ASSERT_EQ(backend().cache.version_of(page), memory_->noted_version(page));
}

TEST_F(OldDiskBesideALaterVm, NorWhileTheyRun) {
  expect_known_bug("N2041", "cannot index the pool's pages", [this] {
    ASSERT_FALSE(asks_for_an_order()) << host.waiting_for();
    expect_every_pool_page_and_some_local_ones();
  });
}

}  // namespace
}  // namespace tierswap::sim
