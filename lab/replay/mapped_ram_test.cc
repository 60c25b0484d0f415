#include "replay/mapped_ram.h"

#include <sys/mman.h>

#include "base/limits.h"
#include "sim/run/test_known_bug.h"

namespace tierswap {
namespace {

struct DirtyPages : testing::Test {
  DirtyPages() {
    clock.enter(RunClock::Stage::warming_up);
    clock.enter(RunClock::Stage::measuring);
  }

  void store_and_swap_out() const {
    char* bytes = ram->open(0, Op::write).bytes;
    *bytes = 1;
    ASSERT_EQ(madvise(bytes, kPageSize, MADV_DONTNEED), 0);
  }
  void scan() {
    now += 1h;
    ram->idle_until(now, now);
  }

  RunClock clock{0s, 1h};
  Tally tally;
  Recorder recorder{clock, tally, {}};
  std::unique_ptr<Ram> ram = make_ordinary_ram(kPageSize, recorder);
  Time now = real_now();
};

TEST_F(DirtyPages, EachSwapOutThatAScanSeesCountsOnce) {
  for (int round = 0; round < 2; ++round) {
    store_and_swap_out();
    scan();
    scan();
  }
  EXPECT_EQ(tally.dirty_pages, 2);
}

// The guest does not wait for the page in between, as if it had been prefetched.
TEST_F(DirtyPages, SoDoesOneBetweenTwoScans) {
  sim::expect_known_bug("dirty bytes", "a swap-out is missed", [this] {
    store_and_swap_out();
    store_and_swap_out();
    scan();
    EXPECT_EQ(tally.dirty_pages, 2) << "a swap-out is missed";
  });
}

using WakeUps = DirtyPages;

TEST_F(WakeUps, OnlyASleepIsCountedAndItIsNoStall) {
  ram->idle_until(now - 1s, now);  // That time has passed.
  EXPECT_EQ(tally.late_wake_ups.to_histogram().count(), 0);
  for (int tries = 0; tries < 1000 && tally.late_wake_ups.to_histogram().count() == 0; ++tries)
    ram->idle_until(real_now(), real_now() + 1ms);
  EXPECT_EQ(tally.late_wake_ups.to_histogram().count(), 1);
  EXPECT_EQ(tally.stalled, 0s);
}

}  // namespace
}  // namespace tierswap
