#include <gmock/gmock.h>

#include "pool/manager/test_pool.h"

namespace tierswap {
namespace {

using testing::ElementsAre;

struct Forwarding : testing::Test {
  TestPool pool{3};
  TestOwner owner{pool};
};

TEST_F(Forwarding, AnAcknowledgedSegmentSurvivesPowerLossOnBothNodes) {
  ASSERT_TRUE(owner.put(0, 2, 1, 100'001));
  for (const uint32_t n : {0, 2}) pool.nodes[n].computer.lose_power();
  for (const uint32_t n : {0, 2}) {
    pool.start(n);
    EXPECT_EQ(owner.read(n, 1, 16'000, 84'001), TestOwner::contents(1, 100'001).substr(16'000));
  }
  EXPECT_TRUE(failed_with(owner.read(1, 1), Code::not_found));
  EXPECT_TRUE(failed_with(owner.read(0, 1, 100'000, 2), Code::invalid));
}

TEST_F(Forwarding, ARestartNeedsNoRegistry) {
  pool.world.etcd.down = true;
  pool.start(0);
  pool.world.run_for(1s);
  EXPECT_TRUE(owner.put(0, 1, 1));
  EXPECT_EQ(owner.grant(0, kMiB, 0).reservation_bytes(), kMiB);
}

TEST_F(Forwarding, APausedPartnerFailsThePutWithinASecondAndLeavesNoCopy) {
  pool.nodes[1].computer.process.pause();
  const Time began = pool.world.now();
  EXPECT_TRUE(failed_with(owner.put(0, 1, 1), Code::unreachable));
  EXPECT_LT(pool.world.now() - began, 1s);
  EXPECT_TRUE(failed_with(owner.read(0, 1), Code::not_found));
}

TEST_F(Forwarding, RefusesADamagedSegmentAndAPartnerThatIsTheNodeItself) {
  pb::Request request;
  request.mutable_put_segment()->set_data("not what was summed");
  request.mutable_put_segment()->set_partner(1);
  EXPECT_TRUE(failed_with(outcome(owner.call(0, request)), Code::corrupt));
  EXPECT_FALSE(owner.put(0, 0, 1));
}

TEST_F(Forwarding, AHostReachesOnlyItsOwnSegmentsAndNoManagersRequests) {
  ASSERT_TRUE(owner.put(0, 1, 1));
  TestOwner other(pool, 1);
  EXPECT_TRUE(failed_with(other.read(0, 1), Code::not_found));
  other.id = owner.id;
  EXPECT_TRUE(failed_with(other.read(0, 1), Code::invalid));
  pb::Request request;
  request.mutable_list_ledgers();
  EXPECT_TRUE(failed_with(outcome(owner.call(0, request)), Code::invalid));
}

TEST_F(Forwarding, AFenceOnEitherNodeStopsTheOldEpochAlsoAfterARestart) {
  owner.epoch = make_epoch(2, 0);
  owner.fence(1);
  pool.nodes[1].computer.lose_power();
  pool.start(1);
  pool.world.run_for(2s);
  owner.epoch = kFirstEpoch;
  EXPECT_TRUE(failed_with(owner.put(0, 1, 1), Code::fenced));
  EXPECT_TRUE(failed_with(owner.publish(0, 1, TestOwner::catalog(1)), Code::fenced));
  EXPECT_TRUE(failed_with(owner.read(1, 1), Code::fenced));
}

TEST_F(Forwarding, ACatalogUpdateAppliesOnlyOntoItsBaseAndNeverBackwards) {
  ASSERT_TRUE(owner.publish(0, 1, TestOwner::catalog(5, {1, 2})));
  pb::CatalogUpdate update = TestOwner::catalog(6, {3});
  *update.mutable_base() = encode(TestOwner::name(5));
  *update.add_removed() = encode(TestOwner::name(1));
  EXPECT_TRUE(failed_with(owner.publish(2, 1, update), Code::conflict));
  EXPECT_TRUE(owner.publish(1, 0, update));
  EXPECT_TRUE(owner.publish(0, 1, TestOwner::catalog(4, {9})));
  pb::Catalog held = owner.fence(0).catalog();
  EXPECT_TRUE(is_signed(owner.computer.signer, owner.id, held) && matches_digest(held));
  held.clear_digest();
  held.clear_signature();
  EXPECT_EQ(held.DebugString(), TestOwner::catalog(6, {2, 3}).catalog().DebugString());
}

TEST_F(Forwarding, EverythingSurvivesManyRewritesOfTheLog) {
  owner.grant(0, kMiB, 0);
  ASSERT_TRUE(owner.publish(0, 1, TestOwner::catalog(1, {1})));
  for (uint64_t count = 1; count <= 1000; ++count) {
    ASSERT_TRUE(owner.put(0, 1, count, count == 1 ? 64 * kKiB : 100));
    if (count % 100 == 1) continue;
    for (const uint32_t n : {0, 1}) owner.drop(n, count);
  }
  const pb::PoolNodeStatus before = pool.status(0);
  pool.start(0);
  EXPECT_EQ(pool.status(0).used_bytes(), before.used_bytes());
  EXPECT_EQ(pool.status(0).granted_bytes(), kMiB);
  EXPECT_EQ(owner.fence(0).catalog().segments_size(), 1);
  EXPECT_THAT(owner.holders(1), ElementsAre(0, 1));
}

}  // namespace
}  // namespace tierswap
