#include "host/store/write_pacer.h"

#include <gtest/gtest.h>

#include "base/limits.h"
#include "host/store/tuning.h"
#include "sim/computer.h"

namespace tierswap {
namespace {

TEST(WritePacer, SharesTheLastRoomOutOverSecondsAndLetsACalmVmPass) {
  sim::World world(1);
  WritePacer pacer(world.loop);
  uint64_t room = 8 * kMiB;
  const auto write = [&](uint64_t vm) {
    const bool may_write = pacer.try_take(VmId{vm}, kPageSize, room);
    room -= may_write ? kPageSize : 0;
    return may_write;
  };
  for (const Time end = world.now() + 2s; world.now() < end;) {
    std::array<int, 4> pages{};
    for (uint64_t vm = 0; vm < pages.size(); ++vm) {
      while (write(vm)) ++pages[vm];
    }
    EXPECT_GT(pages[0], 0);
    EXPECT_EQ(pages[0], pages[3]);
    EXPECT_TRUE(write(9));
    ASSERT_GT(room, 64 * kKiB);
    world.run(pacer.wait(VmId{0}));
  }
  EXPECT_TRUE(pacer.is_standing());
  world.run_for(100ms);
  EXPECT_FALSE(pacer.is_standing());
}

TEST(WritePacer, LetsThePromptPartOfAnyRoomThroughWithinAFewIntervals) {
  constexpr uint64_t kPaced = tuning::kMaxPacedRoomBytes;
  EXPECT_GT(WritePacer::prompt_part(3 * kPaced, kPaced), 2 * kPaced);
  for (const uint64_t whole : {kPaced, kPaced / 4, kPaced / 16}) {
    sim::World world(1);
    WritePacer pacer(world.loop);
    const Time began = world.now();
    const uint64_t left = whole - WritePacer::prompt_part(whole, kPaced);
    for (uint64_t room = whole; room > left; room -= kPageSize) {
      while (!pacer.try_take(VmId{1}, kPageSize, room)) world.run(pacer.wait(VmId{1}));
    }
    EXPECT_GE(world.now() - began, tuning::kPacingInterval);
    EXPECT_LE(world.now() - began, 5 * tuning::kPacingInterval);
  }
}

TEST(WritePacer, ALongQueueIsServedInOrderAndNotWokenInVain) {
  sim::World world(1);
  WritePacer pacer(world.loop);
  int attempts = 0;
  std::vector<int> served;
  const auto try_take = [&](int number) {
    ++attempts;
    if (!pacer.try_take(VmId{1}, kPageSize, kMiB)) return false;
    served.push_back(number);
    return true;
  };
  Scope writes;
  for (int number = 0; number < 1000; ++number) {
    writes.spawn([](WritePacer& it, std::function<bool()> attempt) -> Task<> {
      while (!attempt()) co_await it.wait(VmId{1});
    }(pacer, std::bind_front(try_take, number)));
  }
  world.run_for(10s);
  EXPECT_EQ(served.size(), 1000);
  EXPECT_TRUE(std::ranges::is_sorted(served));
  EXPECT_LT(attempts, 3000);
}

TEST(WritePacer, VmsTakeTurnsWhenPacingEnds) {
  sim::World world(1);
  WritePacer pacer(world.loop);
  std::vector<VmId> served;
  const auto write = [](WritePacer& it, VmId vm, std::vector<VmId>& order) -> Task<> {
    co_await it.wait(vm);
    order.push_back(vm);
  };
  Scope writes;
  for (int number = 0; number < 1000; ++number) writes.spawn(write(pacer, VmId{1}, served));
  writes.spawn(write(pacer, VmId{2}, served));
  pacer.release();
  world.run_for(1s);
  ASSERT_EQ(served.size(), 1001);
  EXPECT_EQ(served[1], VmId{2});
}

}  // namespace
}  // namespace tierswap
