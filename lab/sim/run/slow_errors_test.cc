// A drive may retry a bad block for a long time before it reports the error.
#include <gtest/gtest.h>

#include "sim/run/test_script.h"

namespace tierswap::sim {
namespace {

TEST(SlowlyFailingPoolPage, IsAnErrorInTheEnd) {
  Script script;
  const PageNo page = script.pages_where(&PageLocation::in_pool).front();
  script.host.allowed_failures.may_lose_any_page = true;
  for (PoolServer* server : script.cluster.pool()) {
    server->computer().disk.read_latency = 500ms;
    server->computer().port.tamper = [](bool is_reply, Bytes& message) {
      pb::Reply reply;
      if (!is_reply || !reply.ParseFromString(message) || !reply.has_data()) return;
      reply.clear_data();
      reply.set_error_code(std::to_underlying(Code::corrupt));
      message = reply.SerializeAsString();
    };
  }
  Scope reading;
  reading.spawn([](Script& run, PageNo wanted) -> Task<> {
    EXPECT_FALSE(co_await run.vm().space()->swap_in(wanted, Need::read));
  }(script, page));
  EXPECT_TRUE(script.world.run_until([&] { return reading.size() == 0; }, 40s));
}

}  // namespace
}  // namespace tierswap::sim
