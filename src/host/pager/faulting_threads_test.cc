// How a fault thread learns that a guest's thread has gone to another core.
#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/epoll.h>

#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>
#include <boost/asio/use_future.hpp>

#include <future>
#include <thread>

#include "host/pager/core_handoff.h"
#include "host/pager/tuning.h"

namespace tierswap {
namespace {

// A guest's thread, which sleeps unless it is told to run on a core for a moment.
class Wanderer {
 public:
  pid_t run_on(int core) {
    const auto move = [core] {
      cpu_set_t there{};
      CPU_SET(core, &there);
      EXPECT_EQ(::sched_setaffinity(0, sizeof there, &there), 0);
      return ::gettid();
    };
    return boost::asio::post(thread_, boost::asio::use_future(move)).get();
  }

 private:
  boost::asio::thread_pool thread_{1};
};

class MigrationTest : public testing::Test {
 protected:
  void SetUp() override {
    cpu_set_t allowed{};
    ::sched_getaffinity(0, sizeof allowed, &allowed);
    for (int core = 0; core < CPU_SETSIZE; ++core) {
      if (CPU_ISSET(core, &allowed)) cores_.push_back(core);
    }
    if (cores_.size() < 2) GTEST_SKIP() << "it takes two cores";
    if (const auto watch = MigrationWatch::of(0); !watch) GTEST_SKIP() << watch.error().message;
  }

  pid_t migrate() { return guest_->run_on(cores_[++migrations_ % cores_.size()]); }
  int guests_core() const { return cores_[migrations_ % cores_.size()]; }

  std::optional<epoll_event> report(std::chrono::milliseconds patience) const {
    epoll_event event{};
    if (::epoll_wait(epoll_.get(), &event, 1, static_cast<int>(patience.count())) != 1) return {};
    return event;
  }

  const Fd process_{::open("/proc/self", O_PATH | O_DIRECTORY | O_CLOEXEC)};
  const Fd epoll_{::epoll_create1(EPOLL_CLOEXEC)};
  std::unique_ptr<Wanderer> guest_ = std::make_unique<Wanderer>();
  std::vector<int> cores_;
  size_t migrations_ = 0;
};

TEST_F(MigrationTest, AWatchKnowsTheCoreAfterItsRingHasWrapped) {
  MigrationWatch watch = MigrationWatch::of(migrate()).value();
  watch.set_on(true);
  for (int i = 0; i < 600; ++i) {
    migrate();
    ASSERT_EQ(watch.new_core(), guests_core());
  }
  watch.set_on(false);
  migrate();
  watch.set_on(true);
  EXPECT_EQ(watch.new_core(), std::nullopt);
}

TEST_F(MigrationTest, AThreadIsLocatedWhetherItIsWatchedOrNot) {
  FaultingThreads threads(process_);
  threads.report_migrations_to(epoll_);
  for (int i = 0; i < 30; ++i) {
    const pid_t thread = migrate();
    ASSERT_EQ(threads.locate(thread, std::chrono::steady_clock::now()).core, guests_core());
    threads.note_surprise(thread);
    i % 3 == 0 ? threads.stop_watching() : threads.watch(thread);
  }
}

TEST_F(MigrationTest, AThreadThatHasEndedIsReportedUntilItIsForgotten) {
  FaultingThreads threads(process_);
  threads.report_migrations_to(epoll_);
  const pid_t thread = migrate();
  threads.locate(thread, std::chrono::steady_clock::now());
  for (uint32_t i = 0; i < tuning::kSurprisesBeforeWatching; ++i) threads.note_surprise(thread);
  guest_.reset();
  EXPECT_NE(report(30s).value_or(epoll_event{}).events & EPOLLHUP, 0);
  threads.forget(thread);
  EXPECT_FALSE(report(0s));
}

TEST_F(MigrationTest, AFaultThreadGoesAlongOnlyAFewTimesAfterEachFault) {
  const sched_param second{.sched_priority = 2};
  if (std::async(std::launch::async, ::sched_setscheduler, 0, SCHED_FIFO, &second).get() != 0) {
    GTEST_SKIP() << "it takes the right to real-time priority";
  }
  std::jthread([&] {
    CoreHandoff::Pinned noted{};
    CoreHandoff handoff(process_, noted);
    handoff.start();
    handoff.report_migrations_to(epoll_);
    const auto serve = [&](pid_t thread) {
      std::this_thread::sleep_for(tuning::kCoreCheckInterval);
      handoff.begin(thread, 7);
    };
    for (int fault = 0; fault < 30; ++fault) serve(migrate());
    // Another real-time thread may drive this one from a core, so not every move has to last.
    int times_followed = 0;
    for (int fault = 0; fault < 10; ++fault) {
      pid_t thread = 0;
      for (uint32_t i = 0; i < tuning::kMaxMigrationsFollowed; ++i) {
        thread = migrate();
        ASSERT_EQ(static_cast<pid_t>(report(30s).value_or(epoll_event{}).data.u32), thread);
        const bool was_elsewhere = ::sched_getcpu() != guests_core();
        handoff.on_migrated(thread);
        if (was_elsewhere && ::sched_getcpu() == guests_core()) ++times_followed;
      }
      migrate();
      ASSERT_FALSE(report(0s));
      serve(thread);
    }
    EXPECT_GT(times_followed, 5);
  });
}

}  // namespace
}  // namespace tierswap
