// Reads that outlast a timeout. A swap disk cancels one that is stuck, and starts it again later.
#include <gtest/gtest.h>

#include "sim/run/test_script.h"

namespace tierswap::sim {
namespace {

void read_and_cancel(Script& script, std::span<const PageNo> pages, Duration after) {
  Scope readers;
  for (const PageNo page : pages) {
    readers.spawn([](Script& run, PageNo wanted) -> Task<> {
      std::ignore = co_await run.vm().space()->swap_in(wanted, Need::read);
    }(script, page));
  }
  script.world.run_for(after);
}

struct DamagedLocalPage : testing::Test {
  DamagedLocalPage() {
    disk.reads_fail = true;
    script.host.allowed_failures.may_lose_any_page = true;
  }

  Duration time_to_fail(Need need) {
    const Time began = script.host.computer().process.now();
    EXPECT_FALSE(script.world.run(script.vm().space()->swap_in(page, need)));
    return script.host.computer().process.now() - began;
  }

  Script script;
  Disk& disk = script.host.computer().disk;
  const PageNo page = script.pages_where(&PageLocation::is_local).back();
};

TEST_F(DamagedLocalPage, IsNotRetriedAfreshAfterACancelledRead) {
  read_and_cancel(script, {&page, 1}, 1900ms);
  EXPECT_LT(time_to_fail(Need::read), 500ms);
}

TEST_F(DamagedLocalPage, IsRetriedAfreshOnlyOnceAnErrorWasReported) {
  EXPECT_GE(time_to_fail(Need::prefetch), 2s);
  EXPECT_LT(time_to_fail(Need::read), 500ms);
  EXPECT_GE(time_to_fail(Need::read), 2s);
}

TEST_F(DamagedLocalPage, IsRetriedAfreshBesideAReadThatIsStillUnderWay) {
  Scope earlier;
  earlier.spawn([](Script& run, PageNo wanted) -> Task<> {
    std::ignore = co_await run.vm().space()->swap_in(wanted, Need::read);
  }(script, page));
  script.world.run_for(1s);
  EXPECT_GE(time_to_fail(Need::read), 2s);
}

TEST_F(DamagedLocalPage, FailsInTimeIfEachAttemptIsSlow) {
  disk.read_latency = 120ms;
  const Duration took = time_to_fail(Need::read);
  EXPECT_GE(took, 2s);
  EXPECT_LT(took, 5s);
}

TEST(CancelledPoolReads, DoNotHoldUpALaterOne) {
  Script script;
  script.world.run_for(15s);
  const std::vector<PageNo> pages = script.pages_where(&PageLocation::in_pool);
  for (PoolServer* server : script.cluster.pool())
    server->computer().disk.reading.bytes_per_second = 2 * kPageSize;
  read_and_cancel(script, std::span(pages).subspan(1), 2s);
  script.world.run_for(10s);
  const Time began = script.host.computer().process.now();
  ASSERT_TRUE(script.world.run(script.vm().space()->swap_in(pages[0], Need::read)));
  EXPECT_LT(script.host.computer().process.now() - began, 10s) << "it waits behind cancelled reads";
}

TEST(SlowPoolReads, AreAnsweredNearlyAtThePaceOfTheDrives) {
  constexpr size_t kReadsPerSecond = 5;
  Script script;
  script.world.run_for(15s);
  const std::vector<PageNo> pages = script.pages_where(&PageLocation::in_pool);
  for (PoolServer* server : script.cluster.pool())
    server->computer().disk.reading.bytes_per_second = kReadsPerSecond * kPageSize;
  size_t answered = 0;
  Scope readers;
  for (const PageNo page : pages) {
    readers.spawn([](Script& run, PageNo wanted, size_t& count) -> Task<> {
      if (co_await run.vm().space()->swap_in(wanted, Need::read)) ++count;
    }(script, page, answered));
  }
  const Duration least = 1s * pages.size() / (kReadsPerSecond * script.cluster.pool().size());
  ASSERT_GT(least, 20s) << "the queue must outlast every timeout";
  script.world.run_for(least * 6 / 5);
  EXPECT_EQ(answered, pages.size());
}

}  // namespace
}  // namespace tierswap::sim
