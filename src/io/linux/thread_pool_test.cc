#include "io/linux/thread_pool.h"

#include <gtest/gtest.h>
#include <pthread.h>

#include <latch>

#include "io/linux/tuning.h"

namespace tierswap {
namespace {

std::string name_of_this_thread() {
  std::array<char, 16> name{};
  ::pthread_getname_np(::pthread_self(), name.data(), name.size());
  return name.data();
}

TEST(ThreadPoolTest, OnlyTheThreadsBeyondTheEverydayOnesAreNamedForBursts) {
  constexpr size_t kThreads = tuning::kEverydayWorkers + 2;
  std::array<std::string, kThreads> names;
  std::latch all_named(kThreads + 1);
  LinuxLoop loop;
  ThreadPool pool(loop, kThreads, /*grows=*/true, "pool");
  for (std::string& name : names) {
    pool.run_detached([&] {
      name = name_of_this_thread();
      all_named.arrive_and_wait();
    });
  }
  all_named.arrive_and_wait();
  EXPECT_EQ(std::ranges::count(names, "pool"), tuning::kEverydayWorkers);
  EXPECT_EQ(std::ranges::count(names, "pool+"), 2);
}

}  // namespace
}  // namespace tierswap
