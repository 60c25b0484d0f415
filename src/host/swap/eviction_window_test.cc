#include "host/swap/eviction_window.h"

#include <gtest/gtest.h>

namespace tierswap {
namespace {

TEST(EvictionWindow, NarrowsBeforeLocalNvmIsFullAndNeverCloses) {
  int64_t room = 1'000'000;
  const EvictionWindow window([] { return EvictionWindow::DriveTimes{.commit = 1ms}; },
                              [&] { return room; });
  EXPECT_EQ(window.share(), tuning::kMaxEvictionWindowPages);
  room = 1000;
  EXPECT_EQ(window.share(), 1000);
  room = -1000;
  EXPECT_EQ(window.share(), tuning::kMinEvictionWindowPages);
}

uint32_t share_at(EvictionWindow::DriveTimes times) {
  return EvictionWindow([=] { return times; }, [] { return 1'000'000; }).share();
}

TEST(EvictionWindow, WidensForSlowSyncsButNotForSlowWrites) {
  EXPECT_EQ(share_at({.commit = 2ms, .sync = 100us}), 4096);
  EXPECT_NEAR(share_at({.commit = 10ms, .sync = 5ms}), 4096 + 262 * 20, 1);
  EXPECT_EQ(share_at({.commit = 35ms, .sync = 15ms}), 16384);
  EXPECT_EQ(share_at({.commit = 200ms, .sync = 15ms}), 4096);
}

TEST(EvictionWindow, WidensOnlyAsFarAsASmallHostHasMemoryForIt) {
  EvictionWindow window([] { return EvictionWindow::DriveTimes{.commit = 35ms, .sync = 15ms}; },
                        [] { return 1'000'000; });
  window.set_dram(1 * kGiB);
  EXPECT_NEAR(window.share(), 4096 + 2048, 16);  // 16 MiB, at 8 KiB a page.
  window.set_dram(8 * kGiB);
  EXPECT_EQ(window.share(), 16384);
}

}  // namespace
}  // namespace tierswap
