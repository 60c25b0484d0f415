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

// Pages are overwritten at random, with the tiers 80% full and every disk's bandwidth limited.
// Returns how many swap-outs a second were done, in simulated time.
double rate_when_offered(double per_second) {
  constexpr uint32_t kPages = 18000;
  constexpr Duration kOfferedFor = 2s;
  TestPool pool(4, 32 * kMiB);
  sim::World& world = pool.world;
  sim::Computer computer(world, "host/0", 40 * kMiB);
  SwapSpace* vm = nullptr;
  Shard shard(computer.machine(), {.cluster = "test", .secret = "secret", .overbook = 4},
              {[&](const VmBackends& opened) { vm = &opened.space(); }, [](SwapSpace&) {}});
  EXPECT_TRUE(world.run(shard.start()));
  pb::VmSpec spec;
  spec.set_name("vm");
  spec.set_size_bytes(kPages * kPageSize);
  spec.set_quota_bytes(kPages * kPageSize);
  EXPECT_TRUE(world.run(shard.add_vm(spec)));

  const PackedPage dense{TestOwner::contents(1, kPageSize)};
  uint64_t done = 0;
  const auto write = [&](PageNo page) -> Task<> {
    EXPECT_TRUE(co_await vm->swap_out(page, dense, world.now() + 1s));
    ++done;
  };
  Scope writes;
  for (PageNo page = 0; page < kPages; ++page) {
    writes.spawn(write(page));
    if (page % 64 == 0) world.run_until([&] { return writes.size() == 0; });
  }
  world.run_for(1s);
  computer.disk.writing.bytes_per_second = 40 * kMiB;
  for (auto& node : pool.nodes) node.computer.disk.writing.bytes_per_second = 10 * kMiB;
  done = 0;
  for (const Time end = world.now() + kOfferedFor; world.now() < end; world.run_for(1ms)) {
    for (int i = 0; i < per_second / 1000; ++i) writes.spawn(write(world.random().below(kPages)));
  }
  computer.kill();
  return static_cast<double>(done) / seconds(kOfferedFor);
}

TEST(Overload, AHostThatIsOfferedTwiceWhatItBearsKeepsMostOfItsBestRate) {
  const double best = std::max(rate_when_offered(8000), rate_when_offered(10000));
  ASSERT_LT(best, 9000) << "the host has not reached its limit";
  const double overloaded = rate_when_offered(2 * best);
  RecordProperty("rates", fmt::format("{} at best, {} overloaded", best, overloaded));
  EXPECT_GE(overloaded, 0.8 * best);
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
