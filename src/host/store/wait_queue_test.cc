#include "host/store/wait_queue.h"

#include <gtest/gtest.h>

#include "sim/computer.h"

namespace tierswap {
namespace {

// Like the local log, it learns that its room is used up only when a write finds none.
class WaitQueueTest : public testing::Test {
 protected:
  WaitQueueTest() { computer.boot(); }
  ~WaitQueueTest() override { computer.kill(); }

  Task<> write(uint32_t vm) {
    const Time arrived = computer.process.now();
    do {
      co_await queue.wait(VmId{vm}, arrived, kNever);
      has_room = room > 0;
    } while (!has_room);
    --room;
    ++written[vm];
  }
  void send(uint32_t vm, uint32_t writes) {
    while (writes-- > 0) writers.spawn(write(vm));
  }
  void make_room(uint32_t writes) {
    room = writes;
    has_room = true;
    queue.check_room();
  }

  sim::World world{1};
  sim::Computer computer{world, "host/0"};
  uint32_t room = 0;
  bool has_room = false;
  std::map<uint32_t, uint32_t> written;
  WaitQueue queue{computer.process, [this] { return has_room; }};
  Scope writers;
};

TEST_F(WaitQueueTest, VmsShareRoomEquallyInWhateverPortionsItComes) {
  for (uint32_t vm = 1; vm <= 4; ++vm) send(vm, 100 * vm);
  uint32_t each = 0;
  for (uint32_t portion = 1; portion <= 8; ++portion) {
    for (int times = 0; times < 4; ++times) {
      make_room(portion);
      world.run_for(1ms);
    }
    each += portion;
    for (uint32_t vm = 1; vm <= 4; ++vm) EXPECT_EQ(written[vm], each) << portion;
  }
}

TEST_F(WaitQueueTest, AVmThatSeldomWritesGoesFirst) {
  for (uint32_t vm = 2; vm <= 9; ++vm) send(vm, 10);
  make_room(10);
  world.run_for(1ms);
  send(1, 1);
  make_room(1);
  world.run_for(1ms);
  EXPECT_EQ(written[1], 1U);
}

TEST_F(WaitQueueTest, ManyWritesPassInOneTurnOfTheLoop) {
  computer.process.callback_cost = 1ms;
  send(1, 100);
  make_room(100);
  world.run_for(50ms);
  EXPECT_EQ(written[1], 100U);
}

}  // namespace
}  // namespace tierswap
