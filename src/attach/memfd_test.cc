#include "attach/memfd.h"

#include <gmock/gmock.h>
#include <sys/resource.h>

namespace tierswap {
namespace {

TEST(Memfd, BeyondTheFileSizeLimitIsRefusedWithTheCause) {
  rlimit before{};
  ASSERT_EQ(::getrlimit(RLIMIT_FSIZE, &before), 0);
  const rlimit lowered{kHugePageSize, before.rlim_max};
  ASSERT_EQ(::setrlimit(RLIMIT_FSIZE, &lowered), 0);
  const Result<Fd> fitting = create_memfd("ram", kHugePageSize);
  const Result<Fd> larger = create_memfd("ram", 2 * kHugePageSize);
  ASSERT_EQ(::setrlimit(RLIMIT_FSIZE, &before), 0);
  EXPECT_TRUE(fitting);
  ASSERT_FALSE(larger);
  EXPECT_THAT(larger.error().message, testing::HasSubstr("file size limit"));
}

}  // namespace
}  // namespace tierswap
