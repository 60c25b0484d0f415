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
  Shard shard(computer.machine(),
              {.cluster = "test", .secret = "secret", .has_pool = false, .overbook = 2},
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

// Kestrel's proportions: each host has a pool of three quarters of its own NVM. VMs are admitted
// until no more fit.
class Fleet {
 public:
  static constexpr uint64_t kHostBytes = 192 * kMiB;
  static constexpr uint32_t kHosts = 2;

  explicit Fleet(uint32_t pool_nodes) : pool(pool_nodes, kHosts * kHostBytes * 3 / 4 / pool_nodes) {
    const auto on_open = [this](const VmBackends& opened) {
      for (PageNo page = 0; page < opened.space().spec().size_bytes() / kPageSize; ++page)
        pages.emplace_back(&opened.space(), page);
    };
    for (uint32_t host = 0; host < kHosts; ++host) {
      sim::Computer& computer = computers_.emplace_back(world, host_name(host), kHostBytes);
      const ShardOptions options{.cluster = "test", .owner = OwnerId{host}, .secret = "secret"};
      Shard& shard = shards_.emplace_back(computer.machine(), options,
                                          Shard::Callbacks{on_open, [](SwapSpace&) {}});
      EXPECT_TRUE(world.run(shard.start()));
    }
    for (uint64_t bytes = kHostBytes / 2; bytes >= 64 * kKiB; bytes /= 2) {
      while (admit_on_each_host(bytes)) continue;
    }
  }
  ~Fleet() {
    for (sim::Computer& computer : computers_) computer.kill();
  }

  // Writes every page once, and after that pages at random. None compresses. Returns the refusals.
  uint64_t write(size_t count) {
    uint64_t refused = 0;
    for (const size_t end = written_ + count; written_ < end;) {
      std::vector<Task<Result<>>> writes;
      for (; writes.size() < 32; ++written_) {
        const auto [vm, page] =
            written_ < pages.size() ? pages[written_] : world.random().pick(pages);
        writes.push_back(vm->swap_out(page, dense_, world.now() + 1s));
      }
      for (const Result<>& result : world.run(gather(std::move(writes)))) refused += !result;
    }
    return refused;
  }

  TestPool pool;
  sim::World& world = pool.world;
  std::vector<std::pair<SwapSpace*, PageNo>> pages;

 private:
  bool admit_on_each_host(uint64_t bytes) {
    return std::ranges::all_of(shards_, [&](Shard& shard) {
      pb::VmSpec spec;
      spec.set_name(fmt::format("vm{}", pages.size()));
      spec.set_size_bytes(bytes);
      spec.set_quota_bytes(bytes);
      return world.run(shard.add_vm(spec)).has_value();
    });
  }

  std::list<sim::Computer> computers_;
  std::list<Shard> shards_;
  const PackedPage dense_{TestOwner::contents(1, kPageSize)};
  size_t written_ = 0;
};

TEST(Admitting, AFleetThatIsAdmittedToTheLastPageFillsEveryQuota) {
  Fleet fleet(4);
  EXPECT_GT(fleet.pages.size() * kPageSize, Fleet::kHosts * Fleet::kHostBytes);
  EXPECT_EQ(fleet.write(fleet.pages.size() * 5 / 4), 0);
}

// Kestrel's quotas reserve as much as seven of its eight pool nodes can grant.
TEST(Admitting, QuotasThatSevenNodesBackSurviveTheLossOfOneOfEight) {
  Fleet fleet(7);
  fleet.pool.add_node();
  fleet.world.run_for(10s);
  EXPECT_EQ(fleet.write(fleet.pages.size()), 0);
  fleet.pool.kill(0);
  for (int second = 0; second < 30; ++second) {
    EXPECT_EQ(fleet.write(1000), 0);
    fleet.world.run_for(1s);
  }
  EXPECT_EQ(fleet.pool.single_copy_bytes(), 0);
}

}  // namespace
}  // namespace tierswap
