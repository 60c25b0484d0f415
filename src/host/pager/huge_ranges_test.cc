#include "host/pager/huge_ranges.h"

#include <gtest/gtest.h>

namespace tierswap {
namespace {

TEST(HugeRanges, CountsARunOfPagesInEachRangeThatItTouches) {
  HugeRanges ranges(/*pages=*/35, /*range_pages=*/8);
  ranges.on_resident(PageRange{5, 29});
  EXPECT_FALSE(ranges.is_whole({0, 8}));
  for (const PageNo first : {8, 16, 24}) EXPECT_TRUE(ranges.is_whole({first, 8}));
  ranges.on_resident(PageRange{0, 5});
  EXPECT_TRUE(ranges.is_whole({0, 8}));
}

}  // namespace
}  // namespace tierswap
