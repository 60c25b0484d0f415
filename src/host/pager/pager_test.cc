// Each race of paging, forced on the real kernel.
#include <sys/wait.h>

#include <random>

#include "host/pager/endpoint_fixture_test.h"

namespace tierswap {
namespace {

class PagerTest : public EndpointFixture {
 protected:
  // Fills the memory to its limit while no swap-out can end, and returns an outgoing page.
  PageNo hold_an_eviction() {
    in_daemon([&] { space_.writes.closed = true; });
    fill({0, kLimit}, 100);
    EXPECT_TRUE(eventually([&] { return !space_.writes.held.empty(); }));
    return in_daemon([&] { return *space_.writes.held.begin(); });
  }

  // Stores 1 in page 0, and loads it again on another thread, whose swap-in cannot end.
  std::future<uint64_t> hold_a_fault() {
    word(0) = 1;
    push_out_all_below(1);
    in_daemon([&] { space_.reads.closed = true; });
    auto load = std::async(std::launch::async, [&] { return uint64_t{word(0)}; });
    EXPECT_TRUE(eventually([&] { return space_.reads.held.contains(0); }));
    return load;
  }
};

TEST_F(PagerTest, PagesComeBackAndTheLimitHolds) {
  attach();
  fill({0, kPages}, 100);
  expect_filled({0, kPages}, 100);
}

TEST_F(PagerTest, UnchangedPagesAreNotWrittenAgain) {
  attach();
  fill({0, kPages}, 100);
  for (int lap = 0; lap < 4; ++lap) expect_filled({0, kPages}, 100);
  EXPECT_LT(in_daemon([&] { return space_.written; }), 2 * kPages);
}

TEST_F(PagerTest, AStoreAfterALoadIsNoticed) {
  attach();
  fill({0, kPages}, 100);
  for (PageNo page = 0; page < kPages; ++page) word(page) = word(page) + 1;
  expect_filled({0, kPages}, 101);
}

TEST_F(PagerTest, AnUnchangedPageWhoseCopyWasDroppedIsWritten) {
  space_.drops_swap_cache_copies = true;
  attach();
  fill({0, kPages}, 100);
  for (int lap = 0; lap < 3; ++lap) expect_filled({0, kPages}, 100);
}

TEST_F(PagerTest, AStoreToAnOutgoingPageNeitherWaitsNorIsLost) {
  attach();
  const PageNo page = hold_an_eviction();
  word(page) = 1;
  in_daemon([&] { space_.writes.open(); });
  push_out_all_below(kLimit);
  EXPECT_EQ(uint64_t{word(page)}, 1);
}

TEST_F(PagerTest, AFreeBeatsAnEviction) {
  attach();
  const PageNo page = hold_an_eviction();
  EXPECT_TRUE(guest_->free({page, 1}));
  in_daemon([&] { space_.writes.open(); });
  push_out_all_below(kLimit);
  EXPECT_EQ(uint64_t{word(page)}, 0);
  EXPECT_TRUE(eventually([&] { return !space_.is_stored(page); }));
}

TEST_F(PagerTest, ALateReadDoesNotUndoAFree) {
  attach();
  auto load = hold_a_fault();
  EXPECT_TRUE(guest_->free({0, 1}));
  in_daemon([&] { space_.reads.open(); });
  EXPECT_EQ(load.get(), 0);
}

TEST_F(PagerTest, ALatePrefetchDoesNotUndoAFree) {
  use_policy("heat");
  attach();
  fill({0, kPages}, 100);
  in_daemon([&] { space_.reads.closed = true; });
  // Lets through only what the scan waits for, until a read that it does not wait for is held.
  std::optional<PageNo> prefetched;
  for (PageNo page = 0; !prefetched && page < kPages; ++page) {
    in_daemon([&] { space_.reads.let_through(page); });
    ASSERT_EQ(uint64_t{word(page)}, 100 + page);
    std::this_thread::sleep_for(2ms);
    in_daemon([&] {
      if (!space_.reads.held.empty()) prefetched = *space_.reads.held.rbegin();
    });
  }
  ASSERT_TRUE(prefetched);
  const PageNo freed = prefetched.value_or(0);
  EXPECT_TRUE(guest_->free({freed, 1}));
  in_daemon([&] { space_.reads.open(); });
  EXPECT_TRUE(eventually([&] { return space_.reads.held.empty(); }));
  EXPECT_EQ(uint64_t{word(freed)}, 0);
}

TEST_F(PagerTest, AFreeThatNeverReachedTheStoreOutlivesTheDaemon) {
  attach();
  word(0) = 1;
  push_out_all_below(1);
  in_daemon([&] { space_.frees.closed = true; });
  EXPECT_TRUE(guest_->free({0, 1}));
  stop_daemon();
  start_daemon();
  EXPECT_EQ(uint64_t{word(0)}, 0);
  EXPECT_TRUE(in_daemon([&] { return space_.is_stored(0); }));
}

TEST_F(PagerTest, ALargeFreeHoldsWheneverTheDaemonStops) {
  attach();
  for (const bool restart : {false, true}) {
    fill({0, kPages}, 100);
    EXPECT_TRUE(guest_->free({1, kPages - 1}));
    if (restart) stop_daemon();
    if (restart) start_daemon();
    expect_filled({0, 1}, 100);
    for (PageNo page = 1; page < kPages; ++page) ASSERT_EQ(uint64_t{word(page)}, 0);
  }
}

TEST_F(PagerTest, ARestartTakesNoResidentPageForUnchanged) {
  attach();
  fill({0, kPages}, 100);
  word(0) = word(0) + 1;
  stop_daemon();
  EXPECT_TRUE(in_daemon([&] { return space_.resident.empty(); }));
  start_daemon();
  push_out_all_below(1);
  EXPECT_EQ(uint64_t{word(0)}, 101);
}

TEST_F(PagerTest, AFaultThatTheOldDaemonTookIsServedByTheNew) {
  attach();
  auto load = hold_a_fault();
  stop_daemon();
  in_daemon([&] { space_.reads.open(); });
  start_daemon();
  EXPECT_EQ(load.get(), 1);
}

TEST_F(PagerTest, BlockedVictimsDoNotHangTheGuest) {
  for (PageNo page = 0; page < kLimit / 2; ++page) space_.slow.insert(page);
  attach();
  fill({0, 2 * kLimit}, 100);
  expect_filled({0, kLimit / 2}, 100);
}

TEST_F(PagerTest, SwapCacheCopiesAreDroppedWithinATightQuota) {
  space_.vm.set_quota_bytes((kPages - kLimit + 16) * kPageSize);
  attach();
  fill({0, kPages}, 100);
  for (int lap = 0; lap < 3; ++lap) expect_filled({0, kPages}, 100);
}

TEST_F(PagerTest, AForkedChildCannotFillHoles) {
  attach();
  word(0) = 1;
  push_out_all_below(1);
  const pid_t child = ::fork();
  if (child == 0) {
    ::signal(SIGSEGV, [](int) { ::_exit(2); });
    ::_exit(static_cast<int>(word(0)));
  }
  int status = 0;
  ::waitpid(child, &status, 0);
  EXPECT_EQ(WEXITSTATUS(status), 2);
  EXPECT_EQ(uint64_t{word(0)}, 1);
}

TEST_F(PagerTest, ThreadsThatLoadStoreAndFreeSurviveRestarts) {
  use_policy("heat");
  attach();
  constexpr uint32_t kThreads = 4;
  std::atomic<bool> done = false;
  const auto work = [&](uint32_t thread) {
    std::mt19937 random(thread);
    std::vector<uint64_t> expected(kPages);
    while (!done) {
      const PageNo page = random() % (kPages / kThreads) * kThreads + thread;
      guest_->mark_accessed(page);
      ASSERT_EQ(uint64_t{word(page)}, expected[page]);
      ASSERT_LE(guest_->resident_bytes(), kLimit * kPageSize);
      const uint32_t dice = random() % 16;
      if (dice < 6) word(page) = expected[page] = random();
      if (dice != 6) continue;
      EXPECT_TRUE(guest_->free({page, 1}));
      expected[page] = 0;
    }
  };
  std::vector<std::jthread> threads;
  for (uint32_t thread = 0; thread < kThreads; ++thread) threads.emplace_back(work, thread);
  for (int restart = 0; restart < 20; ++restart) {
    std::this_thread::sleep_for(50ms);
    stop_daemon();
    start_daemon();
  }
  done = true;
}

}  // namespace
}  // namespace tierswap
