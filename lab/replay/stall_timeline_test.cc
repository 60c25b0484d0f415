#include "replay/stall_timeline.h"

#include <gtest/gtest.h>

namespace tierswap {
namespace {

TEST(StallTimeline, SplitsAWaitWhereItIsAskedTo) {
  StallTimeline timeline;
  timeline.record(6s, 900ms, 1300ms);
  timeline.record(6s, 5s, 5001ms);
  EXPECT_NEAR(seconds(timeline.between(6s, 0s, 1s)), 0.1, 1e-6);
  EXPECT_NEAR(seconds(timeline.between(6s, 1s, 4s)), 0.3, 1e-6);
  EXPECT_EQ(timeline.between(6s, 0s, 6s), 401ms);
}

TEST(StallTimeline, LeavesOutWhatIsNotMeasured) {
  StallTimeline timeline;
  timeline.record(6s, -1s, 100ms);
  timeline.record(6s, 5800ms, 9s);
  EXPECT_NEAR(seconds(timeline.between(6s, -5s, 20s)), 0.3, 1e-5);
}

}  // namespace
}  // namespace tierswap
