#include "host/pool_client/read_gate.h"

#include <gtest/gtest.h>

#include "host/pool_client/tuning.h"
#include "sim/world.h"

namespace tierswap {
namespace {

class GatheredReads : public testing::Test {
 protected:
  // A node that answers each read after `latency` gets one every millisecond, for a second.
  void offer(Duration latency) {
    for (int i = 0; i < 1000; ++i) {
      reads_.spawn(read(latency));
      world_.run_for(1ms);
    }
    world_.run_for(latency + tuning::kMaxReadGatheringTime);
    EXPECT_EQ(reads_.size(), 0);
  }

  std::set<Time> departures;
  Duration longest_wait{};

 private:
  Task<> read(Duration latency) {
    const Time asked = world_.now();
    co_await gate_.pass();
    const Time sent = world_.now();
    departures.insert(sent);
    longest_wait = std::max(longest_wait, sent - asked);
    co_await world_.loop.sleep(latency);
    gate_.note_end(sent);
  }

  sim::World world_;
  ReadGate gate_{world_.loop};
  Scope reads_;
};

TEST_F(GatheredReads, DoNotWaitForAPromptNode) {
  offer(4ms);
  EXPECT_EQ(longest_wait, 0s);
}

TEST_F(GatheredReads, LeaveTogetherForALateOneAndNoLongerOnceItHasCaughtUp) {
  offer(20ms);
  EXPECT_LT(departures.size(), 350);
  EXPECT_LE(longest_wait, 15ms);
  longest_wait = {};
  offer(1ms);
  EXPECT_EQ(longest_wait, 0s);
}

TEST_F(GatheredReads, AreNotHeldUpByOneThatHangs) {
  offer(5s);
  EXPECT_LE(longest_wait, tuning::kMaxReadGatheringTime);
}

}  // namespace
}  // namespace tierswap
