#include "host/pager/hot_pages.h"

#include "host/pager/endpoint_fixture_test.h"

namespace tierswap {
namespace {

using HotPagesFile = EndpointFixture;

TEST_F(HotPagesFile, ThatCannotBeReadIsLeftOut) {
  std::filesystem::create_directory(hot_pages_path(socket_));
  attach();
  fill({0, kPages}, 1);
  expect_filled({0, kPages}, 1);
  std::filesystem::remove(hot_pages_path(socket_));
}

}  // namespace
}  // namespace tierswap
