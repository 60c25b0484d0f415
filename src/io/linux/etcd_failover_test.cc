#include "io/linux/etcd_failover.h"

#include <gtest/gtest.h>

#include "io/linux/tuning.h"

namespace tierswap {
namespace {

using Kind = EtcdFailover::Kind;

TEST(EtcdFailover, NeitherSilenceNorASlowChangeMakesAReadWaitLonger) {
  EtcdFailover failover(3, 0);
  const Time start;
  failover.note_answer(0, Kind::read, start, start + 10ms);
  failover.note_answer(0, Kind::change, start, start + 2s);
  failover.note_failure(0);
  EXPECT_EQ(failover.preferred(), 1U);
  EXPECT_EQ(failover.timeout(Kind::read, start + 2s), tuning::kEtcdReadTimeout);
}

TEST(EtcdFailover, AnOutageAfterASlowAnswerCostsOneLongWait) {
  EtcdFailover failover(3, 0);
  const Time answered = Time() + 700ms;
  failover.note_answer(0, Kind::long_read, Time(), answered);
  const Duration first = failover.timeout(Kind::read, answered);
  EXPECT_EQ(first, tuning::kEtcdSlowCallTimeout);
  failover.note_failure(0);
  EXPECT_EQ(failover.timeout(Kind::read, answered + first), tuning::kEtcdReadTimeout);
}

TEST(EtcdFailover, LeavesAMemberThatAnswersAReadLate) {
  EtcdFailover failover(3, 2);
  const Time start;
  failover.note_answer(2, Kind::read, start, start + 700ms);
  EXPECT_EQ(failover.preferred(), 2U);
  failover.note_answer(2, Kind::read, start + 1s, start + 3s);
  EXPECT_EQ(failover.preferred(), 0U);
}

}  // namespace
}  // namespace tierswap
