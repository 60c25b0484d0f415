#include "host/index/page_table.h"

#include <gtest/gtest.h>

#include <random>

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

TEST(PageTable, TakesUnder26BytesAPageWhenOthersLieBetweenThem) {
  constexpr uint32_t kPages = 1 << 20;
  PageTable table(kPages, PageLocation::zero());
  std::minstd_rand random;
  for (PageNo page = 0; page < kPages; ++page) {
    if (random() % 16 >= 6) continue;
    table.set(page, kStored);
    table.heat(page).bits = 1;
  }
  EXPECT_LT(table.memory_bytes(), 26 * table.entry_count());
  EXPECT_LE(table.memory_bytes(), PageTable::max_memory_bytes(kPages, table.entry_count()));
}

TEST(PageTable, AgreesWithAMapWhetherPagesAreSetSinglyOrTogether) {
  constexpr uint32_t kPages = 700;
  PageTable table(kPages, PageLocation::zero());
  std::map<PageNo, PageEntry> expected;
  std::minstd_rand random;
  for (uint64_t round = 1; round < 2000; ++round) {
    std::vector<PageNo> pages(random() % 12);
    std::vector<PageEntry> entries;
    for (const PageNo near = random(); PageNo & page : pages) {
      page = (near + random() % 40) % kPages;
      entries.push_back(random() % 2 ? PageEntry{Version{random()}, kStored.location}
                                     : PageEntry{});
      expected[page] = entries.back();
    }
    table.set_all(pages, entries);
    std::erase_if(expected, [](const auto& one) { return one.second.location.is_zero(); });
    std::map<PageNo, PageEntry> found;
    table.for_each([&](PageNo page, PageEntry entry) { found[page] = entry; });
    ASSERT_EQ(found, expected);
    ASSERT_EQ(table.entry_count(), expected.size());
  }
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
