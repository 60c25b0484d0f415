// What a host says that it has in the pool must outlast its disk.
#include <gtest/gtest.h>

#include "sim/run/test_script.h"

namespace tierswap::sim {
namespace {

// The pool has stored a catalog without one page, for a write, and its answer is lost.
struct UnlistedPage : Script {
  UnlistedPage() {
    world.run_for(5s);
    pages = pages_where(&PageLocation::in_pool);
    EXPECT_TRUE(free(pages.back()));
    pages.pop_back();
    cut_host_off();
    host.computer().etcd.cut_off = true;
    const auto try_write = [](Task<Result<>> task) -> Task<> { std::ignore = co_await task; };
    writing->spawn(try_write(write(pages.front())));
    world.run_for(100ms);
    cut_host_off_both_ways();
  }
  int64_t counted() { return host.shard().status().vms(0).pool_pages(); }
  void restart() {
    writing.reset();
    host.kill();
    host.start();
    ASSERT_TRUE(host_comes_back());
  }
  void expect_count_to_outlast_the_disk() {
    const int64_t before = counted();
    writing.reset();
    replace_disk(host);
    world.fabric.mend_all();
    host.computer().etcd.cut_off = false;
    ASSERT_TRUE(host_comes_back());
    EXPECT_LE(before, counted()) << "the count was too high";
  }

  std::vector<PageNo> pages;
  std::optional<Scope> writing{std::in_place};
};

TEST(PoolCount, ItLeavesOutAPageWhoseChangeWaitsOrWasGivenUp) {
  for (const Duration wait : {0s, 30s}) {
    UnlistedPage run;
    run.world.run_for(wait);
    run.expect_count_to_outlast_the_disk();
  }
}

TEST(PoolCount, ItHasThatPageAgainOnceThePoolDoes) {
  UnlistedPage run;
  run.world.run_for(30s);
  run.world.fabric.mend_all();
  run.host.computer().etcd.cut_off = false;
  run.world.run_for(30s);
  EXPECT_EQ(run.counted(), run.pages_where(&PageLocation::in_pool).size());
}

TEST(PoolCount, ItLeavesItOutAfterARestartWithoutThePoolToo) {
  for (const Duration wait : {0s, 30s}) {
    UnlistedPage run;
    run.world.run_for(wait);
    for (int restarts = 0; restarts < 2; ++restarts) {
      run.restart();
      EXPECT_EQ(run.counted(), run.pages.size() - 1);
    }
    run.expect_count_to_outlast_the_disk();
  }
}

TEST(PoolCount, AfterThatRestartItHasThePageAgainOnceThePoolDoes) {
  UnlistedPage run;
  run.restart();
  run.world.fabric.mend_all();
  run.host.computer().etcd.cut_off = false;
  run.world.run_for(30s);
  EXPECT_EQ(run.counted(), run.pages_where(&PageLocation::in_pool).size());
}

TEST(PoolCount, ARestartAtRestLeavesItAsItWas) {
  Script run;
  run.world.run_for(5s);
  ASSERT_TRUE(run.free(run.pages_where(&PageLocation::in_pool).front()));
  ASSERT_EQ(run.write_all({run.pages_where(&PageLocation::in_pool).front()}), 1);
  ASSERT_TRUE(run.free(run.pages_where(&PageLocation::in_pool).front()));
  run.world.run_for(5s);
  run.cut_host_off_both_ways();
  run.host.kill();
  run.host.start();
  ASSERT_TRUE(run.host_comes_back());
  EXPECT_EQ(run.host.shard().status().vms(0).pool_pages(),
            run.pages_where(&PageLocation::in_pool).size());
}

}  // namespace
}  // namespace tierswap::sim
