// A drive may retry a bad block for a long time before it reports the error.
#include <gtest/gtest.h>

#include "sim/run/test_script.h"

namespace tierswap::sim {
namespace {

struct BadPoolPage : Script {
  explicit BadPoolPage(Duration time_to_fail) {
    host.allowed_failures.may_lose_any_page = true;
    for (PoolServer* server : cluster.pool()) {
      server->computer().disk.read_latency = time_to_fail;
      server->computer().port.tamper = [](bool is_reply, Bytes& message) {
        pb::Reply reply;
        if (!is_reply || !reply.ParseFromString(message) || !reply.has_data()) return;
        reply.clear_data();
        reply.set_error_code(std::to_underlying(Code::corrupt));
        message = reply.SerializeAsString();
      };
    }
  }

  // The read is cancelled after that time.
  bool fails_within(Duration patience) {
    Scope reading;
    reading.spawn([](BadPoolPage& run) -> Task<> {
      EXPECT_FALSE(co_await run.vm().space()->swap_in(run.page, Need::read));
    }(*this));
    return world.run_until([&] { return reading.size() == 0; }, patience);
  }

  const PageNo page = pages_where(&PageLocation::in_pool).front();
};

TEST(SlowlyFailingPoolPage, IsAnErrorInTheEnd) {
  EXPECT_TRUE(BadPoolPage(500ms).fails_within(40s));
}

// A swap disk cancels a read that takes 2 s, and retries only a few at a time.
TEST(DamagedPoolPage, IsNotRetriedAfreshAfterACancelledRead) {
  BadPoolPage run(10us);
  ASSERT_FALSE(run.fails_within(1900ms));
  EXPECT_TRUE(run.fails_within(1500ms)) << "the attempts begin anew";
}

}  // namespace
}  // namespace tierswap::sim
