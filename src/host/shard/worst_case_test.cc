// A shard with as much as it admits, and guests that do their worst.
#include <gtest/gtest.h>

#include "host/shard/shard.h"
#include "io/gather.h"
#include "pool/manager/test_pool.h"

namespace tierswap {
namespace {

constexpr uint64_t kNvmBytes = 4 * kMiB;

class WorstCase : public testing::Test {
 protected:
  WorstCase() { start(); }
  ~WorstCase() override { computer.kill(); }

  void start() {
    computer.kill();
    shard.reset();
    computer.boot();
    shard.emplace(computer.machine(), ShardOptions{.cluster = "test", .secret = "secret"},
                  Shard::Callbacks{
                      [this](const VmBackends& vm) { vms[vm.space().spec().name()] = &vm.space(); },
                      [](SwapSpace&) {}});
    ASSERT_TRUE(world.run(shard->start()));
  }
  void lose_disk() {
    computer.lose_power();
    computer.disk.restore({});
    start();
  }

  Result<> add(const std::string& name, uint64_t pages, uint64_t quota_pages) {
    pb::VmSpec spec;
    spec.set_name(name);
    spec.set_size_bytes(pages * kPageSize);
    spec.set_quota_bytes(quota_pages * kPageSize);
    return world.run(shard->add_vm(spec));
  }
  // Returns how many of the changes succeeded. They are all sent at once.
  size_t for_pages(uint32_t pages, uint32_t stride, auto change) {
    std::vector<Task<Result<>>> changes;
    for (PageNo page = 0; page < pages; page += stride) changes.push_back(change(page));
    return std::ranges::count(world.run(gather(std::move(changes))), true, &Result<>::has_value);
  }
  size_t write(const std::string& name, uint32_t pages, uint32_t stride = 1) {
    return for_pages(pages, stride, [&](PageNo page) {
      return vms[name]->swap_out(page, {TestOwner::contents(page, kPageSize)}, world.now() + 10s);
    });
  }
  void expect_within_charge() {
    const pb::ShardStatus status = shard->status();
    EXPECT_LE(status.index_bytes(), status.charged_memory_bytes());
    EXPECT_LE(status.journal_bytes(), status.charged_journal_bytes() + kNvmBytes / 6 + 160 * kKiB);
  }

  TestPool pool{3, 128 * kMiB};
  sim::World& world = pool.world;
  sim::Computer computer{world, "host/0", kNvmBytes};
  std::optional<Shard> shard;
  std::map<std::string, SwapSpace*> vms;
};

TEST_F(WorstCase, TheLargestThinVmIsFreedOnAFullDiskAfterALoss) {
  ASSERT_TRUE(add("neighbour", 2048, 2048));
  uint32_t pages = 1 << 24;
  while (!add("thin", pages, 64)) pages = pages / 16 * 15;
  ASSERT_GT(pages * kPageSize, 3000 * kNvmBytes);
  lose_disk();
  for (int node = 0; node < 3; ++node) pool.kill(node);
  ASSERT_LT(write("neighbour", 2048), 2048U) << "the disk must be full";

  constexpr uint32_t kStride = 61;
  const auto free = [&](PageNo page) { return vms["thin"]->free({page, 1}, kNever); };
  EXPECT_EQ(for_pages(pages, kStride, free), divide_up(pages, kStride));
  expect_within_charge();
  start();
  for (PageNo page = 0; page < pages; ++page) {
    ASSERT_EQ(vms["thin"]->is_zero(page), page % kStride == 0) << page;
  }
  EXPECT_TRUE(world.run(vms["thin"]->free({0, pages}, kNever)));
  start();
  for (PageNo page = 0; page < pages; ++page) ASSERT_TRUE(vms["thin"]->is_zero(page)) << page;

  // The VM goes at once, and the removal is reported done when the pool has heard of it.
  EXPECT_TRUE(failed_with(world.run(shard->remove_vm("thin")), Code::unreachable));
  start();
  ASSERT_EQ(shard->status().vms_size(), 1);
  EXPECT_EQ(shard->status().vms(0).spec().name(), "neighbour");
  for (int node = 0; node < 3; ++node) pool.start(node);
  EXPECT_TRUE(world.run(shard->confirm_removals()));
}

// An extent of this disk holds three pages, so there would be more segments than it can index.
TEST_F(WorstCase, TheLargestQuotaIsFilledWithScatteredPagesAndRecovered) {
  constexpr uint32_t kStride = 8;
  uint32_t quota = 40'000;
  while (!add("vm", quota * kStride, quota)) quota -= 500;
  ASSERT_GT(quota * kPageSize, 20 * kNvmBytes);
  EXPECT_EQ(write("vm", quota * kStride, kStride), quota);
  expect_within_charge();
  world.run_for(5s);
  const uint64_t in_pool = shard->status().vms(0).pool_pages();
  lose_disk();
  EXPECT_EQ(vms["vm"]->used_pages(), in_pool);
  expect_within_charge();
}

TEST_F(WorstCase, VeryManySmallVmsAreRecoveredOnAFreshDisk) {
  size_t admitted = 0;
  Result<> added;
  while ((added = add(std::string(50, 'v') + std::to_string(admitted), 4096, 1))) ++admitted;
  EXPECT_TRUE(added.error().message.contains("cannot index")) << added.error().message;
  lose_disk();
  ASSERT_EQ(vms.size(), admitted);
  for (const auto& [name, vm] : vms) {
    ASSERT_TRUE(world.run(vm->free({1, 100}, kNever)));
    ASSERT_EQ(write(name, 1), 1U);
  }
  start();
  expect_within_charge();
}

// A set that is refused because the guest wrote meanwhile has already been to the registry.
TEST_F(WorstCase, ARefusedQuotaDoesNotComeBackWithARecovery) {
  ASSERT_TRUE(add("vm", 64, 64));
  world.run_for(2s);
  world.etcd.latency = 10ms;
  const auto write_soon = [](auto* test) -> Task<Result<>> {
    co_await test->computer.process.sleep(1ms);
    co_return co_await test->vms["vm"]->swap_out(1, {TestOwner::contents(1, kPageSize)}, kNever);
  };
  ASSERT_EQ(write("vm", 1), 1U);
  std::vector<Task<Result<>>> both;
  both.push_back(shard->set_quota("vm", kPageSize));
  both.push_back(write_soon(this));
  ASSERT_TRUE(failed_with(world.run(gather(std::move(both)))[0], Code::over_quota));
  lose_disk();
  EXPECT_EQ(vms["vm"]->spec().quota_bytes(), 64 * kPageSize);
}

}  // namespace
}  // namespace tierswap
