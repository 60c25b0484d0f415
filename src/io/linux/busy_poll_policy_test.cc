#include "io/linux/busy_poll_policy.h"

#include <gtest/gtest.h>

namespace tierswap {
namespace {

// The share of the second half of two seconds in which it would poll.
double polling_share(double cores, double wanted, Duration between_requests) {
  Duration time = 0s;
  BusyPollPolicy busy_poll(
      {cores, [&] { return std::chrono::round<Duration>(time * (1 - wanted / cores)); }});
  int polls = 0;
  for (; time < 2s; time += 100us) {
    if (time % between_requests == 0s) busy_poll.on_request(Time{time});
    if (busy_poll.should_poll(Time{time}) && time >= 1s) ++polls;
  }
  return polls / 10'000.0;
}

TEST(BusyPollPolicy, PollsInProportionToRequests) {
  EXPECT_EQ(polling_share(32, 3, 500us), 1);
  EXPECT_NEAR(polling_share(32, 3, 10ms), 0.1, 0.01);
  EXPECT_EQ(polling_share(32, 3, 1h), 0);
}

TEST(BusyPollPolicy, NeverPollsWhereCoresAreScarce) {
  EXPECT_EQ(polling_share(2, 1, 500us), 0);
  EXPECT_EQ(polling_share(32, 30, 500us), 0);
}

}  // namespace
}  // namespace tierswap
