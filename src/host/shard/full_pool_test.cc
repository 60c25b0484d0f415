// A swap disk overwrites its pages in a pool that has hardly any room left but their gaps.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "host/mover/tuning.h"
#include "host/shard/shard.h"
#include "pool/manager/test_pool.h"

namespace tierswap {
namespace {

class RefilledPool : public testing::Test {
 protected:
  static constexpr uint32_t kPages = 21500;
  static constexpr uint32_t kWriters = 256;

  RefilledPool() {
    EXPECT_TRUE(world.run(shard_.start()));
    pb::VmSpec spec;
    spec.set_name("vm");
    spec.set_size_bytes(kPages * kPageSize);
    spec.set_quota_bytes(kPages * kPageSize);
    EXPECT_TRUE(world.run(shard_.add_vm(spec)));
    for (PageNo page = 0; page < kPages; ++page) {
      writes_.spawn(write(page));
      if (page % kWriters == 0) world.run_until([&] { return writes_.size() == 0; });
    }
    world.run_for(1s);
  }
  ~RefilledPool() override { computer_.kill(); }

  void begin_overwriting() {
    while (writes_.size() < kWriters) writes_.spawn(overwrite_loop());
  }
  void measure(Duration length) {
    done = 0;
    longest_wait = {};
    world.run_for(length);
    if (!open_.empty()) longest_wait = std::max(longest_wait, world.now() - *open_.begin());
    RecordProperty("figures",
                   fmt::format("{} done, longest {:.2f} s", done, seconds(longest_wait)));
  }

  TestPool pool{4, 32 * kMiB};
  sim::World& world = pool.world;
  uint32_t done = 0;
  uint32_t refused = 0;
  Duration longest_wait{};

 private:
  Task<> write(PageNo page) {
    const auto began = open_.insert(world.now());
    const bool is_stored = (co_await vm_->space.swap_out(page, dense_, *began + 10s)).has_value();
    ++(is_stored ? done : refused);
    longest_wait = std::max(longest_wait, world.now() - *began);
    open_.erase(began);
  }
  Task<> overwrite_loop() {
    for (;; co_await world.loop.sleep(100ms)) co_await write(world.random().below(kPages));
  }

  const PackedPage dense_{TestOwner::contents(1, kPageSize)};
  sim::Computer computer_{world, "host/0", 40 * kMiB};
  std::optional<DiskBackend> vm_;
  Shard shard_{computer_.machine(),
               {.cluster = "test", .secret = "secret", .overbook = 4},
               {[this](const VmBackends& opened) { vm_.emplace(opened.disk); }, [](SwapSpace&) {}}};
  std::multiset<Time> open_;
  Scope writes_;
};

// With room in the pool, they would make about 350 writes a second.
TEST_F(RefilledPool, TakesWritesWhenASyncIsLaterThanARefillsTimeout) {
  for (auto& node : pool.nodes) node.computer.disk.write_latency = tuning::kRefillStepTimeout;
  begin_overwriting();
  world.run_for(10s);
  measure(15s);
  EXPECT_GT(done, 15 * 60);
  EXPECT_LT(longest_wait, 10s);
  EXPECT_EQ(refused, 0);
}

}  // namespace
}  // namespace tierswap
