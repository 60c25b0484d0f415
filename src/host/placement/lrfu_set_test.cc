#include "host/placement/lrfu_set.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <deque>
#include <numeric>
#include <random>
#include <set>

namespace tierswap {
namespace {

constexpr HalfLife::Bounds kLru{0.5, 0.5};

void scan(LrfuSet& set, const auto& is_touched) {
  const PageRange pages = set.next_scan();
  std::vector<bool> touched;
  for (PageNo page = pages.first; page < pages.end(); ++page) touched.push_back(is_touched(page));
  set.on_scanned(pages, touched);
}

void exercise(uint32_t pages, bool scans, bool always_touched) {
  LrfuSet set(pages, kLru);
  std::set<PageNo> resident;
  std::minstd_rand random(pages);
  for (int step = 0; step < 5000; ++step) {
    const PageNo page = random() % pages;
    if (step % 7 == 0) {
      set.erase(page);
      resident.erase(page);
    } else if (resident.insert(page).second) {
      set.insert(page, step % 2 == 0 ? Need::read : Need::prefetch);
    }
    while (scans && set.wants_scan()) scan(set, [&](PageNo) { return always_touched; });
    if (resident.size() > pages / 2) ASSERT_EQ(resident.erase(set.evict().value_or(pages)), 1);
  }
  while (const std::optional<PageNo> victim = set.evict()) ASSERT_EQ(resident.erase(*victim), 1);
  EXPECT_TRUE(resident.empty());
}

TEST(LrfuSet, EvictsEachResidentPageOnceAndNoOther) {
  for (const uint32_t pages : {1, 5, 64, 3000}) {
    exercise(pages, false, false);
    exercise(pages, true, false);
    exercise(pages, true, true);  // As a hostile guest's pages may be.
  }
}

// Unmapping pages that only pass through costs no faults, and a storm has no time for their bits.
TEST(LrfuSet, ABlockIsInUseOnlyIfManyOfItsPagesAreUsedAgain) {
  constexpr PageRange kBlock{0, 32};
  LrfuSet set(32 * kBlock.count, kLru);
  const auto use_after_touching = [&](uint32_t pages) {
    std::vector<bool> touched(pages, true);
    touched.resize(kBlock.count);
    return set.on_scanned(kBlock, touched);
  };
  for (PageNo page = 0; page < kBlock.count; ++page) set.insert(page, Need::write);
  EXPECT_EQ(use_after_touching(kBlock.count), BlockUse::mostly_unused);  // They have just come.
  EXPECT_EQ(use_after_touching(kBlock.count / 4), BlockUse::in_use);
  EXPECT_EQ(use_after_touching(1), BlockUse::mostly_unused);
}

TEST(LrfuSet, MissesPayForTwiceAsManyScansByAccessedBits) {
  const auto scans = [](bool marks) {
    LrfuSet set(4096, kLru);
    uint32_t count = 0;
    for (PageNo page = 0; page < 8 * 4096; ++page) {
      set.erase(page % 4096);
      set.insert(page % 4096, Need::read);
      for (; set.wants_scan(); count += page >= 4096) {
        const PageRange block = set.next_scan();
        if (marks) set.on_marked_idle(block);
      }
    }
    return count;
  };
  EXPECT_NEAR(scans(true), 2 * scans(false), 4);
}

TEST(LrfuSet, EvictsThePageThatWasUsedLongestAgoAndANewcomerLast) {
  LrfuSet set(8, kLru);
  for (const PageNo page : {0, 1, 2, 3}) set.insert(page, Need::read);
  for (const std::set<PageNo>& touched : {std::set<PageNo>{}, {0, 3}, {0}}) {
    for (int block = 0; block < 4; ++block) {
      scan(set, [&](PageNo page) { return touched.contains(page); });
    }
  }
  set.insert(5, Need::read);
  set.erase(2);
  for (const PageNo page : {1, 3, 0, 5}) EXPECT_EQ(set.evict(), page);
  EXPECT_EQ(set.evict(), std::nullopt);
}

TEST(LrfuSet, AmongManyMissesAPrefetchedPageLeavesBeforeOlderOnes) {
  constexpr uint32_t kResident = 1024;
  LrfuSet set(2 * kResident, kLru);
  const auto scan_all = [&] {
    for (int block = 0; block < 32; ++block) scan(set, [](PageNo) { return false; });
  };
  std::deque<PageNo> absent(kResident + 1);
  std::iota(absent.begin(), absent.end(), 0);
  std::ranges::shuffle(absent, std::minstd_rand());
  for (uint32_t miss = 0; miss < 4 * kResident; ++miss) {
    set.insert(absent.front(), Need::read);
    absent.pop_front();
    if (miss % 64 == 0) scan_all();
    if (absent.empty()) absent.push_back(set.evict().value_or(0));
  }
  set.insert(absent.front(), Need::prefetch);
  scan_all();
  uint32_t before_it = 0;
  while (set.evict() != absent.front()) ++before_it;
  EXPECT_LT(before_it, kResident / 2);
}

TEST(LrfuSet, KeepsItsPagesWhenItsClockRunsOut) {
  LrfuSet set(8, {0.5, 2});
  for (PageNo step = 0; step < 1'100'000; ++step) {
    set.insert(step % 8, Need::read);
    if (step >= 3) set.insert(set.evict().value_or(8), Need::prefetch);
    if (set.wants_scan()) scan(set, [](PageNo page) { return page == 0; });
  }
  std::set<PageNo> left;
  while (const std::optional<PageNo> victim = set.evict()) EXPECT_TRUE(left.insert(*victim).second);
  EXPECT_EQ(left.size(), 8);
}

}  // namespace
}  // namespace tierswap
