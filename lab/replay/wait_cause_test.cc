#include "replay/wait_cause.h"

#include <gtest/gtest.h>

#include "replay/recorder.h"

namespace tierswap {
namespace {

using enum WaitCause;

Time at(int micros) { return Time(1h + micros * 1us); }

struct SplittingAWait : testing::Test {
  SplittingAWait() {
    clock.enter(RunClock::Stage::warming_up, at(0));
    clock.enter(RunClock::Stage::measuring, at(0));
  }
  void stamp(FaultStep step, int micros) { stamps[std::to_underlying(step)] = at(micros); }
  void wait(int from, int until, bool is_first_touch = false) {
    recorder.count_wait(steps_of_fault(stamps, at(from), at(until), is_first_touch), at(until));
  }
  // In microseconds.
  std::map<WaitCause, int> causes() const {
    std::map<WaitCause, int> all;
    Duration sum{};
    for (size_t cause = 0; cause < tally.causes.size(); ++cause) {
      const Duration stalled = tally.causes[cause].stalled;
      if (stalled > 0s) all[static_cast<WaitCause>(cause)] = static_cast<int>(stalled / 1us);
      sum += stalled;
    }
    EXPECT_EQ(sum, tally.stalled);
    return all;
  }

  FaultStamps stamps{};
  RunClock clock{0s, 100s};
  Tally tally;
  Recorder recorder{clock, tally, {}};
};

TEST_F(SplittingAWait, EachStepLastsUntilTheNextAndAReadResumesAfterTheHandoff) {
  stamp(FaultStep::pool_read, 50);  // Of an earlier fault.
  stamp(FaultStep::received, 110);
  stamp(FaultStep::local_read, 112);
  stamp(FaultStep::handoff, 115);
  stamp(FaultStep::handoff_ended, 135);
  stamp(FaultStep::unpack, 140);
  stamp(FaultStep::install, 144);
  stamp(FaultStep::installed, 147);
  stamp(FaultStep::served, 154);
  wait(100, 160);
  EXPECT_EQ(causes(), (std::map<WaitCause, int>{{delivery, 10},
                                                {lookup, 2},
                                                {handoff, 20},
                                                {local_read, 8},
                                                {unpack, 4},
                                                {install, 3},
                                                {bookkeeping, 7},
                                                {wake_up, 6}}));
  EXPECT_EQ(tally.causes[std::to_underlying(local_read)].waits, 1);
}

TEST_F(SplittingAWait, AFirstTouchStillShowsItsWaitForAFrame) {
  stamp(FaultStep::received, 10);
  stamp(FaultStep::frame, 20);
  stamp(FaultStep::served, 25);
  stamp(FaultStep::install, 90);
  wait(0, 100, true);
  EXPECT_EQ(causes(), (std::map<WaitCause, int>{{frame, 70}, {first_touch, 30}}));
}

TEST_F(SplittingAWait, TheWarmUpIsLeftOut) {
  stamp(FaultStep::received, -20);
  stamp(FaultStep::pool_read, -10);
  wait(-30, 40);
  EXPECT_EQ(causes(), (std::map<WaitCause, int>{{pool_read, 40}}));
}

TEST_F(SplittingAWait, ALongWaitKeepsItsOwnCauses) {
  wait(5'000'000, 6'000'000);
  stamp(FaultStep::received, 9'900'010);
  stamp(FaultStep::room, 9'900'015);
  wait(9'900'000, 11'000'000);
  wait(14'000'000, 14'000'003);
  wait(15'000'000, 15'000'100);
  EXPECT_EQ(causes(), (std::map<WaitCause, int>{{delivery, 10},
                                                {lookup, 5},
                                                {room, 1'099'985},
                                                {minor_fault, 3},
                                                {unseen_fault, 1'000'100}}));
}

}  // namespace
}  // namespace tierswap
