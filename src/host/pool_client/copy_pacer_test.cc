#include "host/pool_client/copy_pacer.h"

#include <gtest/gtest.h>

#include "host/pool_client/tuning.h"
#include "io/gather.h"
#include "rpc/test_server.h"

namespace tierswap {
namespace {

struct PacedCopies : TestServer {
  static constexpr uint64_t kCopyBytes = 64 * kKiB;

  PacedCopies() : TestServer([](const std::string& name, const pb::Request&) { return name; }) {
    for (Peer* peer : {&urgent, &bulk}) EXPECT_TRUE(outcome(world.run(peer->call({}, 5s))));
  }

  Task<pb::Reply> put() {
    starts.push_back(caller.process.now());
    pb::Request request;
    request.mutable_put_segment()->set_data(Bytes(kCopyBytes, 'x'));
    co_return co_await bulk.call(std::move(request), 5s);
  }

  // Offers them all at once. Returns the time from the start of the first to that of the last.
  Duration send(int copies) {
    starts.clear();
    std::vector<Task<pb::Reply>> calls;
    for (int i = 0; i < copies; ++i) calls.push_back(pacer.send(urgent, put(), 5s));
    world.run(gather(std::move(calls)));
    EXPECT_EQ(std::ssize(starts), copies);
    return starts.back() - starts.front();
  }

  Peer urgent{caller.process, caller.port, "pool/0", "there"};
  Peer bulk{caller.process, caller.port, "pool/0", "there", {}, Traffic::bulk};
  CopyPacer pacer{caller.process};
  std::vector<Time> starts;
};

TEST_F(PacedCopies, TakeTurnsOnALinkThatEachHoldsForMilliseconds) {
  caller.port.sending.bytes_per_second = 250 * kCopyBytes;
  send(1);
  EXPECT_GE(send(4), 3 * 4ms);
}

TEST_F(PacedCopies, DoNotWaitForANodeThatStoresSlowly) {
  work = 100ms;
  send(1);
  EXPECT_EQ(send(4), 0s);
}

TEST_F(PacedCopies, WaitForASilentNodeForOneTurnOnly) {
  caller.port.sending.bytes_per_second = 250 * kCopyBytes;
  send(1);
  callee.process.pause();
  EXPECT_LE(send(4), 3 * tuning::kMaxCopyTurn + 1ms);
}

}  // namespace
}  // namespace tierswap
