// How a witness spaces the batches of its record log, while hosts send one record after another.
#include <gtest/gtest.h>

#include "base/histogram.h"
#include "io/gather.h"
#include "pool/manager/test_pool.h"
#include "pool/witness/tuning.h"

namespace tierswap {
namespace {

constexpr Duration kMeasured = 50ms;

struct BusyWitness : testing::Test {
  Task<Done> send_heads(TestOwner& owner, Time from) {
    Peer peer(owner.computer.process, owner.computer.port, "pool/0", "pool/0");
    for (uint64_t number = 1; pool.world.now() < from + kMeasured; ++number) {
      pb::Request request;
      *request.mutable_record_ledger()->mutable_head()->mutable_number() =
          encode(TestOwner::name(number));
      owner.sign_request(request);
      const Time sent = pool.world.now();
      const pb::Reply reply = co_await peer.call(std::move(request), 1s);
      EXPECT_EQ(reply.ledger_receipt().head().count(), number);
      if (sent >= from) rounds.record(pool.world.now() - sent);
    }
    co_return {};
  }
  void run(uint32_t hosts) {
    std::vector<Task<Done>> sending;
    rounds = {};
    while (sending.size() < hosts)
      sending.push_back(
          send_heads(owners.emplace_back(pool, owners.size()), pool.world.now() + 20ms));
    pool.world.run(gather(std::move(sending)));
  }

  TestPool pool{1, 256 * kMiB};
  std::deque<TestOwner> owners;
  Histogram rounds;
};

TEST_F(BusyWitness, TakesRecordsAtABoundedRateAndAnswersEachHostInEveryRound) {
  constexpr uint32_t kHosts = 64;
  run(kHosts);
  EXPECT_NEAR(static_cast<double>(rounds.count()) / (kMeasured / tuning::kTimePerLoggedRecord), 1,
              0.15);
  EXPECT_LT(rounds.max, 2 * kHosts * tuning::kTimePerLoggedRecord);
}

TEST_F(BusyWitness, DelaysNoLoneWriter) {
  constexpr Duration kRoundTripAndWrite = 250us;
  run(64);
  run(1);
  EXPECT_LT(rounds.quantile(0.5), kRoundTripAndWrite);
  run(4);  // Each may also find a write under way.
  EXPECT_LT(rounds.quantile(0.5), kRoundTripAndWrite + 100us);
}

}  // namespace
}  // namespace tierswap
