#include "rpc/peer.h"
#include "rpc/test_server.h"
#include "rpc/tuning.h"

namespace tierswap {
namespace {

struct AbandonedReads : TestServer {
  AbandonedReads() : TestServer([](const std::string&, const pb::Request&) { return ""; }) {}
};

TEST_F(AbandonedReads, LeaveTheirCallerRoomForOtherRequests) {
  Peer peer(caller.process, caller.port, "pool/0", "there");
  world.run_for(100ms);
  work = 1h;
  pb::Request request;
  request.mutable_read_segment();
  for (uint64_t i = 0; i < tuning::kMaxRequestsPerCaller; ++i) std::ignore = peer.call(request, 1s);
  world.run_for(2s);
  work = {};
  EXPECT_FALSE(outcome(world.run(peer.call(request, 1s))));
  request.mutable_record_ledger();
  EXPECT_TRUE(outcome(world.run(peer.call(request, 1s))));
}

}  // namespace
}  // namespace tierswap
