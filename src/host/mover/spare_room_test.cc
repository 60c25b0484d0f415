#include "host/mover/spare_room.h"

#include <gtest/gtest.h>

namespace tierswap {
namespace {

constexpr double kEmptyPool = 1;

Shortfall shortfall_with(uint64_t capacity, uint64_t spare, uint64_t in_free_extents) {
  return urgent_shortfall({capacity, 16 * kMiB, static_cast<int64_t>(spare), in_free_extents},
                          kEmptyPool);
}

TEST(SpareRoom, AStormSpendsFreeExtentsDownToTheCushion) {
  EXPECT_LT(shortfall_with(100 * kGiB, 5 * kGiB, 5 * kGiB).bytes, 0);
  const Shortfall below = shortfall_with(100 * kGiB, 3 * kGiB, 3 * kGiB);
  EXPECT_EQ(below.bytes, 1 * kGiB);
  EXPECT_DOUBLE_EQ(below.share, 0.25);
}

TEST(SpareRoom, RoomInGapsIsKeptAtItsFullShare) {
  EXPECT_EQ(shortfall_with(100 * kGiB, 15 * kGiB, 0).bytes, 0);
  const Shortfall below = shortfall_with(100 * kGiB, 12 * kGiB, 0);
  EXPECT_EQ(below.bytes, 3 * kGiB);
  EXPECT_DOUBLE_EQ(below.share, 0.2);
}

TEST(SpareRoom, ASmallDiskHasNoneToSpend) {
  EXPECT_EQ(shortfall_with(1000 * kMiB, 140 * kMiB, 140 * kMiB).bytes, 10 * kMiB);
}

TEST(SpareRoom, MostOfTheCushionMayLieInGaps) {
  EXPECT_EQ(shortfall_with(100 * kGiB, 5 * kGiB, 128 * kMiB).bytes, 0);
  EXPECT_DOUBLE_EQ(shortfall_with(100 * kGiB, 5 * kGiB, 96 * kMiB).share, 0.25);
}

TEST(SpareRoom, TheStormReserveLeavesTheCleanerItsGaps) {
  const auto reserve_with = [](uint64_t capacity, int64_t spare) {
    return storm_reserve_bytes({.capacity_bytes = capacity, .spare_bytes = spare});
  };
  EXPECT_EQ(reserve_with(100 * kGiB, 50 * kGiB), 10 * kGiB);
  EXPECT_EQ(reserve_with(100 * kGiB, 15 * kGiB), 8 * kGiB);
  EXPECT_EQ(reserve_with(100 * kGiB, 6 * kGiB), 0);
  EXPECT_EQ(reserve_with(3 * kGiB, 3 * kGiB), 0);
}

}  // namespace
}  // namespace tierswap
