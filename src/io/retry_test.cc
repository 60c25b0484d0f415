#include "io/retry.h"

#include <gtest/gtest.h>

#include "sim/computer.h"

namespace tierswap {
namespace {

struct Retrying : testing::Test {
  Duration time_wait(Retry& retry) {
    const Time began = loop.now();
    world.run(retry.wait());
    return loop.now() - began;
  }

  sim::World world;
  sim::Computer computer{world, "host/0"};
  Loop& loop = computer.process;
};

TEST_F(Retrying, TheDelayDoublesToItsLimitUntilItIsReset) {
  Retry retry(loop, {.delay = 10ms, .max_delay = 1s});
  for (Duration expected = 10ms; retry.attempts() < 100;) {
    const Duration took = time_wait(retry);
    EXPECT_GE(took, expected / 2);
    EXPECT_LE(took, expected * 3 / 2 + 1ms);
    expected = std::min<Duration>(2 * expected, 1s);
  }
  EXPECT_FALSE(retry.is_exhausted());
  retry.reset();
  EXPECT_LT(time_wait(retry), 20ms);
}

TEST_F(Retrying, ALimitOnAttemptsIgnoresTime) {
  Retry retry(loop, {.max_attempts = 2});
  world.run_for(3600s);
  EXPECT_FALSE(retry.is_exhausted());
  time_wait(retry);
  EXPECT_TRUE(retry.is_exhausted());
}

TEST_F(Retrying, ATimeoutIncludesTheAttemptsThemselves) {
  const Retry retry(loop, {.timeout = 1s});
  world.run_for(999ms);
  EXPECT_FALSE(retry.is_exhausted());
  world.run_for(1ms);
  EXPECT_TRUE(retry.is_exhausted());
}

}  // namespace
}  // namespace tierswap
