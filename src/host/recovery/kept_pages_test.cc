#include "host/recovery/kept_pages.h"

#include <gtest/gtest.h>

#include "host/recovery/tuning.h"

namespace tierswap {
namespace {

constexpr uint64_t kBase = kMemoryVersionBit | uint64_t{12345} << 40;

TEST(OrderOfVersions, IsThatOfTheirCountsWithinARunWhateverTheirFlags) {
  const Version first{kBase | kHeldVersionBit};
  const Version last{kBase + tuning::kMaxVersionsPerRun - 1};
  EXPECT_TRUE(std::is_lt(order_of(first, last)));
  EXPECT_TRUE(std::is_gt(order_of(last, first)));
  EXPECT_TRUE(std::is_eq(order_of(last, last)));
}

TEST(OrderOfVersions, IsNoneBetweenRuns) {
  const Version one{kBase};
  const Version other{kBase + tuning::kMaxVersionsPerRun};
  EXPECT_TRUE(order_of(one, other) == std::partial_ordering::unordered);
  EXPECT_TRUE(order_of(other, one) == std::partial_ordering::unordered);
}

}  // namespace
}  // namespace tierswap
