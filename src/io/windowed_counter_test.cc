#include "io/windowed_counter.h"

#include <gtest/gtest.h>

#include "sim/world.h"

namespace tierswap {
namespace {

TEST(WindowedCounter, CountsAnEventForAWindowAndThenForgetsIt) {
  sim::World world;
  uint64_t events = 0;
  const WindowedCounter growth(world.loop, 100s, [&] { return events; });
  for (const Duration quiet : {0s, 7s, 1234s}) {
    world.run_for(quiet);
    events += 3;
    world.run_for(99s);
    EXPECT_EQ(growth.recent(), 3);
    world.run_for(12s);
    EXPECT_EQ(growth.recent(), 0);
  }
}

}  // namespace
}  // namespace tierswap
