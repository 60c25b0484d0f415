#include "io/linux/linux_loop.h"

#include <gmock/gmock.h>
#include <sys/socket.h>

#include <latch>
#include <thread>

#include "io/linux/fd.h"
#include "io/linux/watch.h"

#include "io/linux/longest_turn.h"

namespace tierswap {
namespace {

using testing::ElementsAre;

Duration thread_cpu() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return 1s * time.tv_sec + 1ns * time.tv_nsec;
}

TEST(LinuxLoop, FiresTimersInOrderAndNeverEarly) {
  LinuxLoop loop;
  std::vector<Duration> fired;
  const Time start = loop.now();
  for (const Duration delay : {3000us, 10us, 200us}) {
    loop.at(start + delay, [&, delay] {
      EXPECT_GE(loop.now(), start + delay);
      fired.push_back(delay);
    });
  }
  loop.cancel(loop.at(start + 1ms, [] { FAIL() << "cancelled"; }));
  loop.run(loop.sleep(5ms));
  EXPECT_THAT(fired, ElementsAre(10us, 200us, 3ms));
}

TEST(LinuxLoop, SleepsWhenIdle) {
  LinuxLoop loop;
  const Duration before = thread_cpu();
  loop.run(loop.sleep(400ms));
  EXPECT_LT(thread_cpu() - before, 40ms);
}

TEST(LinuxLoop, PostedCallbacksGetTheirShareBesideEndlessInput) {
  constexpr int kCallbacks = 1000;
  LinuxLoop loop;
  int handled = 0;
  std::function<void()> handle_input = [&] {
    ++handled;
    for (const Time end = loop.now() + 50us; loop.now() < end;) continue;
    loop.post_from_any_thread(handle_input);
  };
  loop.post_from_any_thread(handle_input);
  for (int i = 0; i < kCallbacks; ++i) loop.post([] {});
  loop.run(loop.yield());
  EXPECT_LT(handled, kCallbacks);
}

Task<> yield_for_ever(Loop& loop) {
  while (true) co_await loop.yield();
}

TEST(LinuxLoop, SeesTimersAndInputWhileBusy) {
  LinuxLoop loop;
  std::array<int, 2> ends{};
  ASSERT_EQ(::socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends.data()), 0);
  const Fd ours(ends[0]);
  const Fd theirs(ends[1]);
  Watch watch(loop, ours.get());
  Scope scope;
  scope.spawn(yield_for_ever(loop));
  loop.at(loop.now() + 1ms, [&] { EXPECT_EQ(::write(theirs.get(), "x", 1), 1); });
  loop.run(watch.readable());
  loop.run(watch.readable());  // The byte is still there.
}

TEST(LinuxLoop, OffloadsToOtherThreadsThatRunSideBySide) {
  LinuxLoop loop;
  std::latch both_run(2);
  const auto job = [&, here = std::this_thread::get_id()] {
    EXPECT_NE(std::this_thread::get_id(), here);
    both_run.arrive_and_wait();
  };
  Future<> first = loop.offload(job);
  loop.run(loop.offload(job));
  loop.run(std::move(first));
}

TEST(LinuxLoop, IsStoppedFromAnotherThread) {
  LinuxLoop loop;
  const std::jthread stopper([&] { loop.stop(); });
  loop.run();
}

TEST(LongestTurn, IsThatOfTheSlowestCallback) {
  LinuxLoop loop;
  loop.post([] { std::this_thread::sleep_for(30ms); });
  loop.run(loop.sleep(1ms));
  EXPECT_GE(loop.longest_turn(), 30ms);
}

TEST(LongestTurn, IsForgottenAfterTwoWindows) {
  LongestTurn turns;
  const Time start(1h);
  turns.record(start, 5ms);
  turns.record(start + 1s, 2ms);
  turns.record(start + tuning::kLongestTurnWindow, 1ms);
  EXPECT_EQ(turns.recent(start + tuning::kLongestTurnWindow), 5ms);
  EXPECT_EQ(turns.recent(start + 2 * tuning::kLongestTurnWindow), 1ms);
  EXPECT_EQ(turns.recent(start + 3 * tuning::kLongestTurnWindow), 0ms);
}

}  // namespace
}  // namespace tierswap
