#include "io/remote_scope.h"

#include <gtest/gtest.h>

#include "sim/world.h"

namespace tierswap {
namespace {

struct RemoteScopeTest : testing::Test {
  // Notes its start, and its end or cancellation.
  Task<int> logged(int number, Duration lasts) {
    log.push_back(number);
    const Deferred end([&] { log.push_back(-number); });
    co_await remote.sleep(lasts);
    co_return number;
  }
  Task<> call(int number, Duration lasts) {
    EXPECT_EQ(co_await scope->call(logged(number, lasts)), number);
  }

  sim::World world;
  sim::Process remote{world.scheduler, "remote"};
  std::vector<int> log;
  std::optional<RemoteScope> scope{std::in_place, world.loop, remote};
  Scope callers;
};

TEST_F(RemoteScopeTest, ACancelledTaskEndsBeforeALaterOneStarts) {
  std::vector<int> expected;
  for (int number = 1; number <= 200; ++number) {
    Scope cancelled;
    cancelled.spawn(call(number, 1h));
    world.run_for(world.random().spread(1us, 1ms));
    expected.insert(expected.end(), {number, -number});
  }
  world.run_for(1s);
  EXPECT_EQ(log, expected);
}

TEST_F(RemoteScopeTest, ASlowTaskHoldsUpNoOther) {
  callers.spawn(call(1, 1s));
  callers.spawn(call(2, 1ms));
  world.run_for(2s);
  EXPECT_EQ(log, (std::vector{1, 2, -2, -1}));
  EXPECT_EQ(callers.size(), 0);
}

TEST_F(RemoteScopeTest, NothingRunsOnceItIsDestroyed) {
  {
    Scope cancelled;
    cancelled.spawn(call(1, 1h));
    world.run_for(1s);
    cancelled.spawn(call(2, 1h));
  }
  scope.reset();
  EXPECT_EQ(log, (std::vector{1, -1}));
  world.run_for(1s);
  EXPECT_EQ(log.size(), 2);
}

}  // namespace
}  // namespace tierswap
