// For tests: a simulated host with a pool of two nodes, whose guests store their pages in batches.
#pragma once

#include <gtest/gtest.h>

#include "host/shard/shard.h"
#include "pool/manager/test_pool.h"

namespace tierswap {

struct StormingHost : testing::Test {
  static constexpr PageNo kBatchPages = 16;
  static constexpr PageNo kNvmPages = 128 * kMiB / kPageSize;

  explicit StormingHost(std::optional<double> peak_rate = {}, PageNo nvm_pages = kNvmPages)
      : computer(world, "host/0", uint64_t{nvm_pages} * kPageSize) {
    options.peak_storm_rate = peak_rate;
    start();
  }
  ~StormingHost() override { computer.kill(); }

  void start() {
    vms.clear();
    shard.emplace(
        computer.machine(), options,
        Shard::Callbacks{[this](const VmBackends& opened) { vms.push_back(opened.memory); },
                         [](SwapSpace&) {}});
    ASSERT_TRUE(world.run(shard->start()));
  }
  MemoryBackend& add_vm(const std::string& name, uint64_t bytes) {
    pb::VmSpec spec;
    spec.set_name(name);
    spec.set_size_bytes(bytes);
    spec.set_quota_bytes(bytes);
    spec.set_is_memory(true);
    EXPECT_TRUE(world.run(shard->add_vm(spec)));
    return vms.back();
  }
  static PackedPage contents_of(PageNo page) { return {TestOwner::contents(page, kPageSize)}; }
  static std::vector<SealedPage> joined_batch(MemoryBackend& vm, PageNo first,
                                              PageNo count = kBatchPages) {
    std::deque<PackedPage> contents;
    std::vector<PageToSeal> pages;
    for (PageNo page = first; page < first + count; ++page)
      pages.push_back({page, contents.emplace_back(contents_of(page)).bytes});
    return vm.batches.seal_batch(pages, 0);
  }
  void store(MemoryBackend& vm, std::span<const SealedPage> pages) {
    while (!pages.empty()) {
      const Result<size_t> stored = world.run(vm.batches.swap_out(pages, world.now() + 1s));
      ASSERT_TRUE(stored) << "page " << pages[0].page;
      pages = pages.subspan(*stored);
    }
  }
  void fill(MemoryBackend& vm, PageNo pages) {
    for (PageNo first = 0; first < pages && !HasFailure(); first += kBatchPages)
      store(vm, joined_batch(vm, first));
  }

  ShardOptions options{.cluster = "test", .secret = "secret", .overbook = 4};
  TestPool pool{2, 1 * kGiB};
  sim::World& world = pool.world;
  sim::Computer computer;
  std::deque<MemoryBackend> vms;
  std::optional<Shard> shard;
};

}  // namespace tierswap
