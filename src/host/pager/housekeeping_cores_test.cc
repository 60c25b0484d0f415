#include "host/pager/housekeeping_cores.h"

#include <fcntl.h>
#include <gtest/gtest.h>

#include <future>
#include <thread>

#include "base/deferred.h"
#include "host/pager/thread_stat.h"
#include "host/pager/tuning.h"
#include "io/linux/cores.h"

namespace tierswap {
namespace {

class SleepingThread {
 public:
  explicit SleepingThread(const char* name) { rename(name); }
  SleepingThread(const SleepingThread&) = delete;
  ~SleepingThread() { end_.set_value(); }

  void rename(const char* name) { ::pthread_setname_np(thread_.native_handle(), name); }
  int cores() {
    cpu_set_t mask{};
    ::pthread_getaffinity_np(thread_.native_handle(), sizeof mask, &mask);
    return CPU_COUNT(&mask);
  }

 private:
  std::promise<void> end_;
  std::jthread thread_{[ended = end_.get_future()] { ended.wait(); }};
};

// The threads are real, and the time that they use is made up.
class HousekeepingCoresTest : public testing::Test {
 protected:
  void SetUp() override {
    if (all_ < 3) GTEST_SKIP() << "it takes three cores";
    calm_down();
    ASSERT_EQ(worker_.cores(), 1);
  }
  void TearDown() override { tick(0, 0); }  // Frees the threads that other tests have left.

  void tick(double idle_share = 1, double daemon_cores = 0) {
    const auto part = [](double share) {
      return std::chrono::round<Duration>(tuning::kHousekeepingInterval * share);
    };
    for (int core = 0; core < CPU_SETSIZE; ++core) usage_.idle_by_core[core] += part(idle_share);
    usage_.daemon += part(daemon_cores);
    cores_.update(now_ += tuning::kHousekeepingInterval);
  }
  void calm_down() {
    for (const Time until = now_ + tuning::kHousekeepingCalmTime; now_ <= until;) tick();
  }

  const int all_ = static_cast<int>(allowed_cores());
  SleepingThread worker_{"tierswap"};
  std::unique_ptr<SleepingThread> faults_ = std::make_unique<SleepingThread>("faults");
  HousekeepingCores::Usage usage_;
  Time now_;
  HousekeepingCores cores_{1, all_, [this] { return usage_; }};
};

TEST_F(HousekeepingCoresTest, TheMainThreadAndFaultThreadsKeepEveryCore) {
  EXPECT_EQ(allowed_cores(), all_);
  EXPECT_EQ(faults_->cores(), all_);
}

TEST_F(HousekeepingCoresTest, ABusyDaemonHasEveryCoreUntilItHasBeenCalm) {
  tick(1, 4);
  EXPECT_EQ(worker_.cores(), all_);
  tick();
  EXPECT_EQ(worker_.cores(), all_);
  calm_down();
  EXPECT_EQ(worker_.cores(), 1);
}

TEST_F(HousekeepingCoresTest, NoThreadIsKeptOnBusyCores) {
  tick(0.1);
  EXPECT_EQ(worker_.cores(), all_);
}

TEST_F(HousekeepingCoresTest, ItEndsWithTheLastMemoryGuest) {
  const Fd process(::open("/proc/self", O_PATH | O_DIRECTORY | O_CLOEXEC));
  const size_t threads = threads_of(process).size();
  faults_.reset();
  while (threads_of(process).size() == threads) std::this_thread::yield();
  tick();
  EXPECT_EQ(worker_.cores(), all_);
}

TEST_F(HousekeepingCoresTest, ASwapDisksThreadKeepsEveryCore) {
  SleepingThread disk("nbd");
  tick();
  EXPECT_EQ(disk.cores(), all_);
}

TEST_F(HousekeepingCoresTest, AWorkerForBurstsKeepsEveryCore) {
  SleepingThread later("worker+");
  tick();
  EXPECT_EQ(later.cores(), all_);
}

TEST_F(HousekeepingCoresTest, AFaultThreadThatIsSeenBeforeItHasItsNameIsFreed) {
  SleepingThread late("tierswap");
  tick();
  EXPECT_EQ(late.cores(), 1);
  late.rename("faults");
  tick();
  EXPECT_EQ(late.cores(), all_);
}

TEST_F(HousekeepingCoresTest, AllThreadsFollowAChangeToTheDaemonsCores) {
  {
    cpu_set_t before{};
    ::sched_getaffinity(0, sizeof before, &before);
    const Deferred restore([&] { ::sched_setaffinity(0, sizeof before, &before); });
    cpu_set_t fewer = before;
    CPU_CLR(::sched_getcpu(), &fewer);
    ::sched_setaffinity(0, sizeof fewer, &fewer);
    tick();
    EXPECT_EQ(worker_.cores(), all_ - 1);
    EXPECT_EQ(faults_->cores(), all_ - 1);
  }
  tick(0);
  EXPECT_EQ(worker_.cores(), all_);
}

}  // namespace
}  // namespace tierswap
