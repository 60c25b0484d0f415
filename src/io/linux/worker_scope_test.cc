#include "io/worker_scope.h"

#include <gtest/gtest.h>

#include <latch>

#include "io/linux/linux_loop.h"

namespace tierswap {
namespace {

TEST(WorkerScopeTest, AClosingOneTakesNoNewWork) {
  LinuxLoop loop;
  loop.set_workers(2);
  WorkerScope workers(loop);
  std::latch begun(1);
  std::latch may_end(1);
  Future<> first = workers.offload([&] {
    begun.count_down();
    may_end.wait();
  });
  begun.wait();
  EXPECT_FALSE(workers.try_close());
  std::atomic<int> later_jobs = 0;
  workers.post_to_worker([&] { ++later_jobs; });
  std::ignore = workers.offload([&] { ++later_jobs; });
  loop.run(loop.offload([] {}));
  may_end.count_down();
  loop.run(std::move(first));
  workers.close();
  EXPECT_EQ(later_jobs, 0);
}

}  // namespace
}  // namespace tierswap
