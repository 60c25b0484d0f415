#include "host/pager/unmap_backoff.h"

#include <gtest/gtest.h>
#include <sys/socket.h>

#include <algorithm>

#include "attach/protocol.h"

namespace tierswap {
namespace {

constexpr PageRange kBlock{512, 512};

class UnmapBackoffTest : public testing::Test {
 protected:
  // The guest uses some pages, and the block is then scanned.
  UnmapBackoff::Scan round(auto is_used, bool is_huge = false) {
    for (uint32_t i = 0; i < kBlock.count; ++i) {
      if (is_used(i) && !mapped_[i]) ++minor_faults_;
      if (is_used(i)) mapped_[i] = true;
    }
    const UnmapBackoff::Scan scan = backoff_.scan(kBlock, mapped_, is_huge);
    for (const PageRange range : scan.to_unmap)
      std::fill_n(mapped_.begin() + (range.first - kBlock.first), range.count, false);
    return scan;
  }

  static bool all(uint32_t /*page*/) { return true; }
  static bool none(uint32_t /*page*/) { return false; }
  static bool odd(uint32_t page) { return page % 2 == 1; }

  UnmapBackoff backoff_{kBlock.end(), [](PageNo) { return true; }};
  std::vector<bool> mapped_ = std::vector<bool>(kBlock.count, true);
  uint32_t minor_faults_ = 0;
};

TEST_F(UnmapBackoffTest, PagesThatHaveJustArrivedAreUnmappedTogether) {
  const UnmapBackoff::Scan scan = round(none);
  ASSERT_EQ(scan.to_unmap.size(), 1);
  EXPECT_EQ(scan.to_unmap[0].count, kBlock.count);
  EXPECT_TRUE(round(none).to_unmap.empty());
}

TEST_F(UnmapBackoffTest, HotPagesSeldomFaultAndTheirColdNeighboursStayKnown) {
  round(none);
  uint32_t counted = 0;
  for (int scans = 0; scans < 160; ++scans) {
    const UnmapBackoff::Scan scan = round(odd);
    counted += scan.newly_mapped;
    for (uint32_t i = 0; i < kBlock.count; ++i) ASSERT_EQ(scan.used[i], odd(i));
  }
  EXPECT_LE(minor_faults_, 14 * kBlock.count / 2);
  EXPECT_EQ(counted, minor_faults_);
}

TEST_F(UnmapBackoffTest, ABlockThatGoesColdIsNoticedAtTheSecondScan) {
  for (int scans = 0; scans < 64; ++scans) round(all);
  round(none);
  EXPECT_EQ(std::ranges::count(round(none).used, true), 0);
  EXPECT_EQ(std::ranges::count(mapped_, true), 0);
}

TEST_F(UnmapBackoffTest, PagesThatGoColdAmongHotOnesAreNoticedInTheirTurn) {
  for (int scans = 0; scans < 64; ++scans) round(all);
  for (int scans = 0; scans < 16; ++scans) round(odd);
  EXPECT_EQ(std::ranges::count(round(odd).used, true), kBlock.count / 2);
}

TEST_F(UnmapBackoffTest, AHotHugePageIsSeldomSplit) {
  for (int scans = 0; scans < 64; ++scans) round(all, true);
  int splits = 0;
  for (int scans = 0; scans < 64; ++scans) {
    if (round(all, true).to_unmap.empty()) continue;
    ++splits;
    ASSERT_EQ(std::ranges::count(mapped_, true), 0);
  }
  EXPECT_EQ(splits, 4);
}

TEST_F(UnmapBackoffTest, ANoticeCarriesExactlyTheRangesToUnmap) {
  std::array<int, 2> ends{};
  ASSERT_EQ(::socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data()), 0);
  const Fd daemon(ends[0]);
  const Fd guest(ends[1]);
  const std::vector<PageRange> sent{{513, 1}, {515, 70}, {1000, 24}};
  attach::send_notice(daemon, attach::Notice::to_unmap(sent));
  const std::vector<PageRange> received = attach::receive_notice(guest).value().ranges();
  EXPECT_TRUE(std::ranges::equal(sent, received, {}, &PageRange::first, &PageRange::first));
  EXPECT_TRUE(std::ranges::equal(sent, received, {}, &PageRange::count, &PageRange::count));
}

}  // namespace
}  // namespace tierswap
