// What serving a fault on the guest's core does to the affinity of the guest's threads.
#include <fcntl.h>

#include <set>

#include "host/pager/core_handoff.h"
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

// With several threads the fault thread follows none of them, and polls if it can.
TEST_F(CoreHandoffTest, AThreadThatIsStartedAfterAFaultHasEveryCore) {
  attach();
  const auto run = [&](PageNo first, uint32_t step) {
    for (int lap = 0; lap < 4; ++lap) {
      for (PageNo page = first; page < kPages; page += step) {
        fill({page, 1}, lap);
        ASSERT_EQ(std::async(std::launch::async, cores_of, 0).get(), all_);
      }
    }
  };
  for (const uint32_t count : {1, 4}) {
    std::vector<std::jthread> threads;
    for (uint32_t i = 0; i < count; ++i) threads.emplace_back(run, i, count);
  }
}

// As when the daemon is paused, the guest's thread here gets the core as soon as it is woken.
TEST_F(CoreHandoffTest, AGuestThreadThatOvertakesItsFaultThreadHasEveryCore) {
  space_.on_direct_read = [](std::span<const PageCopy>) {
    const sched_param none{};
    if (::sched_getscheduler(0) == SCHED_FIFO) ::sched_setscheduler(0, SCHED_OTHER, &none);
  };
  attach();
  std::jthread([&] {
    for (uint32_t access = 0; access < 4 * kPages; ++access) {
      word(access % kPages) = 1;
      ASSERT_EQ(cores_of(0), all_);
    }
  }).join();
}

// One thread stands for the guest's, and sleeps while another acts as its fault thread.
TEST_F(CoreHandoffTest, APinningThatIsMadeWhileAThreadIsBoundStays) {
  if (all_.size() < 2) GTEST_SKIP() << "it takes two cores";
  const sched_param lowest{.sched_priority = 1};
  if (std::async(std::launch::async, ::sched_setscheduler, 0, SCHED_FIFO, &lowest).get() != 0) {
    GTEST_SKIP() << "it takes the right to real-time priority";
  }
  const Fd process(::open("/proc/self", O_PATH | O_DIRECTORY | O_CLOEXEC));
  const auto serve_and_pin = [&](pid_t thread) {
    CoreHandoff::Pinned noted{};
    CoreHandoff handoff(process, noted);
    handoff.start();
    Cores pinned = all_;
    // A thread is not bound if either has just changed its core.
    for (int fault = 0; fault < 100 && pinned == all_; ++fault) {
      handoff.begin(thread, 7);
      {
        const CoreHandoff::Binding binding({7, 1});
        if (const Cores bound = cores_of(thread); bound != all_) {
          EXPECT_EQ(bound, Cores{::sched_getcpu()});
          pinned.erase(*bound.begin());
          pin(thread, pinned);
        }
      }
      handoff.end();
    }
    EXPECT_EQ(pinned.size(), all_.size() - 1);
    EXPECT_EQ(cores_of(thread), pinned);
  };
  std::jthread([&] { std::async(std::launch::async, serve_and_pin, ::gettid()).get(); });
}

// Otherwise another real-time thread on that core would keep it from serving faults, or ending.
TEST_F(CoreHandoffTest, AFaultThreadIsFreeToLeaveTheCoreThatItFollows) {
  if (all_.size() < 2) GTEST_SKIP() << "it takes two cores";
  const Fd process(::open("/proc/self", O_PATH | O_DIRECTORY | O_CLOEXEC));
  const auto serve = [&](pid_t thread) {
    CoreHandoff::Pinned noted{};
    CoreHandoff handoff(process, noted);
    handoff.start();
    handoff.begin(thread, 7);
    EXPECT_EQ(cores_of(0), all_);
    handoff.end();
    EXPECT_EQ(cores_of(0), all_);
  };
  std::jthread([&] { std::async(std::launch::async, serve, ::gettid()).get(); });
}

// Linux drives a real-time thread from its core for one of equal priority that is moving there, as
// another guest's fault thread does. The guest's thread would then run while it is bound.
TEST_F(CoreHandoffTest, AFaultThreadThatHasAThreadBoundIsNotDrivenOffByAnother) {
  if (all_.size() < 2) GTEST_SKIP() << "it takes two cores";
  const sched_param second{.sched_priority = 2};
  if (std::async(std::launch::async, ::sched_setscheduler, 0, SCHED_FIFO, &second).get() != 0) {
    GTEST_SKIP() << "it takes the right to real-time priority";
  }
  const Fd process(::open("/proc/self", O_PATH | O_DIRECTORY | O_CLOEXEC));
  std::atomic<pid_t> rival = 0;
  std::atomic<bool> is_bound = false;
  const auto follow = [&](pid_t thread) {
    CoreHandoff::Pinned noted{};
    CoreHandoff handoff(process, noted);
    handoff.start();
    rival = ::gettid();
    is_bound.wait(false);
    handoff.begin(thread, 7);
    rival = 0;
  };
  const auto serve = [&](pid_t thread) {
    const std::jthread other(follow, thread);
    while (rival == 0) std::this_thread::sleep_for(1ms);
    CoreHandoff::Pinned noted{};
    CoreHandoff handoff(process, noted);
    handoff.start();
    // A thread is not bound if either has just changed its core.
    for (int fault = 0; fault < 100 && !is_bound; ++fault) {
      handoff.begin(thread, 7);
      const CoreHandoff::Binding binding({7, 1});
      const Cores bound = cores_of(thread);
      if (bound == all_) continue;
      is_bound = true;
      is_bound.notify_all();
      const Time until = std::chrono::steady_clock::now() + 20ms;
      while (rival != 0 && std::chrono::steady_clock::now() < until) {
      }
      EXPECT_EQ(Cores{::sched_getcpu()}, bound);
    }
    EXPECT_TRUE(is_bound.exchange(true));
    is_bound.notify_all();
  };
  std::jthread([&] { std::async(std::launch::async, serve, ::gettid()).get(); });
}

// A daemon has died while it had a thread bound, and that thread has started another since.
TEST_F(CoreHandoffTest, TheNextDaemonReleasesThreadsThatInheritedABinding) {
  if (all_.size() < 2) GTEST_SKIP() << "it takes two cores";
  const Cores bound{*all_.begin()};
  const Fd process(::open("/proc/self", O_PATH | O_DIRECTORY | O_CLOEXEC));
  CoreHandoff::Pinned noted{.core = *bound.begin()};
  ::sched_getaffinity(0, sizeof noted.affinity, &noted.affinity);
  const auto offspring = [&] {
    ASSERT_EQ(cores_of(0), bound);
    std::jthread([&] { CoreHandoff(process, noted).start(); }).join();
    EXPECT_EQ(cores_of(0), all_);
  };
  const auto left_bound = [&] {
    timespec now{};
    ::clock_gettime(CLOCK_BOOTTIME, &now);
    noted.since_boot = std::chrono::seconds(now.tv_sec) + std::chrono::nanoseconds(now.tv_nsec);
    noted.thread = ::gettid();
    std::jthread(offspring).join();
    EXPECT_EQ(cores_of(0), all_);
  };
  // This one was pinned to the same core by its operator, some ticks of the clock earlier.
  std::jthread([&] {
    pin(0, bound);
    std::this_thread::sleep_for(50ms);
    std::jthread(left_bound).join();
    EXPECT_EQ(cores_of(0), bound);
  }).join();
}

TEST_F(CoreHandoffTest, APinningThatIsMadeDuringAFaultStays) {
  if (all_.size() < 2) GTEST_SKIP() << "it takes two cores";
  const Cores pinned(++all_.begin(), all_.end());
  std::atomic<int> reads = 0;
  const auto pin_once = [&](pid_t thread) {
    if (++reads == 10) pin(thread, pinned);
  };
  EXPECT_EQ(run_guest(all_, pin_once, [&](int) { return reads > 100; }), pinned);
}

TEST_F(CoreHandoffTest, APinnedThreadIsNeverBound) {
  if (all_.size() < 2) GTEST_SKIP() << "it takes two cores";
  const Cores pinned(++all_.begin(), all_.end());
  const auto expect_pinned = [&](pid_t thread) { EXPECT_EQ(cores_of(thread), pinned); };
  EXPECT_EQ(run_guest(pinned, expect_pinned, [](int laps) { return laps == 4; }), pinned);
}

}  // namespace
}  // namespace tierswap
