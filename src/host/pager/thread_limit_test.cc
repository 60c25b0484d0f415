// A guest's process that cannot start another thread, as when it plugs in memory at its limit.
#include <gmock/gmock.h>
#include <pthread.h>

#include "host/pager/endpoint_fixture_test.h"

namespace tierswap {
namespace {

using GuestAtItsThreadLimit = EndpointFixture;

TEST_F(GuestAtItsThreadLimit, IsRefusedMemoryAndLivesOn) {
  in_daemon([&] { std::ignore = loop_.offload([] {}); });  // This starts the daemon's workers.
  pthread_attr_t usual;
  pthread_attr_t impossible;
  ::pthread_getattr_default_np(&usual);
  ::pthread_attr_init(&impossible);
  ::pthread_attr_setstacksize(&impossible, size_t{1} << 60);
  ::pthread_setattr_default_np(&impossible);
  const auto refused = try_attach();
  ::pthread_setattr_default_np(&usual);
  ASSERT_FALSE(refused);
  EXPECT_THAT(refused.error().message, testing::HasSubstr("thread"));
  attach();
  fill({0, kPages}, 1);
  expect_filled({0, kPages}, 1);
}

}  // namespace
}  // namespace tierswap
