#include "bench/thread_meter.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <thread>

#include "io/linux/cores.h"
#include "replay/run_clock.h"

namespace tierswap {
namespace {

void work_for(Duration cpu) {
  for (const Duration end = thread_cpu_time() + cpu; thread_cpu_time() < end;) continue;
}

TEST(ThreadMeter, CountsOneThreadAndOnlyWhileMeasuring) {
  const std::array self{getpid()};
  work_for(200ms);
  ThreadMeter meter;
  const Time began = real_now();
  meter.sample(self);
  std::jthread([&] {
    work_for(100ms);
    meter.sample(self);
  }).join();
  work_for(50ms);
  meter.sample(self);
  EXPECT_NEAR(meter.busiest() * seconds(real_now() - began), 0.1, 0.04);
}

}  // namespace
}  // namespace tierswap
