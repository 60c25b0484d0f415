// etcd forgets that a pool node has drained.
#include <gmock/gmock.h>

#include "pool/manager/test_pool.h"

namespace tierswap {
namespace {

using testing::Contains;
using testing::Not;

// Only node 1 reads that node 0 has left before etcd forgets it, and refuses that node from then
// on.
void expect_a_second_drain_to_end(TestPool& pool, bool loses_disk) {
  const auto listed = [&]() -> std::string& { return pool.world.etcd.keys.at("pool/0"); };
  pool.drain(0);
  const std::string draining = listed();
  for (const uint32_t n : {2, 3}) pool.nodes[n].computer.etcd.cut_off = true;
  for (int i = 0; i < 300'000 && !listed().contains("LEFT"); ++i) pool.world.run_for(100us);
  pool.nodes[0].computer.lose_power();
  pool.world.run_for(3s);
  ASSERT_EQ(pool.status(1).seen_drained_size(), 1);

  listed() = draining;
  for (const uint32_t n : {2, 3}) pool.nodes[n].computer.etcd.cut_off = false;
  if (loses_disk) pool.replace_disk(0);
  pool.start(0);
  const auto has_left = [&] { return pool.status(0).state() == pb::PoolMember::LEFT; };
  EXPECT_TRUE(pool.world.run_until(has_left, 60s)) << pool.status(0).waiting_for();
}

TEST(ForgottenEndOfADrain, ANodeThatRebootsOrLosesItsDiskDrainsAgain) {
  for (const bool loses_disk : {false, true}) {
    TestPool pool{4};
    expect_a_second_drain_to_end(pool, loses_disk);
  }
}

// The second drain needs that peer as one of the two that take a catalog over. The node itself has
// shared that catalog, since it came back on an empty disk and etcd had forgotten the order too.
TEST(ForgottenEndOfADrain, OrOneOfTheOnlyTwoNodesThatStay) {
  TestPool pool{3};
  TestOwner owner{pool};
  const sim::Etcd::Keys backup = pool.world.etcd.keys;
  pool.nodes[2].computer.etcd.cut_off = true;
  pool.drain(0);
  ASSERT_TRUE(pool.world.run_until([&] { return pool.status(1).seen_drained_size() == 1; }, 30s));
  pool.kill(1);
  pool.nodes[0].computer.lose_power();
  pool.replace_disk(0);
  pool.world.etcd.keys = backup;
  pool.nodes[2].computer.etcd.cut_off = false;
  pool.start(0);
  pool.world.run_for(3s);
  ASSERT_TRUE(owner.put(0, 2, 1));
  ASSERT_TRUE(owner.publish(0, 2, TestOwner::catalog(1, {1})));

  pool.start(1);
  const auto has_left = [&] { return pool.status(0).state() == pb::PoolMember::LEFT; };
  ASSERT_TRUE(pool.world.run_until(has_left, 60s)) << pool.status(0).waiting_for();
  pool.kill(0);
  EXPECT_EQ(decode(owner.fence(1).catalog().number()), TestOwner::name(1));
  EXPECT_EQ(owner.holders(1), (std::vector<uint32_t>{1, 2}));
}

// Node 0 has drained and was stopped. Only node 1 has read that, and etcd forgets it.
TEST(ForgottenEndOfADrain, KeepsNoRebootedNodeWaitingForOneThatIsGone) {
  TestPool pool{3};
  TestOwner owner{pool};
  const sim::Etcd::Keys backup = pool.world.etcd.keys;
  pool.nodes[2].computer.etcd.cut_off = true;
  pool.drain(0);
  ASSERT_TRUE(pool.world.run_until([&] { return pool.status(1).seen_drained_size() == 1; }, 30s));
  for (const uint32_t n : {0, 2}) pool.nodes[n].computer.lose_power();
  pool.world.etcd.keys = backup;
  pool.nodes[2].computer.etcd.cut_off = false;
  pool.start(2);
  pool.world.run_for(30s);
  EXPECT_TRUE(pool.status(2).caught_up()) << pool.status(2).waiting_for();
}

void reboot(TestPool& pool, uint32_t node, int times) {
  for (int i = 0; i < times; ++i) {
    pool.nodes[node].computer.lose_power();
    pool.start(node);
    pool.world.run_for(3s);
  }
}

// Node 0 has drained. While the nodes that know that are down, etcd forgets it, and node 0 comes
// back on an empty disk. It shares a catalog with node 1 and stops, and node 1 loses its disk.
// Node 0 has rebooted `reboots` times between the backup and its drain.
void expect_a_wait_for_a_drained_node_that_ran_again(uint32_t nodes, bool etcd_forgets_that_too,
                                                     int reboots = 0) {
  TestPool pool{nodes};
  TestOwner owner{pool};
  const sim::Etcd::Keys backup = pool.world.etcd.keys;
  reboot(pool, 0, reboots);
  pool.nodes[1].computer.etcd.cut_off = true;
  pool.drain(0);
  pool.world.run_for(10s);
  ASSERT_EQ(pool.status(nodes - 1).seen_drained_size(), 1);
  for (uint32_t n = 2; n < nodes; ++n) pool.kill(n);
  pool.replace_disk(0);
  if (reboots > 0) {  // Neither node 0's marker nor node 1 remembers the numbers that it has used.
    pool.nodes[0].computer.lose_power();
    pool.replace_disk(1);
  }
  pool.world.etcd.keys = backup;
  pool.nodes[1].computer.etcd.cut_off = false;
  if (reboots > 0) pool.start(1);
  pool.start(0);
  pool.world.run_for(3s);
  ASSERT_TRUE(owner.publish(0, 1, TestOwner::catalog(1)));

  pool.kill(0);
  pool.replace_disk(1);
  if (etcd_forgets_that_too) pool.world.etcd.keys = backup;
  for (uint32_t n = 1; n < nodes; ++n) pool.start(n);
  pool.world.run_for(30s);
  ASSERT_THAT(pool.status(1).peers(), Contains(0)) << "the catalog's only holder is dropped";
  pool.start(0);
  pool.world.run_for(10s);
  EXPECT_EQ(decode(owner.fence(1).catalog().number()), TestOwner::name(1));
}

TEST(DrainedNodeThatRanAgain, IsNotDroppedOnTheWordOfTwoPeers) {
  expect_a_wait_for_a_drained_node_that_ran_again(4, false);
}

// After one reboot the new run gets the departure's number, and after two a lower one.
TEST(DrainedNodeThatRanAgain, NorIfItsNumberWasIssuedBefore) {
  for (const int reboots : {1, 2})
    expect_a_wait_for_a_drained_node_that_ran_again(4, false, reboots);
}

TEST(DrainedNodeThatRanAgain, IsToldFromOneThatOnlyRebootedBeforeItsDrain) {
  TestPool pool{4};
  const sim::Etcd::Keys backup = pool.world.etcd.keys;
  reboot(pool, 0, 3);
  pool.drain(0);
  pool.world.run_for(10s);
  ASSERT_EQ(pool.status(3).seen_drained_size(), 1);
  pool.kill(0);
  pool.replace_disk(1);
  pool.world.etcd.keys = backup;
  pool.start(1);
  pool.world.run_for(30s);
  EXPECT_TRUE(pool.status(1).caught_up()) << pool.status(1).waiting_for();
  EXPECT_THAT(pool.status(1).peers(), Not(Contains(0)));
}

// Both nodes that stay have reported a forgotten drain. Then they move to new machines.
TEST(ReportOfADrain, OutlastsItsMakersMoveToAnEmptyDiskAtAnotherAddress) {
  TestPool pool{3};
  const sim::Etcd::Keys backup = pool.world.etcd.keys;
  pool.drain(0);
  pool.world.run_for(10s);
  pool.kill(0);
  pool.world.etcd.keys = backup;
  pool.world.run_for(5s);
  for (const uint32_t n : {1, 2}) {
    pool.replace_disk(n);
    std::string& record = pool.world.etcd.keys.at(node_name(PoolNodeId{n}));
    record.insert(record.find("pool/", record.find("address")), "former-");
  }
  for (const uint32_t n : {1, 2}) pool.start(n);
  pool.world.run_for(30s);
  EXPECT_TRUE(pool.status(1).caught_up()) << pool.status(1).waiting_for();
  EXPECT_THAT(pool.status(1).peers(), Not(Contains(0)));
}

// This is what forbids taking each later incarnation that a peer has heard for a run as a member.
// Node 2 hears this one, since it has missed the drain.
TEST(DrainedNodeThatRanAgain, CostsNoCatalogIfItOnlyRebootedAfterItsDrain) {
  TestPool pool{4};
  TestOwner owner{pool};
  pool.nodes[2].computer.etcd.cut_off = true;
  pool.drain(0);
  pool.world.run_for(10s);
  ASSERT_EQ(pool.status(3).seen_drained_size(), 1);
  reboot(pool, 0, 1);
  pool.world.run_for(10s);
  pool.nodes[2].computer.etcd.cut_off = false;
  pool.world.run_for(30s);
  pool.kill(0);
  pool.replace_disk(1);
  pool.start(1);
  ASSERT_TRUE(pool.world.run_until([&] { return pool.status(1).caught_up(); }, 30s));
  EXPECT_THAT(pool.status(1).peers(), Not(Contains(0)));
}

// This is what forbids believing the signed departure that one peer shows.
TEST(DrainedNodeThatRanAgain, NorThenOnTheWordOfOnePeer) {
  expect_a_wait_for_a_drained_node_that_ran_again(3, true);
}

// As IsNotDroppedOnTheWordOfTwoPeers, but `earlier` nodes with lower numbers have drained too.
void expect_a_wait_after_other_drains(uint32_t earlier) {
  const uint32_t again = earlier, partner = earlier + 1, nodes = earlier + 4;
  TestPool pool{nodes};
  TestOwner owner{pool};
  const sim::Etcd::Keys backup = pool.world.etcd.keys;
  pool.nodes[partner].computer.etcd.cut_off = true;
  for (uint32_t n = 0; n <= again; ++n) pool.drain(n);
  pool.world.run_for(20s);
  ASSERT_EQ(pool.status(nodes - 1).seen_drained_size(), earlier + 1);
  for (uint32_t n = 0; n < nodes; ++n) {
    if (n != partner) pool.kill(n);
  }
  pool.replace_disk(again);
  pool.world.etcd.keys = backup;
  pool.nodes[partner].computer.etcd.cut_off = false;
  pool.start(again);
  pool.world.run_for(3s);
  ASSERT_TRUE(owner.publish(again, partner, TestOwner::catalog(1)));

  pool.kill(again);
  pool.replace_disk(partner);
  for (uint32_t n = partner; n < nodes; ++n) pool.start(n);
  pool.world.run_for(30s);
  EXPECT_THAT(pool.status(partner).peers(), Contains(again));
}

TEST(DrainedNodeThatRanAgain, NorAfterOneOtherDrain) { expect_a_wait_after_other_drains(1); }
TEST(DrainedNodeThatRanAgain, NorAfterTwoOtherDrains) { expect_a_wait_after_other_drains(2); }

}  // namespace
}  // namespace tierswap
