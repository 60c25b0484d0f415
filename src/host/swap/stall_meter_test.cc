#include "host/swap/stall_meter.h"

#include <gtest/gtest.h>

namespace tierswap {
namespace {

struct StallMeterTest : testing::Test {
  // The guest waits for this long in each 10 ms.
  void run(Duration length, pb::StallCause cause, Duration waited) {
    for (const Time end = now + length; now < end;) meter.add(cause, waited, now += 10ms);
  }

  StallMeter meter;
  Time now = Time() + 1h;
};

TEST_F(StallMeterTest, AGuestWithinTheTargetIsNotStalled) {
  run(10min, pb::MEMORY, 500us);
  EXPECT_EQ(meter.verdict(now), pb::NOT_STALLED);
}

TEST_F(StallMeterTest, OneLongWaitOfManyThreadsIsNoStall) {
  for (int thread = 0; thread < 100; ++thread) meter.add(pb::POOL_SPEED, 10s, now);
  EXPECT_EQ(meter.verdict(now), pb::NOT_STALLED);
}

TEST_F(StallMeterTest, NamesThePresentCauseAndForgetsItWithinFiveSeconds) {
  run(1min, pb::MEMORY, 2ms);
  EXPECT_EQ(meter.verdict(now), pb::MEMORY);
  run(10s, pb::FREE_SPACE, 100ms);
  EXPECT_EQ(meter.verdict(now), pb::FREE_SPACE);
  EXPECT_EQ(meter.verdict(now + 5s), pb::NOT_STALLED);
}

TEST_F(StallMeterTest, BlamesTheHostOnlyIfItServesFewPages) {
  run(1min, pb::HOST_SPEED, 9ms);
  EXPECT_EQ(meter.verdict(now), pb::HOST_SPEED);
  for (int step = 0; step < 500; ++step) {
    for (int page = 0; page < 30; ++page) meter.on_page_swapped();
    run(10ms, pb::HOST_SPEED, 9ms);
  }
  EXPECT_EQ(meter.verdict(now), pb::MEMORY);
}

}  // namespace
}  // namespace tierswap
