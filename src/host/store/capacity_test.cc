#include "host/store/capacity.h"

#include <gtest/gtest.h>

#include "host/shard/shard.h"
#include "io/gather.h"
#include "pool/manager/test_pool.h"

namespace tierswap {
namespace {

// The share is that of a disk of Kestrel's size. This one is small, so its reserves weigh more.
TEST(Admitting, LocalNvmAloneBearsAllThatALargeHostCountsOn) {
  constexpr uint64_t kLarge = 160 * kGiB;
  constexpr uint64_t kSmall = 128 * kMiB;
  uint64_t quota = kLarge;
  while (pool_backing(Footprint::of_vm(quota, quota), kLarge, 1) > 0) quota -= 64 * kMiB;
  const uint32_t pages = quota / (kLarge / kSmall) / kPageSize;

  TestPool no_pool(0);
  sim::World& world = no_pool.world;
  sim::Computer computer(world, "host/0", kSmall);
  SwapSpace* vm = nullptr;
  Shard shard(computer.machine(), {.cluster = "test", .secret = "secret", .overbook = 2},
              {[&](const VmBackends& opened) { vm = &opened.space(); }, [](SwapSpace&) {}});
  ASSERT_TRUE(world.run(shard.start()));
  pb::VmSpec spec;
  spec.set_name("vm");
  spec.set_size_bytes(pages * kPageSize);
  spec.set_quota_bytes(pages * kPageSize);
  ASSERT_TRUE(world.run(shard.add_vm(spec)));

  const PackedPage dense{TestOwner::contents(1, kPageSize)};
  uint64_t refused = 0;
  for (uint32_t written = 0; written < 2 * pages;) {
    std::vector<Task<Result<>>> writes;
    for (; writes.size() < 32; ++written) {
      const PageNo page = written < pages ? written : world.random().below(pages);
      writes.push_back(vm->swap_out(page, dense, world.now() + 1s));
    }
    for (const Result<>& result : world.run(gather(std::move(writes)))) refused += !result;
  }
  EXPECT_EQ(refused, 0);
  computer.kill();
}

}  // namespace
}  // namespace tierswap
