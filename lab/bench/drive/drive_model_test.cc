#include "bench/drive/drive_model.h"

#include <gtest/gtest.h>

namespace tierswap {
namespace {

constexpr Time kStart{1s};
constexpr uint64_t kBytesInAMillisecond = 2'000'000;

TEST(DriveModel, AReadWaitsBehindWhatTheDriveHasBeenGiven) {
  DriveModel drive;
  EXPECT_EQ(drive.write(kBytesInAMillisecond, kStart), kStart + 1ms + 2us + 20us);
  EXPECT_EQ(drive.read(4000, kStart), kStart + 1ms + 2us + 4us + 80us);
  EXPECT_EQ(drive.load().busy, 1ms + 2us + 4us);
}

TEST(DriveModel, RestEarnsNoBurst) {
  DriveModel drive;
  drive.write(kBytesInAMillisecond, kStart);
  EXPECT_EQ(drive.write(kBytesInAMillisecond, kStart + 1h), kStart + 1h + 1ms + 2us + 20us);
}

TEST(DriveModel, AShareHoldsBackOnlyPlainWrites) {
  DriveModel drive;
  drive.share_writes(20e6);
  drive.write(kBytesInAMillisecond, kStart);
  EXPECT_EQ(drive.write(kBytesInAMillisecond, kStart), kStart + 200ms + 20us);
  const Time later = kStart + 10ms;
  EXPECT_EQ(drive.read(4000, later), later + 4us + 80us);
  EXPECT_EQ(drive.write_and_sync(4000, later), later + 8us + 20us + 100us);
  drive.share_writes(0);
  EXPECT_EQ(drive.write(4000, later), later + 12us + 20us);
}

}  // namespace
}  // namespace tierswap
