// A host starts on the wrong disk beneath a paged guest, and then gets its right one back.
#include "base/rare_path.h"
#include "sim/run/test_paged_guest.h"

namespace tierswap::sim {
namespace {

class WrongDisk : public PageVersions {
 protected:
  // The old copy has all of the guest's pages, but lacks a neighbour's swap disk.
  WrongDisk() : PageVersions(/*pool_nvm_bytes=*/24 * kMiB) {
    old_ = host.computer().disk.durable();
    cluster.order_vm(host, 16, Activity::rest, "neighbour");
    heal();
    fill();
    world.run_for(3s);
  }

  void start_on_wrong_disk(Image disk) {
    right_ = host.computer().disk.durable();
    put_disk_back(std::move(disk));
    attach();
  }
  // Returns whether the guest got the page.
  bool reads(PageNo page) {
    std::optional<ContentId> found;
    Scope reading;
    reading.spawn([](Memory& memory, PageNo wanted, auto& result) -> Task<> {
      result = co_await memory.access(wanted, {});
    }(*memory_, page, found));
    return world.run_until([&] { return found.has_value(); }, 20s) && found == contents_[page];
  }
  PageNo absent_local_page() {
    return *std::ranges::find_if(std::views::iota(PageNo{0}), [this](PageNo page) {
      return memory_->is_saved(page) && location_of(page).is_local();
    });
  }
  void expect_no_loss_on_right_disk() {
    put_disk_back(right_);
    ASSERT_FALSE(backend().space.has_lost_a_disk()) << "the right disk counts as old";
    ASSERT_FALSE(memory_->stopped());
    attach();
    for (PageNo page = 0; page < kPages; ++page) ASSERT_TRUE(reads(page)) << page;
  }

  Image old_;
  Image right_;
};

TEST_F(WrongDisk, AGuestThatReadsEveryPageChangesNothing) {
  start_on_wrong_disk(old_);
  for (PageNo page = 0; page < 2 * kPages; ++page) ASSERT_TRUE(reads(page % kPages));
  world.run_for(3s);
  expect_no_loss_on_right_disk();
}

TEST_F(WrongDisk, NorOneWhoseEvictedPagesStayInHugePages) {
  start_on_wrong_disk(old_);
  const std::atomic<uint64_t>& stayed = rare_paths().at("pager: a page stays in a huge page");
  const uint64_t enough = stayed + 3;
  for (int round = 0; stayed < enough; ++round) {
    ASSERT_LT(round, 200) << "too few pages have stayed";
    for (PageNo page = 0; page < kPages; ++page) ASSERT_TRUE(reads(page));
  }
  for (PageNo page = 0; page < kPages; ++page) ASSERT_TRUE(reads(page));
  expect_no_loss_on_right_disk();
}

TEST_F(WrongDisk, NorOneThatReadsItsPoolPagesBesideADeadNode) {
  const std::vector<PageNo> pages = absent_pool_pages();
  ASSERT_GT(pages.size(), kResidentPages);
  start_on_wrong_disk({});
  cluster.pool()[0]->kill();
  world.run_for(3s);
  for (const PageNo page : pages) ASSERT_TRUE(reads(page));
  cluster.pool()[0]->start();
  world.run_for(3s);
  expect_no_loss_on_right_disk();
}

TEST_F(WrongDisk, NorOneThatHadNoFrameToSpare) {
  pager_.reset();
  for (PageNo page = 0; memory_->held_pages() < kResidentPages; ++page) {
    if (memory_->is_present(page)) continue;
    ASSERT_TRUE(memory_->install(page, contents_of(contents_[page])));
  }
  start_on_wrong_disk(old_);
  for (PageNo page = 0; page < kPages; ++page) {
    ASSERT_TRUE(reads(page));
    ASSERT_LE(memory_->held_pages(), kResidentPages + 16);
  }
  expect_no_loss_on_right_disk();
}

TEST_F(WrongDisk, AGuestWaitsForAPageThatOnlyTheRightOneHas) {
  const PageNo page = absent_local_page();
  start_on_wrong_disk({});
  EXPECT_FALSE(reads(page));
  ASSERT_FALSE(memory_->stopped());
  EXPECT_EQ(pager_->status().unreadable_page(), page);
  expect_no_loss_on_right_disk();
}

TEST_F(WrongDisk, ThatGuestIsStoppedOnceAVmChanges) {
  const PageNo page = absent_local_page();
  start_on_wrong_disk({});
  ASSERT_FALSE(reads(page) || memory_->stopped());
  ASSERT_TRUE(world.run(host.shard().set_quota("0", kPages * kPageSize)));
  EXPECT_TRUE(world.run_until([&] { return memory_->stopped().has_value(); }, 1s));
}

TEST_F(WrongDisk, AGuestThatWritesNeedsNoOrderAndComesWithinItsLimit) {
  start_on_wrong_disk(old_);
  for (PageNo page = 0; page < kPages; ++page) write(page);
  world.run_for(1s);
  EXPECT_FALSE(backend().cache.may_be_on_wrong_disk());
  EXPECT_LE(memory_->held_pages(), kResidentPages);
  for (PageNo page = 0; page < kPages; ++page) ASSERT_TRUE(reads(page));
}

// The guest is at rest, so nothing else makes it store a page.
TEST_F(WrongDisk, AGuestStillGivesUpMemoryThatItsHostLacks) {
  constexpr uint32_t kLarge = kPages / 2;
  pager_->set_limits({.entitlement = kLarge, .minimum = kResidentPages, .maximum = kLarge});
  for (PageNo page = 0; page < kPages; ++page) ASSERT_TRUE(reads(page));
  world.run_for(3s);
  start_on_wrong_disk(old_);
  EXPECT_TRUE(world.run_until([&] { return memory_->held_pages() <= kResidentPages; }, 5s));
}

// The guest is accepted at once, but the commit that says so takes a second.
TEST_F(WrongDisk, APageThatIsPromotedAsItsGuestIsAcceptedStaysItsOwn) {
  const PageNo page = absent_pool_pages().front();
  put_disk_back({});
  ASSERT_TRUE(world.run(host.shard().set_quota("0", kPages * kPageSize)));
  host.computer().disk.write_latency = 1s;
  ASSERT_TRUE(backend().cache.accept_guest(memory_->noted_claim()));
  for (int reads = 0; reads < 8; ++reads) {
    ASSERT_TRUE(world.run(backend().space.swap_in(page, Need::read)));
    world.run_for(50ms);
  }
  ASSERT_TRUE(world.run_until([&] { return location_of(page).is_local(); }, 20s));
  host.computer().disk.write_latency = 200us;
  restart();
  attach();
  EXPECT_TRUE(reads(page));
}

}  // namespace
}  // namespace tierswap::sim
