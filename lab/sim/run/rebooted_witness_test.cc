// A pool node that has rebooted may be on an old disk, and so may etcd after a cold start. Each
// case here has a twin in which they have forgotten a successor, and which looks the same to the
// host.
#include <gmock/gmock.h>

#include "sim/run/test_rivals.h"

namespace tierswap::sim {
namespace {

using testing::HasSubstr;

// The first machine is cut off with `spared`, while the others may see it replaced.
class RebootedWitness : public testing::TestWithParam<bool>, protected Rivals {
 protected:
  RebootedWitness() : Rivals(3) {}

  static bool was_replaced() { return GetParam(); }
  void cut_off_with(PoolServer& spared) {
    for (PoolServer* server : cluster.pool()) disks.push_back(server->computer().disk.durable());
    split_off({&first.computer, &spared.computer()});
    if (was_replaced()) {
      second.start(/*takes_over=*/true);
      ASSERT_TRUE(second.comes_up() && second.write(2));
      second.kill();
    }
    world.run_for(40s);
  }
  void expect_a_wait_for(const char* what) {
    ASSERT_TRUE(world.run_until([&] { return !first.takes_new_clients(); }, 40s));
    Scope client;
    client.spawn(first.lease().await_held());
    EXPECT_FALSE(world.run_until([&] { return first.takes_new_clients(); }, 40s));
    EXPECT_THAT(first.shard->status().waiting_for(), HasSubstr(what));
  }
  void expect_the_wait_to_end() {
    world.run_for(15s);
    EXPECT_EQ(first.serves(), !was_replaced());
    EXPECT_EQ(first.write(3), !was_replaced());
  }

  std::vector<Image> disks;
};
INSTANTIATE_TEST_SUITE_P(Twins, RebootedWitness, testing::Bool());

TEST_P(RebootedWitness, AfterAColdStartTheHostNamesTheNodeThatItMustHear) {
  cut_off_with(node(1));
  node(2).kill();
  replace_disk(node(0), disks[0]);
  world.etcd.keys = backup;
  world.etcd.begin_era(EraCause::cold_start);
  split_off({});
  expect_a_wait_for("pool/2 to answer or be retired");
  EXPECT_THAT(first.shard->status().roll_call_waits_for(), HasSubstr("pool/2"));
  node(2).start();
  expect_the_wait_to_end();
}

TEST_P(RebootedWitness, AfterTwoHaveRebootedTheHostSaysThatItNeedsEtcd) {
  cut_off_with(node(2));
  world.etcd.down = true;
  for (const size_t i : {0, 1}) replace_disk(node(i), disks[i]);
  split_off({});
  expect_a_wait_for("etcd, or a majority of its witnesses that have not rebooted");
  world.etcd.down = false;
  expect_the_wait_to_end();
}

// Only the two nodes that drain know of the successor, and only by its fence.
TEST(DrainedWitnesses, CountAsLostIfASuccessorHadFencedThem) {
  Rivals run(4);
  run.first.kill();
  for (const size_t i : {2, 3}) run.node(i).kill();
  run.second.start(/*takes_over=*/true);
  ASSERT_TRUE(run.world.run_until(
      [&] { return run.second.shard->status().waiting_for().contains("the lease of"); }));
  run.second.kill();
  run.world.etcd.keys = run.backup;
  run.world.etcd.begin_era(EraCause::cold_start);
  for (const size_t i : {2, 3}) run.node(i).start();
  for (const size_t i : {0, 1}) {
    Registry& registry = run.cluster.registry;
    ASSERT_TRUE(
        run.world.run(registry.put_draining(run.world.run(registry.pool_members())->at(i))));
    run.world.run_for(40s);
    ASSERT_EQ(run.node(i).status().state(), pb::PoolMember::LEFT);
    run.node(i).kill();
  }
  run.first.start();
  EXPECT_FALSE(run.world.run_until([&] { return run.first.takes_new_clients(); }, 60s));
  EXPECT_THAT(run.first.shard->status().waiting_for(), HasSubstr("two of its witnesses"))
      << run.first.computer.process.halted().value_or("");
}

// The first machine still has its lease, so no successor has served. It owes the roll call all the
// same: the successor's first commit has raised its disk above any head that the first can write.
TEST(ColdStartUnderALease, AWaitingSuccessorMissesNoWrite) {
  Rivals run(3);
  Rival &first = run.first, &second = run.second;
  first.start();  // Only in a run without changes does a commit not make a copy of the disk old.
  ASSERT_TRUE(first.comes_up());
  run.world.run_for(3s);
  const Image unfenced = run.node(0).computer().disk.durable();
  second.computer.disk.restore(first.computer.disk.durable());
  run.split_off({&first.computer, &run.node(1).computer()});
  second.start(/*takes_over=*/true);
  ASSERT_TRUE(run.world.run_until(
      [&] { return second.shard->status().waiting_for().contains("the lease of"); }));
  run.replace_disk(run.node(0), unfenced);
  run.world.etcd.keys = run.backup;
  run.world.etcd.begin_era(EraCause::cold_start);
  run.split_off({&second.computer, &run.node(2).computer()});
  run.world.run_for(15s);
  first.computer.etcd.cut_off = true;
  const bool is_written = first.write(2);
  first.kill();
  run.split_off({});
  ASSERT_TRUE(second.comes_up()) << second.shard->status().waiting_for();
  EXPECT_EQ(second.read_as_new_client() == 1, !is_written);
}

}  // namespace
}  // namespace tierswap::sim
