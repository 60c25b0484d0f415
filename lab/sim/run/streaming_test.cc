// What a real pager does while a hypervisor copies its guest's memory.
#include <gtest/gtest.h>

#include "host/pager/tuning.h"
#include "sim/run/test_script.h"

namespace tierswap::sim {
namespace {

constexpr uint32_t kPages = 512;
constexpr uint32_t kResident = 96;

// One guest with untouched pages, local ones and some in the pool. It checks whatever is loaded.
struct CopiedGuest : PagingHost {
  explicit CopiedGuest(uint32_t quota = kPages)
      : PagingHost({.pool_nodes = 3,
                    .dram_bytes = 0,
                    .pool_nvm_bytes = 8 * kMiB,
                    .policy = "heat",
                    .sharing = Sharing::none},
                   1, kPages, quota, {.dense = 1, .fullness = 0.8, .resident_pages = kResident}) {
    heal();
    run(touch_all(0));
  }

  pb::VmStatus status() { return host.shard().status().vms(0); }
  std::vector<bool> present() const {
    std::vector<bool> all;
    for (PageNo page = 0; page < kPages; ++page) all.push_back(memory->is_present(page));
    return all;
  }
  void run(Task<> task) {
    Scope scope;
    scope.spawn(std::move(task));
    ASSERT_TRUE(world.run_until([&] { return scope.size() == 0; }, 300s));
    world.run_for(2s);
  }
  void free_all() {
    run(memory->free({0, kPages}));
    std::ranges::fill(contents, kZeros);
  }

  Task<> touch(PageNo page, bool stores, int32_t thread) {
    if (is_being_freed[page]) co_return;
    std::optional<ContentId> stored;
    if (stores)
      stored = world.random().chance(zeros_share) ? kZeros : draw_content(world.random(), 1);
    ++users[page];
    const ContentId found = co_await memory->access(page, stored, thread);
    --users[page];
    EXPECT_EQ(found, contents[page].value_or(found)) << "page " << page;
    contents[page] = stored.value_or(found);
  }
  Task<> touch_all(int32_t thread, double stores = 0) {
    for (position = 0; position < kPages; ++position) {
      co_await touch(position, world.random().chance(stores), thread);
      co_await world.loop.sleep(world.random().spread(1us, 100us));
    }
  }
  Task<> free(PageNo page) {
    if (users[page] > 0 || is_being_freed[page]) co_return;
    is_being_freed[page] = true;
    co_await memory->free({page, 1});
    is_being_freed[page] = false;
    contents[page] = kZeros;
  }
  // A processor that works just where the copying is.
  Task<> chase() {
    while (position < kPages) {
      const PageNo page = (position + kPages - 24 + world.random().below(64)) % kPages;
      if (world.random().chance(0.1)) co_await free(page);
      if (world.random().chance(0.9)) co_await touch(page, world.random().chance(0.7), 0);
      co_await world.loop.sleep(world.random().spread(1us, 500us));
    }
  }

  std::shared_ptr<Memory> memory = guest(0).shared_memory();
  std::array<std::optional<ContentId>, kPages> contents;
  std::array<int, kPages> users{};
  std::array<bool, kPages> is_being_freed{};
  PageNo position = 0;
  double zeros_share = 0.2;  // Of the stores.
};

TEST(Streaming, CopyingAGuestWritesAlmostNothingAndLeavesItsResidentPages) {
  CopiedGuest run;
  const pb::VmStatus before = run.status();
  ASSERT_GT(before.pool_pages(), 0);
  const std::vector<bool> were_present = run.present();
  run.run(run.touch_all(Memory::kCopier));
  // The exceptions are pages that have got into a huge page which cannot be split.
  EXPECT_LT(run.status().swap_outs() - before.swap_outs(), kPages / 16);
  EXPECT_LT(run.status().swap_ins() - before.swap_ins(), kPages / 16);
  uint32_t evicted = 0;
  for (PageNo page = 0; page < kPages; ++page)
    evicted += were_present[page] && !run.memory->is_present(page);
  EXPECT_LT(evicted, kPages / 16);
  EXPECT_LE(std::ranges::count(run.present(), true), kResident);
}

// As QEMU's parallel migration does. Each thread has a part of the memory.
TEST(Streaming, ManyThreadsCopyAGuestAtOnce) {
  constexpr PageNo kPart = 16;
  CopiedGuest run;
  run.run(run.touch_all(0, 1));
  uint32_t reads = 0;
  run.host.computer().disk.read_latency = 1ms;
  run.host.computer().disk.on_read = [&](uint64_t, uint64_t) { ++reads; };
  const auto copy = [&](PageNo first) -> Task<> {
    for (PageNo page = first; page < first + kPart; ++page)
      co_await run.touch(page, false, Memory::kCopier);
  };
  Scope threads;
  for (PageNo first = 0; first < kPages; first += kPart) threads.spawn(copy(first));
  run.world.run_until([&] { return threads.size() == 0 || reads > 10 * kPages; });
  EXPECT_EQ(threads.size(), 0) << "the threads undo each other's faults";
  run.host.computer().disk.on_read = nullptr;
  EXPECT_LE(std::ranges::count(run.present(), true), kResident);
}

TEST(Streaming, AGuestCanBeCopiedWhileNoneOfItsPagesCanBeSaved) {
  CopiedGuest run;
  run.memory->stop_khugepaged();  // A page that stays in a huge one would keep its frame.
  run.run(run.touch_all(0, 1));
  const pb::VmStatus before = run.status();
  run.host.computer().disk.write_latency = 1h;
  run.run(run.touch_all(Memory::kCopier));
  // Only a page that has come in meanwhile can leave, since it needs no write.
  EXPECT_LE(run.status().swap_outs() - before.swap_outs(),
            run.status().swap_ins() - before.swap_ins());
}

TEST(Streaming, AGuestWithTheSmallestQuotaIsCopiedAndLoadedWithoutARefusal) {
  CopiedGuest run(kPages - kResident + tuning::kMinQuotaSlackPages);
  run.zeros_share = 0;
  run.free_all();
  run.run(run.touch_all(Memory::kCopier, 1));
  run.run(run.touch_all(Memory::kCopier));
  EXPECT_EQ(run.host.shard().status().refused(), 0);
}

TEST(Streaming, HotPagesArriveResidentEvenIfTheHypervisorUnmapsNothing) {
  CopiedGuest run;
  run.zeros_share = 0;
  run.free_all();
  run.memory->set_unmaps(false);
  Bytes every_sixteenth;
  while (every_sixteenth.size() < kPages / 8) every_sixteenth += {1, 0};
  run.guest(0).expect_hot(every_sixteenth);
  run.run(run.touch_all(Memory::kCopier, 1));
  uint32_t absent = 0;
  for (PageNo page = 0; page < kPages; page += 16) absent += !run.memory->is_present(page);
  EXPECT_EQ(absent, 0);
  run.run(run.touch_all(0));
}

TEST(Streaming, ColdPagesThatAreFreedAndLoadedAgainAreEvictedOnce) {
  CopiedGuest run;
  run.zeros_share = 0;
  run.guest(0).expect_hot(Bytes(kPages / 8, 0));
  for (int load = 0; load < 8; ++load) {
    run.free_all();
    run.run([](CopiedGuest& guest) -> Task<> {
      for (PageNo page = 0; page < 3; ++page) co_await guest.touch(page, true, Memory::kCopier);
    }(run));
  }
  run.run(run.touch_all(0, 1));
  run.run(run.touch_all(0));
  EXPECT_LE(std::ranges::count(run.present(), true), kResident);
}

TEST(Streaming, APageThatIsSwappedOutAnewAfterItWasReadAheadIsNotShownAsItWas) {
  CopiedGuest run;
  for (PageNo first = 0; first < kPages / 4; first += 8) {
    run.run([](CopiedGuest& guest, PageNo page) -> Task<> {
      co_await guest.touch(page, false, Memory::kCopier);
      co_await guest.world.loop.sleep(20ms);
      while (guest.memory->is_present(page)) ++page;  // The one that is held back.
      co_await guest.touch(page, true, 0);
      for (uint32_t others = 0; guest.memory->is_present(page); ++others)
        co_await guest.touch(kPages / 2 + others % (kPages / 2), false, 0);
      co_await guest.touch(page, false, Memory::kCopier);
    }(run, first));
  }
}

TEST(Streaming, NoStoreIsLostWhateverTheGuestAndTheDaemonDoMeanwhile) {
  CopiedGuest run;
  Random& random = run.world.random();
  for (int pass = 0; pass < 120 && !HasFailure(); ++pass) {
    const bool loads = pass % 3 == 2;
    if (loads) run.free_all();
    Scope threads;
    threads.spawn(run.touch_all(Memory::kCopier, loads ? 0.7 : 0));
    for (int i = 0; i < 3; ++i) threads.spawn(run.chase());
    const PageNo fault_at = random.below(kPages);
    ASSERT_TRUE(run.world.run_until([&] { return run.position >= fault_at; }, 300s));
    if (pass % 2 == 0) {
      run.host.kill();
      run.host.start();
    }
    ASSERT_TRUE(run.world.run_until([&] { return threads.size() == 0; }, 300s));
    run.run(run.touch_all(pass % 5 == 0 ? 0 : Memory::kCopier));
    EXPECT_LE(std::ranges::count(run.present(), true), kResident);
  }
}

}  // namespace
}  // namespace tierswap::sim
