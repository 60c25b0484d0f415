// A pager outlives its guest's memory, so nothing else may get that memory's addresses.
#include <sys/mman.h>

#include "host/pager/endpoint_fixture_test.h"

namespace tierswap {
namespace {

using FormerAddressesTest = EndpointFixture;

TEST_F(FormerAddressesTest, StayTaken) {
  const std::span<char> former = try_attach().value()->bytes();
  EXPECT_EQ(::mmap(former.data(), former.size(), PROT_NONE,
                   MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED_NOREPLACE, -1, 0),
            MAP_FAILED);
}

}  // namespace
}  // namespace tierswap
