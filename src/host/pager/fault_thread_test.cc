// How one fault thread serves several threads of its guest.
#include "host/pager/endpoint_fixture_test.h"
#include "io/linux/fibers.h"

namespace tierswap {
namespace {

using FaultThreadTest = EndpointFixture;

TEST_F(FaultThreadTest, AFaultDoesNotWaitForAnotherThreadsRead) {
  std::atomic<bool> holds_reads = false;
  std::atomic<bool> is_holding = false;
  space_.on_direct_read = [&](std::span<const PageCopy> copies) {
    if (!holds_reads || copies[0].page != 3) return;
    is_holding = true;
    for (int i = 0; i < 20'000 && holds_reads; ++i)
      wait_for({.until = std::chrono::steady_clock::now() + 1ms});
    is_holding = false;
  };
  use_policy("naive");
  attach();
  fill({0, kPages}, 100);
  push_out_all_below(128);
  guest_->free({128, kPages - 128});  // A fault that finds no vacant frame is left to the loop.

  holds_reads = true;
  std::jthread slow([&] { expect_filled({3, 1}, 100); });
  EXPECT_TRUE(eventually([&] { return is_holding.load(); }));
  expect_filled({90, 1}, 100);
  EXPECT_TRUE(is_holding);
  holds_reads = false;
  slow.join();
  stop_daemon();
}

TEST_F(FaultThreadTest, TheDaemonRestartsWhileFaultsKeepOverlapping) {
  constexpr uint32_t kThreads = 12;
  space_.on_direct_read = [](std::span<const PageCopy> copies) {
    wait_for({.until = std::chrono::steady_clock::now() + copies[0].page % 5 * 200us});
  };
  attach();
  const auto count_up = [&](const std::stop_token& stop, PageNo first) {
    for (uint64_t lap = 0; lap < 3 || !stop.stop_requested(); ++lap) {
      for (PageNo page = first; page < kPages; page += kThreads) {
        ASSERT_EQ(uint64_t{word(page)}, lap * (page + 1));
        word(page) = (lap + 1) * (page + 1);
      }
    }
  };
  std::vector<std::jthread> threads;
  for (PageNo first = 0; first < kThreads; ++first) threads.emplace_back(count_up, first);
  for (int restart = 0; restart < 5; ++restart) {
    std::this_thread::sleep_for(50ms);
    stop_daemon();
    start_daemon();
  }
  threads.clear();
  stop_daemon();
}

}  // namespace
}  // namespace tierswap
