#include "host/pager/page_holder.h"

#include <gtest/gtest.h>
#include <linux/mempolicy.h>
#include <sys/syscall.h>

#include <thread>

namespace tierswap {
namespace {

TEST(PageHolder, NeverTakesAMovingPageForAHole) {
  const Fd memory = create_memfd("test", 2 * kPageSize).value();
  const Mapping mapping = Mapping::of(memory, kPageSize).value();
  *mapping.as<char>() = 1;
  const PageHolder holder(memory);
  std::atomic<bool> is_done = false;
  const std::jthread mover([&] {
    for (const Time end = std::chrono::steady_clock::now() + 2s;
         std::chrono::steady_clock::now() < end;) {
      ::syscall(SYS_mbind, mapping.as<char>(), kPageSize, long{MPOL_DEFAULT}, nullptr, 0L,
                MPOL_MF_MOVE);
    }
    is_done = true;
  });
  int misses = 0;
  while (!is_done) misses += !holder.is_present(0);
  EXPECT_EQ(misses, 0);
  EXPECT_FALSE(holder.is_present(1));
  EXPECT_FALSE(has_page(memory, 1));
}

}  // namespace
}  // namespace tierswap
