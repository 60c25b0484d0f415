// Nothing is cut, but what the host sends travels slowly.
#include <gtest/gtest.h>

#include "sim/run/test_known_bug.h"
#include "sim/run/test_script.h"

namespace tierswap::sim {
namespace {

TEST(SlowLink, NoWriteIsRefused) {
  expect_known_bug("C7", "refused because of a slow link", [] {
    Script script;
    script.cluster.end_fault_free_period();
    script.host.computer().port.sending.bytes_per_second = 4 * kKiB;  // Over 10 s a segment.
    for (const PageNo page : script.pages_where(&PageLocation::in_pool)) {
      ASSERT_TRUE(script.world.run(script.write(page, 10s))) << "refused because of a slow link";
    }
  });
}

}  // namespace
}  // namespace tierswap::sim
