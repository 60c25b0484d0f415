#include "host/nbd/batcher.h"

#include <gtest/gtest.h>

#include <latch>

#include "io/linux/linux_loop.h"

namespace tierswap::nbd {
namespace {

Task<> process(Batcher<int>& batcher, size_t pages) {
  co_await batcher.process(std::vector<int>(pages));
}

// All VMs share the workers, so what a closed connection leaves in their queue delays every other.
TEST(Batcher, DoesNoWorkForRequestsThatWereDropped) {
  LinuxLoop loop;
  loop.set_workers(1);
  WorkerScope workers(loop);
  std::latch released(1);
  std::ignore = workers.offload([&] { released.wait(); });
  std::atomic<size_t> pages_done = 0;
  Batcher<int> batcher(loop, workers, [&](std::span<int> pages) { pages_done += pages.size(); });
  {
    Scope connection;
    for (int i = 0; i < 100; ++i) connection.spawn(process(batcher, tuning::kNbdPagesPerBatch));
    loop.run(loop.yield());
  }
  released.count_down();
  loop.run(process(batcher, 1));
  loop.run(process(batcher, 1));
  workers.close();
  EXPECT_EQ(pages_done, 2);
}

}  // namespace
}  // namespace tierswap::nbd
