// A host carries its puts between pool nodes that cannot reach each other.
#include <gmock/gmock.h>

#include "pool/manager/test_pool.h"
#include "sim/run/test_known_bug.h"

namespace tierswap {
namespace {

using testing::ElementsAre;

struct Relaying : testing::Test {
  void cut(uint32_t one, uint32_t other) {
    pool.world.fabric.cut(pool.nodes[one].computer.port, pool.nodes[other].computer.port);
    pool.world.fabric.cut(pool.nodes[other].computer.port, pool.nodes[one].computer.port);
  }
  pb::InventoryVersion version_of(uint32_t node) {
    pb::Request request;
    request.mutable_relay();
    return owner.call(node, request).relay().version();
  }
  Result<> carry_segment(uint32_t node, uint32_t other, const pb::InventoryVersion& version) {
    pb::Request request;
    request.mutable_relay()->set_other(other);
    *request.mutable_relay()->mutable_others_version() = version;
    request.mutable_put_segment()->set_data("data");
    request.mutable_put_segment()->set_checksum(checksum("data"));
    return outcome(owner.call(node, request));
  }

  TestPool pool{3};
  TestOwner owner{pool};
};

TEST_F(Relaying, OnlyAnotherMemberIsAPartner) {
  EXPECT_FALSE(carry_segment(0, 0, version_of(0)));
  EXPECT_FALSE(carry_segment(0, 7, {}));
  EXPECT_TRUE(carry_segment(0, 1, version_of(1)));
}

TEST_F(Relaying, AFenceStopsIt) {
  const pb::InventoryVersion version = version_of(1);
  owner.epoch = make_epoch(2, 0);
  owner.fence(0);
  owner.epoch = kFirstEpoch;
  EXPECT_TRUE(failed_with(carry_segment(0, 1, version), Code::fenced));
}

TEST_F(Relaying, APartnerThatAThirdNodeReachesIsReplacedOnlyOnceItHasLostTheCopy) {
  for (const uint64_t count : {1, 2}) ASSERT_TRUE(owner.put(0, 1, count));
  cut(0, 1);
  pool.world.run_for(30s);
  EXPECT_THAT(owner.holders(1), ElementsAre(0, 1));
  owner.drop(1, 2);
  pool.start(1);
  pool.world.run_for(30s);
  EXPECT_THAT(owner.holders(1), ElementsAre(0, 1));
  EXPECT_THAT(owner.holders(2), ElementsAre(0, 2));
  pool.kill(1);
  pool.world.run_for(13s);
  EXPECT_THAT(owner.holders(1), ElementsAre(0, 2));
}

TEST_F(Relaying, ANodeDrainsBesideAPartnerThatItDoesNotReach) {
  for (uint64_t count = 0; count < 8; ++count) ASSERT_TRUE(owner.put(0, 1, count));
  pool.add_node();
  cut(0, 1);
  pool.world.run_for(15s);
  pool.drain(0);
  pool.world.run_for(90s);
  EXPECT_EQ(pool.status(0).state(), pb::PoolMember::LEFT);
  for (uint64_t count = 0; count < 8; ++count)
    EXPECT_THAT(owner.holders(count),
                testing::AllOf(testing::SizeIs(2), testing::Each(testing::Ne(0))));
}

TEST(RelayingInTwoHalves, AHostsWordSparesOnlyItsOwnSegments) {
  TestPool pool(4);
  TestOwner owner(pool, 0);
  TestOwner liar(pool, 1);
  ASSERT_TRUE(owner.put(0, 2, 1));
  ASSERT_TRUE(liar.put(0, 2, 1));
  pb::Request request;
  request.mutable_relay();
  const pb::InventoryVersion version = liar.call(2, request).relay().version();
  request.Clear();
  pb::Reached& reached = *request.mutable_grant()->add_reached();
  reached.set_node(2);
  *reached.mutable_version() = version;
  pool.kill(2);
  for (int second = 0; second < 20; ++second) {
    liar.call(0, request);
    pool.world.run_for(1s);
  }
  EXPECT_EQ(owner.holders(1).size(), 2);
  EXPECT_EQ(liar.holders(1).size(), 1);
  pool.world.run_for(6s);
  EXPECT_EQ(liar.holders(1).size(), 2);
}

TEST(RelayingInTwoHalves, APoolThatIsTwoThirdsFullTakesNewData) {
  sim::expect_known_bug("B3", "refused in a split pool", [] {
    TestPool pool(4, 4 * kMiB);
    TestOwner owner(pool);
    for (uint64_t count = 0; count < 76; ++count)
      ASSERT_TRUE(owner.put(count % 2, 2 + count % 2, count));
    for (const uint32_t n : {0, 1}) {
      for (const uint32_t other : {2, 3})
        pool.world.fabric.cut(pool.nodes[n].computer.port, pool.nodes[other].computer.port);
    }
    pool.world.run_for(30s);
    EXPECT_TRUE(owner.put(0, 1, 100)) << "refused in a split pool";
  });
}

}  // namespace
}  // namespace tierswap
