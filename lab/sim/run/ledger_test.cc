// How a running host chooses its witnesses, and what it needs of them. See lab/spec/ledger.md.
#include <gmock/gmock.h>

#include "format/ledger.pb.h"
#include "host/index/tuning.h"
#include "io/gather.h"
#include "sim/run/test_script.h"

namespace tierswap::sim {
namespace {

using testing::Contains;
using testing::Not;
using testing::SizeIs;

struct Witnessed : Script {
  explicit Witnessed(size_t pool_nodes, double overbook = 1) : Script(1, overbook) {
    while (cluster.pool().size() < pool_nodes) cluster.add_pool_node().start();
    world.run_for(20s);
    cluster.end_fault_free_period();
  }

  pb::LedgerRoot root() {
    pb::LedgerRoot parsed;
    parsed.ParseFromString(world.run(cluster.registry.disk(host.name()))->ledger_root());
    return parsed;
  }
  std::vector<PoolServer*> witnesses() {
    std::vector<PoolServer*> found;
    const pb::LedgerRoot named = root();
    for (const pb::Witness& each : named.set().witnesses())
      found.push_back(cluster.pool()[each.node()]);
    return found;
  }
  Result<> write_one(bool (PageLocation::*is)() const) {
    return world.run(write(pages_where(is).front()));
  }
};

TEST(Witnesses, AChangeInvolvesFourNodesOfALargerPool) {
  Witnessed script(8);
  std::set<std::string> asked;
  const auto observer = script.world.fabric.on_send;
  script.world.fabric.on_send = [&](const Port& from, const Port& to, ByteView message) {
    observer(from, to, message);
    pb::Request request;
    if (&from == &script.host.computer().port && request.ParseFromString(Bytes(message)) &&
        request.has_record_ledger())
      asked.insert(to.name());
  };
  EXPECT_TRUE(script.write_one(&PageLocation::is_local));
  EXPECT_TRUE(script.write_one(&PageLocation::in_pool));
  script.world.run_for(10s);
  script.world.fabric.on_send = observer;
  EXPECT_THAT(asked, SizeIs(4));
}

TEST(Witnesses, OneThatFailsIsReplacedSoThatAnotherAndEtcdCanFailNext) {
  Witnessed script(5);
  PoolServer* first = script.witnesses().front();
  first->lose_power();
  script.world.run_for(30s);
  const std::vector<PoolServer*> replaced = script.witnesses();
  ASSERT_THAT(replaced, SizeIs(4));
  ASSERT_THAT(replaced, Not(Contains(first)));

  replaced.front()->lose_power();
  script.world.etcd.down = true;
  EXPECT_TRUE(script.write_one(&PageLocation::is_local));
  EXPECT_TRUE(script.write_one(&PageLocation::in_pool));
  script.world.etcd.down = false;
  script.replace_disk(script.host);
  ASSERT_TRUE(script.host_comes_back()) << script.host.waiting_for();
  script.heal_and_read();
}

TEST(Witnesses, OneThatHasRebootedCountsOnlyOnceEtcdHasAnswered) {
  Witnessed script(3);
  script.host.computer().etcd.cut_off = true;
  for (const size_t i : {0, 1}) {
    EXPECT_TRUE(script.write_one(&PageLocation::is_local));
    script.node(i).lose_power();
    script.node(i).start();
    script.world.run_for(10s);
  }
  EXPECT_FALSE(script.write_one(&PageLocation::is_local));

  script.host.computer().etcd.cut_off = false;
  script.world.run_for(10s);
  script.host.computer().etcd.cut_off = true;
  EXPECT_TRUE(script.write_one(&PageLocation::in_pool));
}

TEST(Witnesses, WithOnlyTwoADropThatWaitsForEtcdHoldsUpNoOtherPage) {
  Witnessed script(3);
  script.node(2).kill();
  ASSERT_TRUE(script.write_one(&PageLocation::in_pool));
  script.world.etcd.down = true;
  Scope waiting;
  waiting.spawn([](Task<Result<>> write) -> Task<> {
    EXPECT_TRUE(co_await std::move(write));
  }(script.write(script.pages_where(&PageLocation::in_pool).back())));
  script.world.run_for(10s);
  ASSERT_EQ(waiting.size(), 1);
  EXPECT_TRUE(script.write_one(&PageLocation::is_local));
  script.world.etcd.down = false;
  EXPECT_TRUE(script.world.run_until([&] { return waiting.size() == 0; }, 10s));
}

TEST(Drops, BeyondWhatTheRootHoldsAreRefusedAndNoneIsUndone) {
  Witnessed script(12, 4);
  script.fill();
  script.note_pages_settled_in_pool();
  std::vector<PageNo> pages = script.pages_where(&PageLocation::in_pool);
  ASSERT_GT(pages.size(), tuning::kMaxOpenDrops + 10);
  ASSERT_TRUE(script.free(pages.back()));
  pages.pop_back();
  script.cut_host_off_both_ways();

  std::vector<Task<Result<>>> frees;
  frees.reserve(pages.size());
  for (const PageNo page : pages)
    frees.push_back(script.vm().space()->free({page, 1}, script.world.now() + 2s));
  const size_t freed =
      std::ranges::count(script.world.run(gather(std::move(frees))), true, &Result<>::has_value);
  EXPECT_GT(freed, 0);
  EXPECT_LE(freed, tuning::kMaxOpenDrops);
  EXPECT_EQ(script.root().dropped_versions_size(), freed);
  script.replace_disk(script.host);
  script.heal_and_read();
}

}  // namespace
}  // namespace tierswap::sim
