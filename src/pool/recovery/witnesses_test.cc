#include <gtest/gtest.h>

#include "pool/manager/test_pool.h"
#include "rpc/server.h"
#include "sim/run/test_known_bug.h"

namespace tierswap {
namespace {

// Node 0 is started again on another machine, while its first daemon runs and cannot reach etcd.
struct ReplacedPoolNode : testing::Test {
  ~ReplacedPoolNode() override { machine.kill(); }

  void start_replacement() {
    pool.nodes[0].computer.etcd.cut_off = true;
    machine.boot();
    second = std::make_unique<PoolNode>(machine.machine(),
                                        PoolNodeOptions{"test", PoolNodeId{0}, "other", "other"});
    ASSERT_TRUE(pool.world.run(second->start()));
    ASSERT_TRUE(pool.world.run_until([&] { return second->status().caught_up(); }, 20s));
  }

  TestPool pool{3};
  TestOwner owner{pool};
  sim::Computer machine{pool.world, "pool/0", 16 * kMiB};
  std::unique_ptr<PoolNode> second;
};

TEST_F(ReplacedPoolNode, ItsFirstDaemonCannotPassACatalogOn) {
  start_replacement();
  EXPECT_FALSE(owner.publish(0, 1, TestOwner::catalog(1)));
  pool.world.run_for(2s);
  EXPECT_TRUE(owner.publish(1, 0, TestOwner::catalog(2)));
}

TEST_F(ReplacedPoolNode, APeerThatHasOnlyTheFormerAddressDoesNotPairWithTheFirstDaemon) {
  pool.nodes[1].computer.etcd.cut_off = true;
  start_replacement();
  EXPECT_FALSE(owner.publish(1, 0, TestOwner::catalog(1)));
  pool.start(1);
  pool.world.run_for(2s);
  EXPECT_FALSE(owner.publish(1, 0, TestOwner::catalog(2)));
}

TEST_F(ReplacedPoolNode, ItsFirstDaemonServesOnlyReadsAndStopsOnceItReachesEtcd) {
  ASSERT_TRUE(owner.put(0, 1, 1));
  start_replacement();
  pool.world.run_for(2s);
  EXPECT_TRUE(owner.read(0, 1));
  pb::Request request;
  request.mutable_record_progress();
  EXPECT_FALSE(owner.call(0, request).has_progress());

  sim::Computer& first = pool.nodes[0].computer;
  first.process.on_halt = [] {};
  first.etcd.cut_off = false;
  pool.world.run_for(5s);
  EXPECT_TRUE(first.process.halted().value_or("").starts_with("another process has served as"));
  EXPECT_TRUE(second->status().caught_up());
}

void part(TestPool& pool, const sim::Computer& a, const sim::Computer& b) {
  pool.world.fabric.cut(a.port, b.port);
  pool.world.fabric.cut(b.port, a.port);
}

// The second daemon did not wait for node 1, which had been replaced as a partner. That node
// returns on the side of a partition where only the first daemon is.
TEST(ReplacedPoolNodeAndAnAbsentPeer, ThePeerDoesNotPairWithTheFirstDaemonWhenItReturns) {
  TestPool pool{4};
  TestOwner owner{pool};
  pool.kill(1);
  pool.world.run_for(15s);
  sim::Computer& first = pool.nodes[0].computer;
  first.etcd.cut_off = true;
  for (const uint32_t n : {2, 3}) part(pool, first, pool.nodes[n].computer);
  TestPool::Node second(pool.world, 0, 16 * kMiB);
  part(pool, second.computer, pool.nodes[1].computer);
  second.computer.boot();
  second.running = std::make_unique<PoolNode>(
      second.computer.machine(), PoolNodeOptions{"test", second.id, "elsewhere", "elsewhere"});
  ASSERT_TRUE(pool.world.run(second.running->start()));
  ASSERT_TRUE(pool.world.run_until([&] { return second.running->status().caught_up(); }, 30s));

  pool.start(1);
  pool.world.run_for(3s);
  EXPECT_FALSE(owner.publish(0, 1, TestOwner::catalog(1)));
}

// The same, but etcd has forgotten the second daemon, which cannot reach it to write its record
// again. Node 1 was either down or merely cut off.
TEST(ReplacedPoolNodeAndAnAbsentPeer, NorIfEtcdHasForgottenTheSecondDaemon) {
  for (const bool was_down : {true, false}) {
    SCOPED_TRACE(was_down ? "down" : "cut off");
    TestPool pool{4};
    TestOwner owner{pool};
    sim::Computer& first = pool.nodes[0].computer;
    sim::Computer& absent = pool.nodes[1].computer;
    if (was_down) pool.kill(1);
    absent.etcd.cut_off = true;
    for (const uint32_t n : {0, 2, 3}) part(pool, absent, pool.nodes[n].computer);
    pool.world.run_for(15s);
    const sim::Etcd::Keys backup = pool.world.etcd.keys;
    first.etcd.cut_off = true;
    for (const uint32_t n : {2, 3}) part(pool, first, pool.nodes[n].computer);
    TestPool::Node second(pool.world, 0, 16 * kMiB);
    part(pool, second.computer, absent);
    second.computer.boot();
    second.running = std::make_unique<PoolNode>(
        second.computer.machine(), PoolNodeOptions{"test", second.id, "elsewhere", "elsewhere"});
    ASSERT_TRUE(pool.world.run(second.running->start()));
    ASSERT_TRUE(pool.world.run_until([&] { return second.running->status().caught_up(); }, 30s));
    second.computer.etcd.cut_off = true;
    for (const uint32_t n : {2, 3}) pool.nodes[n].computer.etcd.cut_off = true;
    pool.world.run_for(1s);
    pool.world.etcd.keys = backup;

    pool.world.fabric.mend_all();
    for (const uint32_t n : {2, 3}) part(pool, first, pool.nodes[n].computer);
    part(pool, second.computer, absent);
    pool.world.run_for(3s);
    absent.etcd.cut_off = false;
    if (was_down) pool.start(1);
    pool.world.run_for(6s);
    EXPECT_FALSE(owner.publish(0, 1, TestOwner::catalog(1)));
    EXPECT_FALSE(owner.publish(1, 0, TestOwner::catalog(2)));
    EXPECT_TRUE(owner.publish(1, 2, TestOwner::catalog(3)));
  }
}

// Whether the pair has stored the catalog, and has made its third record.
bool catalog_counts(TestOwner& owner, uint32_t node, uint32_t partner, uint64_t number) {
  pb::Request request;
  *request.mutable_put_catalog()->mutable_update() = TestOwner::catalog(number);
  request.mutable_put_catalog()->set_partner(partner);
  const pb::Reply reply = owner.call(node, request);
  return outcome(reply) && reply.third_nodes_needed() == 0;
}

// Node 1 has no bar against the first daemon, since it has lost its disk. Both reach etcd.
TEST(ReplacedPoolNodeAndAnAbsentPeer, NorIfThePeerHasLostItsDiskToo) {
  TestPool pool{4};
  TestOwner owner{pool};
  sim::Computer& first = pool.nodes[0].computer;
  const sim::Etcd::Keys backup = pool.world.etcd.keys;
  first.etcd.cut_off = true;
  for (const uint32_t n : {1, 2, 3}) part(pool, first, pool.nodes[n].computer);
  TestPool::Node second(pool.world, 0, 16 * kMiB);
  second.computer.boot();
  second.running = std::make_unique<PoolNode>(
      second.computer.machine(), PoolNodeOptions{"test", second.id, "elsewhere", "elsewhere"});
  ASSERT_TRUE(pool.world.run(second.running->start()));
  ASSERT_TRUE(pool.world.run_until([&] { return second.running->status().caught_up(); }, 30s));
  second.computer.etcd.cut_off = true;
  for (const uint32_t n : {2, 3}) pool.nodes[n].computer.etcd.cut_off = true;
  pool.replace_disk(1);
  pool.world.run_for(1s);
  pool.world.etcd.restore(backup);

  pool.world.fabric.mend_all();
  for (const uint32_t n : {2, 3}) part(pool, first, pool.nodes[n].computer);
  part(pool, second.computer, pool.nodes[1].computer);
  first.etcd.cut_off = false;
  pool.start(1);
  for (uint64_t number = 1; number < 20; number += 2) {
    pool.world.run_for(1s);
    EXPECT_FALSE(catalog_counts(owner, 0, 1, number));
    EXPECT_FALSE(catalog_counts(owner, 1, 0, number + 1));
  }
}

// Takes the place of node 2, and gives every request the same answer.
struct Liar {
  Liar(TestPool& pool, const pb::Reply& reply) : computer(pool.nodes[2].computer) {
    pool.kill(2);
    computer.boot();
    const auto answer = [](pb::Reply lie, std::string, pb::Request) -> Task<pb::Reply> {
      co_return lie;
    };
    server.emplace(computer.process, computer.port, std::bind_front(answer, reply));
    EXPECT_TRUE(server->listen("pool/2"));
  }
  ~Liar() { computer.kill(); }

  sim::Computer& computer;
  std::optional<Server> server;
};

TEST(LyingWitness, DoesNotKeepTheOthersBarringEachOther) {
  TestPool pool{4};
  TestOwner owner{pool};
  pool.kill(1);
  pool.world.run_for(15s);
  pb::Reply lie;
  lie.mutable_inventory_version()->set_run(1);
  lie.mutable_inventory_version()->mutable_incarnation()->set_number(9);
  lie.set_counter_verdict(pb::NO_LATER_COMMIT);
  for (const uint32_t n : {0, 1, 3}) {
    pb::PeerCounter& record = *lie.mutable_witness_report()->add_records();
    record.set_node(n);
    record.mutable_latest()->set_number(9);
  }
  const Liar liar(pool, lie);
  pool.start(1);
  pool.world.run_for(15s);
  for (uint64_t number = 1; number <= 20; ++number) {
    EXPECT_TRUE(owner.publish(0, 1, TestOwner::catalog(number)));
    pool.world.run_for(100ms);
  }
}

// The lie raises node 0's incarnation to the most that one peer is believed. The honest peers then
// have a higher one on record.
TEST(LyingWitness, DoesNotLeaveANodeDeafToHonestRefusals) {
  TestPool pool{3};
  TestOwner owner{pool};
  const sim::Etcd::Keys backup = pool.world.etcd.keys;
  pool.nodes[0].computer.lose_power();
  {
    pb::Reply lie;
    lie.mutable_superseded_by()->mutable_latest()->set_number(1U << 30);
    const Liar liar(pool, lie);
    pool.start(0);
    pool.world.run_for(3s);
  }
  pool.start(2);
  pool.world.run_for(10s);
  ASSERT_GT(owner.fence(0).incarnation(), 1U << 30);

  pool.nodes[0].computer.lose_power();
  pool.replace_disk(0);
  pool.world.etcd.keys = backup;
  pool.start(0);
  pool.world.run_for(20s);
  EXPECT_TRUE(pool.status(0).caught_up());
  EXPECT_TRUE(owner.publish(0, 1, TestOwner::catalog(1)));
}

// The same, but only node 1 has the high incarnation on record.
TEST(LyingWitness, NorToThatOfOnePeer) {
  TestPool pool{3};
  TestOwner owner{pool};
  const sim::Etcd::Keys backup = pool.world.etcd.keys;
  pool.nodes[0].computer.lose_power();
  {
    pb::Reply lie;
    lie.mutable_superseded_by()->mutable_latest()->set_number(1U << 30);
    const Liar liar(pool, lie);
    pool.start(0);
    pool.world.run_for(3s);
  }
  pool.world.run_for(10s);

  pool.nodes[0].computer.lose_power();
  pool.replace_disk(0);
  pool.world.etcd.keys = backup;
  pool.start(0);
  pool.world.run_for(5s);
  pool.start(2);
  pool.world.run_for(60s);
  EXPECT_TRUE(owner.publish(0, 1, TestOwner::catalog(1))) << "the two cannot pair";
}

// The pair has yet to read in etcd that node 2 has left. Then one of them loses its disk, and the
// other goes back to just before the catalog.
TEST(DrainedWitness, TakesNoThirdRecordWithIt) {
  for (uint64_t seed = 1; seed <= 6; ++seed) {
    TestPool pool(3, 16 * kMiB, seed);
    TestOwner owner{pool};
    pool.world.run_for(seed * 150ms);
    pool.drain(2);
    ASSERT_TRUE(pool.world.run_until(
        [&] { return pool.world.etcd.keys.at("pool/2").contains("LEFT"); }, 30s));
    const sim::Image old = pool.nodes[0].computer.disk.durable();
    ASSERT_TRUE(owner.publish(0, 1, TestOwner::catalog(1)));
    pool.kill(2);
    for (const uint32_t n : {0, 1}) pool.nodes[n].computer.lose_power();
    pool.replace_disk(0, old);
    pool.replace_disk(1);
    for (const uint32_t n : {0, 1}) pool.start(n);
    pool.world.run_for(20s);
    for (const uint32_t n : {0, 1}) EXPECT_GT(owner.fence(n).complete_since(), 0) << seed;
  }
}

// Node 2 takes the third record before its drain begins. The pair reaches it, but not etcd.
TEST(DrainedWitness, NorOneFromBeforeItsDrain) {
  TestPool pool{3};
  TestOwner owner{pool};
  const sim::Image old = pool.nodes[0].computer.disk.durable();
  for (const uint32_t n : {0, 1}) pool.nodes[n].computer.etcd.cut_off = true;
  ASSERT_TRUE(owner.publish(0, 1, TestOwner::catalog(1)));
  pool.drain(2);
  const auto has_left = [&] { return pool.world.etcd.keys.at("pool/2").contains("LEFT"); };
  if (pool.world.run_until(has_left, 30s)) pool.kill(2);
  for (const uint32_t n : {0, 1}) {
    pool.nodes[n].computer.lose_power();
    pool.nodes[n].computer.etcd.cut_off = false;
  }
  pool.replace_disk(0, old);
  pool.replace_disk(1);
  for (const uint32_t n : {0, 1}) pool.start(n);
  pool.world.run_for(20s);
  const auto vouches_wrongly = [&](uint32_t n) {
    const pb::FenceReply reply = owner.fence(n);
    return !reply.catching_up() && reply.complete_since() == 0 &&
           reply.catalog().number().count() == 0;
  };
  EXPECT_FALSE(vouches_wrongly(0) && vouches_wrongly(1))
      << "both vouch for a disk without the catalog";
}

// Node 0 is absent for the whole drain, so only node 1 can show the catalog.
TEST(DrainedWitness, NorOneOfANodeThatIsAbsent) {
  for (const bool is_partner_absent_too : {false, true}) {
    TestPool pool{5};
    TestOwner owner{pool};
    ASSERT_TRUE(owner.publish(0, 1, TestOwner::catalog(1)));
    pool.kill(0);
    if (is_partner_absent_too) pool.kill(1);
    pool.drain(2);
    const auto has_left = [&] { return pool.status(2).state() == pb::PoolMember::LEFT; };
    ASSERT_EQ(pool.world.run_until(has_left, 30s), !is_partner_absent_too);
    if (is_partner_absent_too) {
      EXPECT_TRUE(pool.status(2).waiting_for().ends_with("to show its catalogs"));
    } else {
      const auto has_it = [&](uint32_t n) { return owner.fence(n).has_catalog(); };
      EXPECT_GE(std::ranges::count_if(std::array{1U, 3U, 4U}, has_it), 2);
    }
  }
}

// Node 1 returns where node 3 cannot hear it, so nodes 0 and 2 are the witnesses of its new term.
TEST(DrainedWitness, LeavesTheTermsThatItKnowsWithTheNodesThatStay) {
  TestPool pool{4};
  TestOwner owner{pool};
  pool.kill(1);
  pool.world.run_for(15s);
  const std::string before_the_term = pool.world.etcd.keys.at("disks/pool/1");
  part(pool, pool.nodes[1].computer, pool.nodes[3].computer);
  pool.start(1);
  pool.world.run_for(3s);
  pool.drain(2);
  ASSERT_TRUE(
      pool.world.run_until([&] { return pool.status(2).state() == pb::PoolMember::LEFT; }, 30s));
  pool.kill(2);
  pool.world.run_for(3s);
  ASSERT_TRUE(owner.publish(0, 1, TestOwner::catalog(1)));

  // This is what a restore leaves, once the operator has repeated the removal of node 2.
  pool.kill(1);
  pool.world.etcd.keys["disks/pool/1"] = before_the_term;
  pool.replace_disk(0);
  pool.start(0);
  pool.world.run_for(30s);
  EXPECT_TRUE(owner.fence(0).catching_up());
  pool.start(1);
  pool.world.run_for(5s);
  EXPECT_EQ(decode(owner.fence(0).catalog().number()), TestOwner::name(1));
}

// After a restore of etcd, a second daemon of node 0 has had a higher incarnation than the one that
// runs. It has reached only node 1, which had accepted the other before, and has then been stopped.
struct LoneRefusal : testing::Test {
  void second_daemon_greets_node_1(bool signs = false) {
    sim::Computer machine{pool.world, "pool/0"};
    Peer peer(machine.process, machine.port, "pool/1", "pool/1");
    pb::Request greeting;
    greeting.mutable_replica_query();
    greeting.mutable_inventory_version()->mutable_incarnation()->set_number(9);
    if (signs) {
      *greeting.mutable_greeting() = sign_claim(machine.signer, Claim::has_run, PoolNodeId{0},
                                                greeting.inventory_version().incarnation());
    }
    ASSERT_TRUE(pool.world.run(peer.call(greeting, 20s)).has_replica_query());
  }

  TestPool pool{3};
  TestOwner owner{pool};
};

TEST_F(LoneRefusal, DoesNotKeepANodeFromCatchingUp) {
  pool.kill(2);
  for (const uint32_t n : {0, 1}) pool.replace_disk(n);
  for (const uint32_t n : {0, 1}) pool.start(n);
  pool.world.run_for(3s);
  second_daemon_greets_node_1();
  pool.start(2);
  EXPECT_TRUE(pool.world.run_until(
      [&] { return pool.status(0).caught_up() && pool.status(1).caught_up(); }, 60s));
}

TEST_F(LoneRefusal, DoesNotPartTwoNodesForGood) {
  second_daemon_greets_node_1(/*signs=*/true);
  pool.world.run_for(60s);
  EXPECT_TRUE(owner.publish(0, 1, TestOwner::catalog(1))) << "the two never pair";
}

// The same with a whole daemon, and with a peer that reboots before it meets the first again.
TEST_F(LoneRefusal, NorDoesItAfterThePeerHasRebooted) {
  const sim::Etcd::Keys backup = pool.world.etcd.keys;
  sim::Computer& first = pool.nodes[0].computer;
  first.etcd.cut_off = true;
  part(pool, first, pool.nodes[1].computer);
  TestPool::Node second(pool.world, 0, 16 * kMiB);
  part(pool, second.computer, pool.nodes[2].computer);
  second.computer.boot();
  second.running = std::make_unique<PoolNode>(
      second.computer.machine(), PoolNodeOptions{"test", second.id, "elsewhere", "elsewhere"});
  ASSERT_TRUE(pool.world.run(second.running->start()));
  pool.world.run_for(2s);
  second.computer.kill();
  pool.nodes[1].computer.lose_power();
  pool.world.etcd.keys = backup;
  pool.world.fabric.mend_all();
  first.etcd.cut_off = false;
  pool.start(1);
  pool.world.run_for(20s);
  EXPECT_TRUE(owner.publish(0, 1, TestOwner::catalog(1)));
}

TEST_F(LoneRefusal, IsNotBelievedWithAProofThatAnotherKeyHasSigned) {
  const uint32_t before = owner.fence(0).incarnation();
  pb::Reply lie;
  lie.mutable_superseded_by()->mutable_latest()->set_number(9);
  *lie.mutable_proof_of_successor() = sign_claim(pool.nodes[2].computer.signer, Claim::has_run,
                                                 PoolNodeId{0}, lie.superseded_by().latest());
  const Liar liar(pool, lie);
  pool.world.run_for(30s);
  EXPECT_EQ(owner.fence(0).incarnation(), before);
  EXPECT_FALSE(owner.fence(0).catching_up());
}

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

TEST(ForgottenEndOfADrain, EvenIfItIsAWitnessOfATerm) {
  TestPool pool{4};
  pool.kill(2);
  pool.world.run_for(15s);
  pool.start(2);
  pool.world.run_for(5s);
  expect_a_second_drain_to_end(pool, false);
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
  sim::expect_known_bug("N743", "pool/0.*after a", [] {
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
    EXPECT_FALSE(owner.fence(2).catching_up()) << pool.status(2).waiting_for();
  });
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
  ASSERT_TRUE(owner.fence(1).catching_up()) << "it vouches for a disk without the catalog";
  pool.start(0);
  ASSERT_TRUE(pool.world.run_until([&] { return pool.status(1).caught_up(); }, 60s));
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
}

// Nobody could know of such a catalog if etcd forgot that run too. So it must not count while the
// two nodes that know of the drain are down. In a pool of five, a third node has missed the drain.
TEST(DrainedNodeThatRanAgain, SharesNoCatalogThatAnotherRestoreWouldHide) {
  for (const uint32_t nodes : {4, 5}) {
    TestPool pool{nodes};
    TestOwner owner{pool};
    const sim::Etcd::Keys backup = pool.world.etcd.keys;
    for (uint32_t n = 1; n < nodes - 2; ++n) pool.nodes[n].computer.etcd.cut_off = true;
    pool.drain(0);
    pool.world.run_for(10s);
    ASSERT_EQ(pool.status(nodes - 1).seen_drained_size(), 1);
    for (const uint32_t n : {nodes - 2, nodes - 1}) pool.kill(n);
    pool.replace_disk(0);
    pool.world.etcd.restore(backup);
    for (uint32_t n = 1; n < nodes - 2; ++n) pool.nodes[n].computer.etcd.cut_off = false;
    pool.start(0);
    for (uint64_t number = 1; number < 10; ++number) {
      pool.world.run_for(3s);
      EXPECT_FALSE(catalog_counts(owner, 0, 1, number)) << nodes;
    }
  }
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
  EXPECT_EQ(owner.fence(1).complete_since(), 0);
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
  EXPECT_TRUE(owner.fence(partner).catching_up()) << "it vouches for a disk without the catalog";
}

TEST(DrainedNodeThatRanAgain, NorAfterOneOtherDrain) { expect_a_wait_after_other_drains(1); }
TEST(DrainedNodeThatRanAgain, NorAfterTwoOtherDrains) { expect_a_wait_after_other_drains(2); }

// Node 1 has heard incarnation 2 of node 2, and node 0 has heard 3. That disk and
// etcd go back. The node believes node 1 and takes 3 again. If node 0 has refused it just before,
// it counts as heard, and its next refusal is a lone one.
TEST(LoneRefusalAfterARollback, DoesNotPartTwoNodesForGood) {
  for (Duration lag = 0ms; lag < 400ms; lag += 10ms) {
    TestPool pool{3};
    TestOwner owner{pool};
    sim::Computer& machine = pool.nodes[2].computer;
    const sim::Etcd::Keys backup = pool.world.etcd.keys;
    const sim::Image old = machine.disk.durable();
    for (int reboots = 1; reboots <= 3; ++reboots) {
      if (reboots == 3) part(pool, machine, pool.nodes[1].computer);
      machine.lose_power();
      pool.start(2);
      pool.world.run_for(1s);
    }
    machine.lose_power();
    pool.replace_disk(2, old);
    pool.world.etcd.keys = backup;
    pool.world.fabric.mend_all();
    machine.disk.write_latency = 20ms;
    pool.nodes[0].computer.process.pause();
    pool.start(2);
    pool.world.run_for(lag);
    pool.nodes[0].computer.process.resume();
    pool.world.run_for(60s);
    EXPECT_TRUE(owner.publish(0, 2, TestOwner::catalog(1))) << lag.count();
  }
}

TEST(RebootedPoolNode, TakesBackAHostsCounterThatItsDiskLostAMomentBefore) {
  for (Duration delay = 0ms; delay < 750ms; delay += 250ms) {
    TestPool pool{3};
    TestOwner owner{pool};
    pb::Request request;
    *request.mutable_record_progress() = encode(CommitCounter{1, 7});
    pool.world.run_for(2s + delay);
    const sim::Image old = pool.nodes[0].computer.disk.durable();
    for (const uint32_t n : {1, 0}) ASSERT_TRUE(owner.call(n, request).has_progress());
    pool.nodes[0].computer.lose_power();
    pool.replace_disk(0, old);
    pool.start(0);
    owner.epoch = {};
    pb::Progress progress;
    do {
      progress = owner.call(0, request).progress();
    } while (progress.may_lack_counters());
    EXPECT_EQ(progress.counter().commits(), 7);
  }
}

// Node 2 has rebooted, and has no room for the catalog of nodes 0 and 1.
struct FullRebootedNode : testing::Test {
  FullRebootedNode() {
    EXPECT_TRUE(owner.publish(0, 1, TestOwner::catalog_of_size(1, 300 * kKiB)));
    for (const uint64_t bytes : {256 * kKiB, 4 * kKiB}) {
      while (owner.put(0, 1, ++segments, bytes)) continue;
      while (owner.put(2, 3, ++segments, bytes)) continue;
    }
    pool.nodes[2].computer.lose_power();
    pool.start(2);
    pool.world.run_for(20s);
  }

  TestPool pool{4};
  TestOwner owner{pool};
  uint64_t segments = 0;
};

TEST_F(FullRebootedNode, CountsForARecoveryAndSaysWhichCatalogItLacks) {
  const pb::FenceReply reply = owner.fence(2);
  EXPECT_FALSE(reply.catching_up());
  EXPECT_EQ(decode(reply.lacked_catalog()), TestOwner::name(1));
  EXPECT_TRUE(pool.status(2).waiting_for().starts_with("room for catalogs from pool/0"));

  for (uint64_t count = 1; count <= segments; ++count) {
    for (const uint32_t node : {0, 1, 2, 3}) owner.drop(node, count);
  }
  pool.world.run_for(5s);
  EXPECT_EQ(decode(owner.fence(2).catalog().number()), TestOwner::name(1));
  EXPECT_EQ(decode(owner.fence(2).lacked_catalog()), Serial{});
  EXPECT_TRUE(pool.status(2).caught_up());
}

TEST_F(FullRebootedNode, DoesNotKeepAnEmptiedPeerFromCatchingUp) {
  pool.replace_disk(0);
  pool.start(0);
  pool.world.run_for(20s);
  EXPECT_FALSE(owner.fence(0).catching_up());
  EXPECT_EQ(decode(owner.fence(0).catalog().number()), TestOwner::name(1));
}

}  // namespace
}  // namespace tierswap
