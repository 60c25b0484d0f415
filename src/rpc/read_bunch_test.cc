// A server's answers to reads of records that have arrived together.
#include <gtest/gtest.h>

#include "rpc/peer.h"
#include "rpc/server.h"
#include "rpc/tuning.h"
#include "sim/computer.h"

namespace tierswap {
namespace {

class BunchedReads : public testing::Test {
 protected:
  BunchedReads() {
    EXPECT_TRUE(server_.listen("there"));
    world_.run_for(100ms);
    callee_.port.tamper = [this](bool /*is_reply*/, const Bytes& /*message*/) {
      sent_.push_back(world_.now());
    };
  }

  // Each read takes the server so many microseconds. Returns when each answer left, from the first.
  std::vector<Duration> answers_to(const std::vector<uint32_t>& reads) {
    sent_.clear();
    for (const uint32_t microseconds : reads) {
      pb::Request request;
      request.mutable_read_segment()->set_offset(microseconds);
      std::ignore = peer_.call(request, 1s);
    }
    world_.run_for(50ms);
    std::vector<Duration> times;
    for (const Time time : sent_) times.push_back(time - sent_.front());
    return times;
  }

 private:
  Task<pb::Reply> handle(std::string /*caller*/, pb::Request request) {
    co_await callee_.process.sleep(request.read_segment().offset() * 1us);
    co_return pb::Reply();
  }

  sim::World world_;
  sim::Computer caller_{world_, "host/0"};
  sim::Computer callee_{world_, "pool/0"};
  Server server_{callee_.process, callee_.port, std::bind_front(&BunchedReads::handle, this)};
  Peer peer_{caller_.process, caller_.port, "pool/0", "there"};
  std::vector<Time> sent_;
};

TEST_F(BunchedReads, AreAnsweredAtOneMoment) {
  EXPECT_EQ(answers_to({300, 900, 600}), std::vector<Duration>(3));
}

TEST_F(BunchedReads, DoNotWaitLongForOneThatIsSlow) {
  const std::vector<Duration> times = answers_to({300, 30'000, 600});
  ASSERT_EQ(times.size(), 3);
  EXPECT_EQ(times[1], 0s);
  EXPECT_GT(times[2], 29ms - tuning::kMaxReadBunchWait);
}

}  // namespace
}  // namespace tierswap
