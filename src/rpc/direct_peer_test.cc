#include "rpc/direct_peer.h"

#include <gtest/gtest.h>

#include "rpc/test_server.h"
#include "rpc/tuning.h"

namespace tierswap {
namespace {

struct DirectCalls : TestServer {
  DirectCalls()
      : TestServer(
            [](const std::string&, const pb::Request& it) { return std::to_string(it.owner()); }) {}

  std::string call(uint32_t owner = 1) {
    pb::Request request;
    request.set_owner(owner);
    DirectPeer::Wait wait = peer->start(request);
    if (!wait) return "not sent";
    const Promise<std::string> answered;
    wait([answered](auto reply) { answered.set(reply ? reply->data() : "no answer"); });
    return world.run(answered.future());
  }

  void connect() {
    EXPECT_EQ(call(), "not sent");
    peer->grow();
    world.run_for(10ms);
  }

  std::optional<DirectPeer> peer{std::in_place, caller.process, caller.port, "pool/0", "there"};
};

TEST_F(DirectCalls, ConnectsOnlyOnceACallHasWantedTo) {
  peer->grow();
  world.run_for(10ms);
  EXPECT_EQ(caller.port.connections(), 0);
  connect();
  EXPECT_EQ(call(7), "7");
}

TEST_F(DirectCalls, NeverCallsANodeWithAnotherName) {
  peer.emplace(caller.process, caller.port, "pool/1", "there");
  connect();
  EXPECT_EQ(call(), "not sent");
}

TEST_F(DirectCalls, ALateReplyIsNotTakenForTheNextCalls) {
  connect();
  work = 2 * tuning::kDirectCallTimeout;
  EXPECT_EQ(call(1), "no answer");
  world.run_for(work);
  work = {};
  EXPECT_EQ(call(2), "2");
}

TEST_F(DirectCalls, ASlowNodeIsSeldomTriedUntilItRecovers) {
  connect();
  work = 2 * tuning::kDirectCallTimeout;
  for (int i = 0; i < 1000; ++i) call();
  EXPECT_LT(handled, 25);
  work = {};
  for (uint32_t i = 0; i < tuning::kMaxDirectCallsSkipped; ++i) call();
  EXPECT_EQ(call(3), "3");
}

TEST_F(DirectCalls, AConnectionInUseDoesNotOutlastAReset) {
  connect();
  DirectPeer::Wait wait = peer->start({});
  peer->reset();
  wait([](auto /*reply*/) {});
  world.run_for(10ms);
  EXPECT_EQ(call(), "not sent");
}

TEST_F(DirectCalls, ABrokenConnectionIsReplaced) {
  connect();
  callee.port.reset_connections();
  EXPECT_EQ(call(), "no answer");
  connect();
  EXPECT_EQ(call(4), "4");
}

}  // namespace
}  // namespace tierswap
