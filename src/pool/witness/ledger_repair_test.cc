// The pool keeps the catalog and the manifest of a host that is down.
#include <gmock/gmock.h>

#include "pool/manager/test_pool.h"

namespace tierswap {
namespace {

using testing::ElementsAre;
using testing::SizeIs;

struct HostThatIsDown {
  explicit HostThatIsDown(uint32_t nodes) : pool(nodes) {
    pb::LedgerRecord record;
    *record.mutable_head()->mutable_number() = encode(TestOwner::name(7));
    *record.mutable_catalog() = TestOwner::catalog(7, {1});
    *record.mutable_manifest()->mutable_number() = encode(TestOwner::name(7));
    for (const uint32_t n : {0, 1}) EXPECT_TRUE(outcome(owner.record(n, record)));
  }

  std::vector<uint32_t> holders() {
    std::vector<uint32_t> found;
    for (uint32_t n = 0; n < pool.nodes.size(); ++n) {
      const pb::LedgerCopy copy = pool.nodes[n].running ? owner.read_ledger(n) : pb::LedgerCopy();
      if (number_of(copy.catalog()).count == 7 && copy.manifest().number().count() == 7)
        found.push_back(n);
    }
    return found;
  }
  bool catches_up_on_an_empty_disk(uint32_t n) {
    pool.replace_disk(n);
    pool.start(n);
    EXPECT_FALSE(pool.status(n).caught_up());
    return pool.world.run_until([&] { return pool.status(n).caught_up(); }, 20s);
  }

  TestPool pool;
  TestOwner owner{pool};
};

TEST(LedgerRepair, KeepsThreeCopiesAndNoMoreWhileNodesDie) {
  HostThatIsDown host(6);
  for (int deaths = 0; deaths <= 3; ++deaths) {
    host.pool.world.run_for(10s);
    ASSERT_THAT(host.holders(), SizeIs(3));
    host.pool.kill(host.holders().front());
  }
}

TEST(LedgerRepair, CopiesNoHead) {
  HostThatIsDown host(3);
  host.pool.world.run_for(10s);
  ASSERT_THAT(host.holders(), SizeIs(3));
  EXPECT_FALSE(host.owner.read_ledger(2).has_head());
}

TEST(LedgerRepair, ADrainWaitsForTwoNodesThatStay) {
  HostThatIsDown host(3);
  host.pool.kill(2);
  host.pool.drain(0);
  host.pool.world.run_for(60s);
  EXPECT_THAT(host.pool.status(0).waiting_for(), testing::HasSubstr("catalog of host/0"));
  host.pool.start(2);
  ASSERT_TRUE(host.pool.world.run_until(
      [&] { return host.pool.status(0).state() == pb::PoolMember::LEFT; }, 20s));
  host.pool.kill(0);
  EXPECT_THAT(host.holders(), ElementsAre(1, 2));
}

TEST(DrainingWitness, WaitsAWhileForItsHostToChooseAnother) {
  HostThatIsDown host(3);
  pb::LedgerRoot root;
  root.mutable_set()->add_witnesses()->set_node(0);
  Registry registry(host.owner.computer.etcd);
  ASSERT_TRUE(host.pool.world.run(registry.update_disk("host/0", [&](pb::DiskRecord& record) {
    record.set_ledger_root(root.SerializeAsString());
  })));
  host.pool.drain(0);
  host.pool.world.run_for(12s);
  EXPECT_EQ(host.pool.status(0).waiting_for(), "host/0 to choose another witness");
  host.pool.world.run_for(8s);
  EXPECT_EQ(host.pool.status(0).state(), pb::PoolMember::LEFT);
}

TEST(CatchingUp, OneLossAfterAnotherLosesNoCatalog) {
  HostThatIsDown host(2);
  for (const uint32_t n : {0, 1, 0}) ASSERT_TRUE(host.catches_up_on_an_empty_disk(n));
  EXPECT_THAT(host.holders(), ElementsAre(0, 1));
}

TEST(CatchingUp, AFullNodeThatHasRebootedAnswersItsHostAndHoldsUpNoPeer) {
  HostThatIsDown host(4);
  uint64_t segments = 0;
  for (const uint64_t bytes : {256 * kKiB, 4 * kKiB}) {
    while (host.owner.put(0, 1, ++segments, bytes)) continue;
    while (host.owner.put(2, 3, ++segments, bytes)) continue;
  }
  host.pool.nodes[2].computer.lose_power();
  host.pool.start(2);
  EXPECT_TRUE(host.catches_up_on_an_empty_disk(0));
  EXPECT_THAT(host.holders(), testing::Contains(0));
  EXPECT_NE(host.owner.read_ledger(2).witness().boot(), 0);
}

TEST(CatchingUp, EndsWithoutADeadNodeAndWorksMeanwhile) {
  HostThatIsDown host(3);
  host.pool.kill(2);
  host.pool.add_node();
  host.pool.replace_disk(0);
  host.pool.start(0);
  host.pool.world.run_for(2s);
  EXPECT_FALSE(host.pool.status(0).caught_up());
  EXPECT_TRUE(host.owner.put(0, 1, 1));
  EXPECT_TRUE(host.pool.world.run_until([&] { return host.pool.status(0).caught_up(); }, 20s));
}

}  // namespace
}  // namespace tierswap
