#include "host/swap/swap_throttle.h"

#include <gtest/gtest.h>

#include "base/limits.h"
#include "sim/world.h"

namespace tierswap {
namespace {

constexpr uint64_t kPagesPerSecond = 20;
constexpr uint64_t kBytesPerHour = kPagesPerSecond * kPageSize * 3600;

struct WriteBudget : testing::Test {
  struct Writer {
    SwapThrottle::Account account;
    uint64_t pages = 0;
    Duration longest_wait{};
    Scope task{};
  };

  Writer& add_writer(Duration pause) {
    Writer& writer = *writers.emplace_back(new Writer{{throttle, spec}});
    writer.task.spawn(write_loop(writer, pause));
    return writer;
  }

  Task<> write_loop(Writer& writer, Duration pause) {
    for (;; ++writer.pages) {
      co_await world.loop.sleep(pause);
      const Time start = world.now();
      co_await writer.account.take(1);
      writer.longest_wait = std::max(writer.longest_wait, world.now() - start);
      writer.account.on_written(1);
      written += bytes_per_page;
    }
  }

  sim::World world;
  pb::VmSpec spec;
  uint64_t bytes_per_page = kPageSize;
  uint64_t written = 0;
  SwapThrottle throttle{world.loop, 24 * kBytesPerHour, [this] { return written; }};
  std::vector<std::unique_ptr<Writer>> writers;
};

TEST_F(WriteBudget, CountsWhatIsReallyWrittenAndAllowsAnHourAhead) {
  add_writer(1ms);
  world.run_for(10min);
  EXPECT_LT(written, kBytesPerHour * 70 / 60);
  for (const uint64_t bytes : {kPageSize / 4, 3 * kPageSize}) {
    bytes_per_page = bytes;
    const uint64_t before = written;
    world.run_for(1h);
    EXPECT_NEAR(written - before, kBytesPerHour, 0.01 * kBytesPerHour);
  }
}

TEST_F(WriteBudget, HeavyWritersShareWhatALightOneLeavesAndNeverDelayIt) {
  const Writer& first = add_writer(1ms);
  const Writer& light = add_writer(500ms);
  const Writer& last = add_writer(1ms);
  world.run_for(1h);
  const uint64_t before = written;
  world.run_for(1h);
  EXPECT_NEAR(written - before, kBytesPerHour, 0.01 * kBytesPerHour);
  EXPECT_EQ(light.longest_wait, 0s);
  EXPECT_LT(std::max(first.longest_wait, last.longest_wait), 500ms);
}

TEST_F(WriteBudget, ALargeDebtSlowsAWriterButDoesNotStopIt) {
  const Writer& writer = add_writer(1ms);
  written += 10 * kBytesPerHour;
  world.run_for(1h);
  EXPECT_LT(writer.pages * kPageSize, kBytesPerHour / 8);
  EXPECT_LT(writer.longest_wait, 1s);
}

TEST_F(WriteBudget, TheNextDaemonGetsOnlyWhatIsLeft) {
  uint64_t spent = 0;
  throttle.carry_over(0, [&](uint64_t bytes) { spent = bytes; });
  add_writer(1ms);
  world.run_until([&] { return written >= kBytesPerHour / 2; }, 10min);
  SwapThrottle next(world.loop, 24 * kBytesPerHour, [] { return 0; });
  next.carry_over(spent, {});
  EXPECT_NEAR(SwapThrottle::Account(next, spec).take_up_to(UINT32_MAX, 0) * kPageSize,
              0.25 * kBytesPerHour, 0.02 * kBytesPerHour);
}

TEST_F(WriteBudget, WhatWasSpentOfAFarLargerBudgetIsSoonRepaid) {
  throttle.carry_over(1000 * kBytesPerHour, {});
  add_writer(1ms);
  world.run_for(1h);
  const uint64_t before = written;
  EXPECT_LT(before, kBytesPerHour / 3);
  world.run_for(1h);
  EXPECT_NEAR(written - before, kBytesPerHour, 0.01 * kBytesPerHour);
}

}  // namespace
}  // namespace tierswap
