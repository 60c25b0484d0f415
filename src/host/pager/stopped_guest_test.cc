#include <gtest/gtest.h>

#include "host/swap/client_process.h"

namespace tierswap {
namespace {

// tests/memory/old_kernel_test.py runs this on an emulated machine, whose cgroups it may change.
TEST(StoppedGuestTest, DISABLED_TheNamedProcessCountsAsStopped) {
  const char* process = std::getenv("PROCESS");
  ASSERT_NE(process, nullptr);
  EXPECT_TRUE(ClientProcess{.id = std::stoi(process)}.is_stopped());
}

}  // namespace
}  // namespace tierswap
