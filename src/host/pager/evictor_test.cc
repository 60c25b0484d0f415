#include "host/pager/endpoint_fixture_test.h"
#include "host/pager/tuning.h"

namespace tierswap {
namespace {

using EvictorTest = EndpointFixture;

// Otherwise a busy pool that has just taken a part would refuse the rest at once.
TEST_F(EvictorTest, TheRestOfABatchHasTheWholeTimeout) {
  in_daemon([&] { space_.write_time = 1ms; });
  attach();
  fill({0, kPages}, 100);
  const std::vector<Duration> timeouts = in_daemon([&] { return space_.timeouts_of_rests; });
  ASSERT_FALSE(timeouts.empty());
  EXPECT_GE(seconds(std::ranges::min(timeouts)), seconds(tuning::kPagerWriteTimeout));
}

}  // namespace
}  // namespace tierswap
