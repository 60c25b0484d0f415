#include "host/index/page_table.h"

#include <gtest/gtest.h>

namespace tierswap {
namespace {

const PageEntry kStored{Version{1}, PageLocation::local(ExtentId{1}, 0, 64)};

TEST(PageTable, TakesUnder21BytesAPageAndAlmostNothingWhenUnused) {
  EXPECT_LT(PageTable(16 * kGiB / kPageSize, PageLocation::zero()).memory_bytes(), kMiB / 8);
  constexpr uint32_t kMany = 10'000'000;
  PageTable table(kMany, PageLocation::zero());
  for (PageNo page = 0; page < kMany; ++page) table.set(page, kStored);
  EXPECT_LT(table.memory_bytes(), 21ULL * kMany);
}

TEST(PageTable, GivesBackTheMemoryOfScatteredPages) {
  constexpr uint32_t kPages = 1 << 24;
  constexpr uint32_t kStride = 1000;
  PageTable table(kPages, PageLocation::zero());
  const uint64_t empty = table.memory_bytes();
  for (PageNo page = 0; page < kPages; page += kStride) {
    table.set_busy(page, true);
    table.set(page, kStored);
    table.heat(page).bits = 1;
    table.set_in_guest(page, true);
  }
  EXPECT_LE(table.memory_bytes(), PageTable::max_memory_bytes(kPages, kPages / kStride + 1));
  table.for_each([&](PageNo page, PageEntry) {
    table.set(page, {});
    table.set_busy(page, false);
    EXPECT_EQ(table.take_heat(page).bits, 1U);
    table.set_in_guest(page, false);
  });
  EXPECT_EQ(table.memory_bytes(), empty);
}

TEST(PageTable, RemembersInABitEachWhichLostPagesWereFreed) {
  constexpr uint32_t kPages = 1 << 20;
  PageTable table(kPages, PageLocation::lost());
  for (PageNo page = 0; page < kPages; page += 6) table.mark_freed({page, 3});
  table.set(1, kStored);
  table.set(4, kStored);
  table.set(4, {});
  EXPECT_LT(table.memory_bytes(), kPages / 5);
  EXPECT_EQ(table.get(1), kStored);
  EXPECT_TRUE(table.get(4).location.is_zero());
  EXPECT_EQ(table.first_to_free({0, kPages}), 1U);
  EXPECT_EQ(table.first_to_free({6, 100}), 9U);
  for (PageNo page = 6; page < kPages; ++page) {
    ASSERT_EQ(table.get(page).location, page % 6 < 3 ? PageLocation::zero() : PageLocation::lost())
        << page;
  }
}

}  // namespace
}  // namespace tierswap
