// What serving a fault on the guest's core does to the affinity of the guest's threads.
#include <set>

#include "host/pager/endpoint_fixture_test.h"

namespace tierswap {
namespace {

using Cores = std::set<int>;

Cores cores_of(pid_t thread) {
  cpu_set_t mask{};
  EXPECT_EQ(::sched_getaffinity(thread, sizeof mask, &mask), 0);
  Cores cores;
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &mask)) cores.insert(core);
  }
  return cores;
}

void pin(pid_t thread, const Cores& cores) {
  cpu_set_t mask{};
  for (const int core : cores) CPU_SET(core, &mask);
  EXPECT_EQ(::sched_setaffinity(thread, sizeof mask, &mask), 0);
}

// The guest has a thread of its own here, since the daemon takes its cores from the main thread.
class CoreHandoffTest : public EndpointFixture {
 protected:
  // `during_fault` is given the guest's thread, while one of that thread's faults is being served.
  // Returns the thread's cores once the daemon has gone.
  Cores run_guest(const Cores& at_start, const std::function<void(pid_t)>& during_fault,
                  const std::function<bool(int laps)>& is_done) {
    std::atomic<pid_t> thread = 0;
    space_.on_direct_read = [&](std::span<const PageCopy>) { during_fault(thread); };
    attach();
    const auto run = [&] {
      thread = ::gettid();
      pin(thread, at_start);
      for (int laps = 0; !is_done(laps); ++laps) fill({0, kPages}, 100);
      stop_daemon();
      return cores_of(thread);
    };
    return std::async(std::launch::async, run).get();
  }

  const Cores all_ = cores_of(0);
};

TEST_F(CoreHandoffTest, AGuestThreadKeepsItsAffinity) {
  EXPECT_EQ(run_guest(all_, [](pid_t) {}, [](int laps) { return laps == 4; }), all_);
}

// The fault thread follows none of them, and polls if it can.
TEST_F(CoreHandoffTest, ThreadsThatTakeTurnsKeepTheirAffinity) {
  constexpr uint32_t kThreads = 4;
  attach();
  const auto run = [&](PageRange own) {
    for (int lap = 0; lap < 4; ++lap) {
      fill(own, lap);
      expect_filled(own, lap);
    }
    // The fault thread may not yet have released this one, if that resumed on another core.
    const Time deadline = std::chrono::steady_clock::now() + 10s;
    while (cores_of(0) != all_ && std::chrono::steady_clock::now() < deadline) {
      std::this_thread::yield();
    }
    EXPECT_EQ(cores_of(0), all_);
  };
  std::vector<std::jthread> threads;
  for (uint32_t i = 0; i < kThreads; ++i) {
    threads.emplace_back(run, PageRange{i * kPages / kThreads, kPages / kThreads});
  }
}

TEST_F(CoreHandoffTest, APinningThatIsMadeDuringAFaultStays) {
  if (all_.size() < 2) GTEST_SKIP() << "it takes two cores";
  const sched_param lowest{.sched_priority = 1};
  if (std::async(std::launch::async, ::sched_setscheduler, 0, SCHED_FIFO, &lowest).get() != 0) {
    GTEST_SKIP() << "it takes the right to real-time priority";
  }
  Cores pinned = all_;
  std::atomic<bool> is_pinned = false;
  const auto pin_elsewhere = [&](pid_t thread) {
    const Cores bound = cores_of(thread);
    if (is_pinned || bound.size() > 1) return;
    pinned.erase(*bound.begin());
    pin(thread, pinned);
    is_pinned = true;
  };
  const Cores found =
      run_guest(all_, pin_elsewhere, [&](int laps) { return is_pinned || laps == 1000; });
  ASSERT_TRUE(is_pinned) << "no fault was served on the guest's core";
  EXPECT_EQ(found, pinned);
}

TEST_F(CoreHandoffTest, APinnedThreadIsNeverBound) {
  if (all_.size() < 2) GTEST_SKIP() << "it takes two cores";
  const Cores pinned(++all_.begin(), all_.end());
  const auto expect_pinned = [&](pid_t thread) { EXPECT_EQ(cores_of(thread), pinned); };
  EXPECT_EQ(run_guest(pinned, expect_pinned, [](int laps) { return laps == 4; }), pinned);
}

}  // namespace
}  // namespace tierswap
