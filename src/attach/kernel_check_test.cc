#include "attach/kernel_check.h"

#include <gtest/gtest.h>

namespace tierswap {
namespace {

TEST(KernelCheck, AdmitsKernelsThatKeepWriteProtection) {
  for (const char* release : {"6.1.8", "6.1.100-1-lts", "6.2", "6.8.0-45-generic",
                              "6.12.0-55.el10.x86_64", "7.0.0", "10.0.1"})
    EXPECT_TRUE(check_kernel(release, "#1 SMP")) << release;
}

TEST(KernelCheck, RefusesEarlierOnesAndThoseThatItCannotPlace) {
  for (const char* release : {"5.14.0-427.el9.x86_64", "5.19.17", "6.0.19", "6.1", "6.1-9", "6.1.7",
                              "6.1.0-1036-oem", "", "linux"})
    EXPECT_FALSE(check_kernel(release, "#1 SMP")) << release;
}

TEST(KernelCheck, GoesByTheRealVersionOfADebianKernel) {
  EXPECT_TRUE(check_kernel("6.1.0-9-amd64", "#1 SMP PREEMPT_DYNAMIC Debian 6.1.27-1 (2023-05-08)"));
  EXPECT_FALSE(check_kernel("6.1.0-1-amd64", "#1 SMP PREEMPT_DYNAMIC Debian 6.1.4-1 (2023-01-07)"));
}

TEST(KernelCheck, AllowsHugePagesOnlyWhereACollapseLeavesHoles) {
  for (const char* release : {"6.6", "6.12.9+bpo-amd64", "7.0.0"})
    EXPECT_TRUE(check_collapse(release));
  for (const char* release : {"6.1.0-40-amd64", "6.3.13", ""})
    EXPECT_FALSE(check_collapse(release));
}

}  // namespace
}  // namespace tierswap
