#include <fmt/format.h>
#include <gtest/gtest.h>

#include "format/histogram.h"
#include "host/shard/shard.h"
#include "pool/manager/test_pool.h"

namespace tierswap {
namespace {

// One VM, whose pages fill the tiers to 80%. Every disk's bandwidth is limited.
class LoadedHost {
 public:
  static constexpr uint32_t kPages = 18000;

  explicit LoadedHost(uint64_t pool_node_bytes_per_second) {
    EXPECT_TRUE(world.run(shard.start()));
    pb::VmSpec spec;
    spec.set_name("vm");
    spec.set_size_bytes(kPages * kPageSize);
    spec.set_quota_bytes(kPages * kPageSize);
    EXPECT_TRUE(world.run(shard.add_vm(spec)));
    for (PageNo page = 0; page < kPages; ++page) {
      writes.spawn(write(page));
      if (page % 64 == 0) world.run_until([&] { return writes.size() == 0; });
    }
    world.run_for(1s);
    computer.disk.writing.bytes_per_second = 40 * kMiB;
    for (auto& node : pool.nodes)
      node.computer.disk.writing.bytes_per_second = pool_node_bytes_per_second;
  }
  ~LoadedHost() { computer.kill(); }

  // Overwrites pages at random. Returns how many swap-outs a second were done, in simulated time.
  double offer(double per_second, Duration length, PageRange pages = {0, kPages}) {
    done_ = 0;
    for (const Time end = world.now() + length; world.now() < end; world.run_for(1ms)) {
      for (int i = 0; i < per_second / 1000; ++i)
        writes.spawn(write(pages.first + world.random().below(pages.count)));
    }
    return static_cast<double>(done_) / seconds(length);
  }

  // Asks for the pages to be prefetched, and then reads each often enough to have it promoted.
  Task<> use(PageRange pages) {
    for (PageNo page = pages.first; page < pages.end(); ++page) {
      vm->hints.prefetch(page);
      for (int i = 0; i < 4; ++i) EXPECT_TRUE(co_await vm->space.swap_in(page, Need::read));
    }
  }

  uint64_t prefetched() const {
    const pb::ShardStatus status = shard.status();
    return status.dram().swap_ins() + status.local().swap_ins() + status.pool().swap_ins() -
           decode(status.dram().demand_swap_in()).count() -
           decode(status.local().demand_swap_in()).count() -
           decode(status.pool().demand_swap_in()).count();
  }

  TestPool pool{4, 32 * kMiB};
  sim::World& world = pool.world;
  sim::Computer computer{world, "host/0", 40 * kMiB};
  std::optional<DiskBackend> vm;
  Shard shard{computer.machine(),
              {.cluster = "test", .secret = "secret", .overbook = 4},
              {[this](const VmBackends& opened) { vm.emplace(opened.disk); }, [](SwapSpace&) {}}};
  Scope writes;

 private:
  Task<> write(PageNo page) {
    EXPECT_TRUE(co_await vm->space.swap_out(page, dense_, world.now() + 1s));
    ++done_;
  }

  const PackedPage dense_{TestOwner::contents(1, kPageSize)};
  uint64_t done_ = 0;
};

double rate_when_offered(double per_second) { return LoadedHost(10 * kMiB).offer(per_second, 2s); }

TEST(Overload, AHostThatIsOfferedTwiceWhatItBearsKeepsMostOfItsBestRate) {
  const double best = std::max(rate_when_offered(8000), rate_when_offered(10000));
  ASSERT_LT(best, 9000) << "the host has not reached its limit";
  const double overloaded = rate_when_offered(2 * best);
  RecordProperty("rates", fmt::format("{} at best, {} overloaded", best, overloaded));
  EXPECT_GE(overloaded, 0.8 * best);
}

TEST(Overload, OptionalWorkStopsFirstAndAllIsWellFiveSecondsAfterThePressure) {
  constexpr PageRange kRead{0, 64};  // The oldest, so they are in the pool.
  constexpr PageRange kWritten{kRead.count, LoadedHost::kPages - kRead.count};
  LoadedHost host(4 * kMiB);
  const auto stall_cause = [&] { return host.shard.status().vms(0).stall_cause(); };
  host.offer(4000, 4s, kWritten);
  EXPECT_EQ(stall_cause(), pb::FREE_SPACE);

  Scope reads;
  reads.spawn(host.use(kRead));
  while (reads.size() > 0) host.offer(4000, 10ms, kWritten);
  EXPECT_EQ(host.prefetched(), 0);
  EXPECT_EQ(host.shard.status().promoted_bytes(), 0);

  host.world.run_until([&] { return host.writes.size() == 0; });
  host.world.run_for(5s);
  EXPECT_EQ(stall_cause(), pb::NOT_STALLED);
  reads.spawn(host.use(kRead));
  host.offer(1000, 1s, kWritten);
  EXPECT_GT(host.prefetched(), 0);
  EXPECT_GT(host.shard.status().promoted_bytes(), 0);
  EXPECT_TRUE(host.world.run_until([&] { return host.writes.size() == 0; }, 100ms));
  EXPECT_GT(host.offer(1000, 10s, kWritten), 990);
}

TEST(PingPong, StaysASmallShareOfTheWritesWhenMorePagesAreHotThanLocalNvmHolds) {
  LoadedHost host(10 * kMiB);
  const pb::ShardStatus before = host.shard.status();
  Scope reads;
  reads.spawn(host.use({0, LoadedHost::kPages}));
  while (reads.size() > 0) host.offer(1000, 10ms);
  const pb::ShardStatus after = host.shard.status();
  const uint64_t written = after.nvm_written_bytes() - before.nvm_written_bytes() +
                           after.demoted_bytes() - before.demoted_bytes();
  EXPECT_GT(after.promoted_bytes(), 0);
  EXPECT_LT(after.pingpong_bytes(), written / 20);
}

}  // namespace
}  // namespace tierswap
