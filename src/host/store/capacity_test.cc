#include "host/store/capacity.h"

#include <fmt/format.h>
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

// Kestrel's proportions: each host has a pool of three quarters of its own NVM.
TEST(Admitting, AFleetThatIsAdmittedToTheLastPageFillsEveryQuota) {
  constexpr uint64_t kHostBytes = 192 * kMiB;
  constexpr uint32_t kHosts = 2;
  TestPool pool(4, kHosts * kHostBytes * 3 / 4 / 4);
  sim::World& world = pool.world;
  std::list<sim::Computer> computers;
  std::list<Shard> shards;
  std::vector<SwapSpace*> vms;
  for (uint32_t host = 0; host < kHosts; ++host) {
    sim::Computer& computer = computers.emplace_back(world, host_name(host), kHostBytes);
    const auto on_open = [&](const VmBackends& opened) { vms.push_back(&opened.space()); };
    Shard& shard = shards.emplace_back(
        computer.machine(),
        ShardOptions{.cluster = "test", .owner = OwnerId{host}, .secret = "secret"},
        Shard::Callbacks{on_open, [](SwapSpace&) {}});
    ASSERT_TRUE(world.run(shard.start()));
  }
  const auto admit = [&](Shard& shard, uint64_t bytes) {
    pb::VmSpec spec;
    spec.set_name(fmt::format("vm{}", vms.size()));
    spec.set_size_bytes(bytes);
    spec.set_quota_bytes(bytes);
    return world.run(shard.add_vm(spec)).has_value();
  };
  for (uint64_t bytes = kHostBytes / 2; bytes >= 64 * kKiB; bytes /= 2) {
    while (admit(shards.front(), bytes) && admit(shards.back(), bytes)) continue;
  }

  const PackedPage dense{TestOwner::contents(1, kPageSize)};
  std::vector<std::pair<SwapSpace*, PageNo>> pages;
  for (SwapSpace* vm : vms) {
    for (PageNo page = 0; page < vm->spec().size_bytes() / kPageSize; ++page)
      pages.emplace_back(vm, page);
  }
  EXPECT_GT(pages.size() * kPageSize, kHosts * kHostBytes);
  uint64_t refused = 0;
  for (size_t written = 0; written < pages.size() * 5 / 4;) {
    std::vector<Task<Result<>>> writes;
    for (; writes.size() < 32; ++written) {
      const auto [vm, page] = written < pages.size() ? pages[written] : world.random().pick(pages);
      writes.push_back(vm->swap_out(page, dense, world.now() + 1s));
    }
    for (const Result<>& result : world.run(gather(std::move(writes)))) refused += !result;
  }
  EXPECT_EQ(refused, 0);
  for (sim::Computer& computer : computers) computer.kill();
}

}  // namespace
}  // namespace tierswap
