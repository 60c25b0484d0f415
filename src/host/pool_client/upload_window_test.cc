#include "host/pool_client/upload_window.h"

#include <gtest/gtest.h>

#include "sim/world.h"

namespace tierswap {
namespace {

constexpr uint64_t kSegmentBytes = 2 * kMiB;

// A demoter that always has 64 segments ready.
class HostsUploads : public testing::Test {
 protected:
  using Pool = std::function<Task<Result<>>()>;

  void offer(const Pool& pool, Duration length) {
    Scope senders;
    while (senders.size() < 64) senders.spawn(send(pool));
    world.run_for(length);
  }
  Task<Result<>> store_at(Time time) {
    co_await world.loop.sleep(time - world.now());
    ++stored;
    co_return {};
  }

  sim::World world;
  uint32_t stored = 0;

 private:
  Task<Result<>> upload(Pool pool) { co_return co_await pool(); }
  Task<> send(Pool pool) {
    for (;;) EXPECT_TRUE(co_await window_.run(kSegmentBytes, upload(pool)));
  }

  UploadWindow window_{world.loop};
};

TEST_F(HostsUploads, KeepASlowPoolBusyWithoutQueueingThere) {
  Time free_at = world.now();
  Duration longest{};
  offer(
      [&] {
        free_at = std::max(free_at, world.now()) + 40ms;
        longest = std::max(longest, free_at - world.now());
        return store_at(free_at);
      },
      8s);
  EXPECT_GE(stored, 199);
  EXPECT_LT(longest, 500ms);
}

TEST_F(HostsUploads, AreSoonAllUnderWayIfOnlySyncsAreSlow) {
  offer([&] { return store_at(world.now() + 1s); }, 20s);
  EXPECT_GT(stored, 64 * 10);
}

TEST_F(HostsUploads, PassThoseThatHang) {
  int begun = 0;
  offer([&] { return store_at(world.now() + (++begun <= 20 ? 1h : 10ms)); }, 3s);
  EXPECT_GT(stored, 0);
}

}  // namespace
}  // namespace tierswap
