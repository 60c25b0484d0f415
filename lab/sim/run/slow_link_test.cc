// Nothing is cut, but what some machines send travels slowly.
#include <gtest/gtest.h>

#include "sim/run/test_script.h"

namespace tierswap::sim {
namespace {

constexpr uint64_t kSlowRate = 4 * kKiB;  // Over 10 s a segment.

struct SlowLink : testing::Test, Script {
  SlowLink() { cluster.end_fault_free_period(); }

  void expect_no_refusal() {
    for (const PageNo page : pages_where(&PageLocation::in_pool))
      ASSERT_TRUE(world.run(write(page, 10s))) << page;
  }
};

TEST_F(SlowLink, NoWriteIsRefused) {
  host.computer().port.sending.bytes_per_second = kSlowRate;
  expect_no_refusal();
}

// The first attempts fail, and the next one that succeeds takes longer than a write is held.
TEST_F(SlowLink, NorAfterAShortCut) {
  host.computer().port.sending.bytes_per_second = kSlowRate / 2;
  for (const PageNo page : pages_where(&PageLocation::in_pool)) {
    if (page % 8 == 0) {
      cut_host_off();
      world.loop.at(world.now() + 2s, [this] { world.fabric.mend_all(); });
    }
    ASSERT_TRUE(world.run(write(page, 10s), 9000s)) << page;
  }
}

TEST_F(SlowLink, NorIfThePoolNodesSendSlowly) {
  for (PoolServer* server : cluster.pool())
    server->computer().port.sending.bytes_per_second = kSlowRate;
  expect_no_refusal();
}

// Overwrites leave garbage in the pool, which the host must read and write again to make room.
struct FullPool : Script {
  explicit FullPool(uint64_t seed = 1) : Script(seed, 4) { cluster.end_fault_free_period(); }

  void slow_down_pool_nodes(uint64_t rate) {
    for (PoolServer* server : cluster.pool())
      server->computer().port.sending.bytes_per_second = rate;
  }
  void expect_no_refusal() {
    std::vector<PageNo> pages = pages_where(&PageLocation::in_pool);
    for (size_t freed = pages.size() / 4; freed > 0; --freed) {
      std::swap(world.random().pick(pages), pages.back());
      ASSERT_TRUE(world.run(vm().space()->free({pages.back(), 1}, kNever)));
      pages.pop_back();
    }
    for (int i = 0; i < 1000; ++i) {
      const Result<> written = world.run(write(world.random().pick(pages), 10s), 9000s);
      ASSERT_TRUE(written || failed_with(written, Code::no_space)) << written.error().message;
      ASSERT_TRUE(written) << "refused on a slow link: " << i;
    }
  }
};

// Each of these takes minutes with the sanitizers. They are separate suites, since tools/run-tests
// runs a suite as one job.
TEST(SlowLinkToAFullPool, NoWriteIsRefused) {
  FullPool script;
  script.host.computer().port.sending.bytes_per_second = kSlowRate;
  script.expect_no_refusal();
}

TEST(FullPoolThatSendsSlowly, RefusesNoWrite) {
  FullPool script;
  script.slow_down_pool_nodes(10 * kSlowRate);
  script.expect_no_refusal();
}

TEST(FullPoolThatCrawls, RefusesNoWrite) {
  for (uint64_t seed = 1; seed <= 8; ++seed) {
    FullPool script(seed);
    script.slow_down_pool_nodes(kSlowRate);
    script.expect_no_refusal();
  }
}

TEST(FullPoolWithACrawlingNode, RefusesNoWrite) {
  for (uint64_t seed = 21; seed <= 28; ++seed) {
    FullPool script(seed);
    script.node(0).computer().port.sending.bytes_per_second = kSlowRate;
    script.expect_no_refusal();
  }
}

}  // namespace
}  // namespace tierswap::sim
