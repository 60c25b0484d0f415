#include "host/swap/eviction_window.h"

#include <gtest/gtest.h>

namespace tierswap {
namespace {

TEST(EvictionWindow, NarrowsBeforeLocalNvmIsFullAndNeverCloses) {
  int64_t room = 1'000'000;
  const EvictionWindow window([] { return 1ms; }, [&] { return room; });
  EXPECT_EQ(window.share(), tuning::kMaxEvictionWindowPages);
  room = 1000;
  EXPECT_EQ(window.share(), 1000);
  room = -1000;
  EXPECT_EQ(window.share(), tuning::kMinEvictionWindowPages);
}

}  // namespace
}  // namespace tierswap
