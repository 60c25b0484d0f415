#include "host/pager/eviction_throttle.h"

#include <gtest/gtest.h>

namespace tierswap {
namespace {

constexpr uint32_t kMaxFrames = tuning::kMaxSpareFrames / 2;

// The frames that a guest then keeps vacant at least, after a second of faults at this interval.
uint32_t vacant_after_burst(uint64_t resident_bytes, Duration interval, Duration swap_out) {
  Headroom headroom;
  for (Duration at{}; at < 1s; at += interval)
    headroom.on_frame_taken(Time(at), swap_out, resident_bytes / kPageSize);
  return headroom.low(kMaxFrames);
}

TEST(Headroom, ASmallGuestThatHasRunFlatOutKeepsUnderTwoPercentOfItsFramesVacant) {
  EXPECT_LT(vacant_after_burst(80 * kMiB, 10us, 10ms), 80 * kMiB / kPageSize / 50);
}

TEST(Headroom, ALargeGuestKeepsWhatItTakesDuringASwapOutEvenFlatOut) {
  EXPECT_GE(vacant_after_burst(10 * kGiB, 10us, 10ms), 10ms / 10us);
}

TEST(Headroom, ASmallGuestInAStormKeepsWhatItTakesDuringASlowSwapOut) {
  EXPECT_GE(vacant_after_burst(80 * kMiB, 230us, 200ms), 200ms / 230us);
}

}  // namespace
}  // namespace tierswap
