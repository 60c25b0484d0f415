// A replaced machine, or a replaced disk, comes back when the evidence against it is thinnest.
#include "sim/run/test_rivals.h"

namespace tierswap::sim {
namespace {

// The operator has stopped the first daemon, as --take-over asks.
TEST(RivalsWithoutAPool, AReplacedMachineServesNothingOldAfterARestore) {
  Rivals run(0);
  run.first.kill();
  run.second.start(true);
  ASSERT_TRUE(run.second.comes_up() && run.second.write(2));
  run.second.lose_power();
  run.world.etcd.restore(run.backup);
  run.first.start();
  run.world.run_for(60s);
  EXPECT_NE(run.first.read_as_new_client(), 1);
}

TEST(RivalsWithoutAPool, NorOneThatWasCutOff) {
  Rivals run(0);
  run.split_off({&run.first.computer});
  run.second.start(true);
  ASSERT_TRUE(run.second.comes_up() && run.second.write(2));
  run.split_off({&run.second.computer});
  run.world.run_for(1s);
  run.world.etcd.restore(run.backup);
  run.world.run_for(10s);
  EXPECT_NE(run.first.read_as_new_client(), 1);
  EXPECT_FALSE(run.first.write(3) && run.second.read_as_new_client() == 2);
}

TEST(RivalsWithoutAPool, AHostThatWasNotReplacedGoesOnAfterOneOrder) {
  for (const bool reboots : {false, true}) {
    Rivals run(0);
    if (reboots) run.first.lose_power();
    run.world.etcd.restore(run.backup);
    if (reboots) run.first.start();
    run.world.run_for(40s);
    ASSERT_FALSE(run.first.write(2));
    ASSERT_TRUE(run.first.shard->override_start(pb::TRUST_DISK));
    ASSERT_TRUE(run.first.comes_up());
    run.world.run_for(3s);
    EXPECT_TRUE(run.first.write(3));
    run.world.run_for(40s);
    EXPECT_EQ(run.first.read_as_new_client(), 3);
  }
}

enum class Disk : uint8_t { old, empty };
enum class Registry : uint8_t { out_of_reach, restored, cold_started_on_old_disks };

// The second daemon has fenced nodes 0 and 1. Node 1 then loses that, and joins the first's side.
struct LostFence : testing::TestWithParam<std::tuple<Disk, Registry, bool>> {};

TEST_P(LostFence, LetsTheReplacedMachineNeitherAcknowledgeNorTakeNewClients) {
  const auto [disk, registry, restarts] = GetParam();
  Rivals run(3);
  Computer& first = run.first.computer;
  const Image before = disk == Disk::old ? run.node(1).computer().disk.durable() : Image();
  run.split_off({&first, &run.node(2).computer()});
  run.second.start(true);
  ASSERT_TRUE(run.second.comes_up()) << run.second.shard->status().waiting_for();
  ASSERT_TRUE(run.second.write(2));
  if (registry == Registry::out_of_reach) {
    run.split_off({&first, &run.node(1).computer(), &run.node(2).computer()});
  } else {
    first.process.pause();
    run.node(1).lose_power();
    run.split_off({&run.second.computer, &run.node(0).computer()});
    run.node(2).computer().etcd.cut_off = true;
    run.world.run_for(1s);
    run.world.etcd.keys = run.backup;
    run.world.etcd.begin_era(registry == Registry::restored ? EraCause::restore
                                                            : EraCause::cold_start);
    run.node(2).computer().etcd.cut_off = false;
    first.process.resume();
  }
  run.replace_disk(run.node(1), before);
  if (restarts) run.first.start();
  run.world.run_for(15s);
  EXPECT_NE(run.first.read_as_new_client(), 1);
  EXPECT_FALSE(run.first.write(3));
}

INSTANTIATE_TEST_SUITE_P(Each, LostFence,
                         testing::Combine(testing::Values(Disk::old, Disk::empty),
                                          testing::Values(Registry::out_of_reach,
                                                          Registry::restored,
                                                          Registry::cold_started_on_old_disks),
                                          testing::Bool()));

// In the same state, with no rival and no restore, etcd stands in for the pool.
TEST(NodeThatMayHaveLostAFence, StopsNeitherWritesNorNewClients) {
  for (const Disk disk : {Disk::old, Disk::empty}) {
    Rivals run(3);
    run.node(0).lose_power();
    run.replace_disk(run.node(1),
                     disk == Disk::old ? run.node(1).computer().disk.durable() : Image());
    run.world.run_for(40s);
    EXPECT_TRUE(run.first.write(2));
    EXPECT_EQ(run.first.read_as_new_client(), 2);
  }
}

}  // namespace
}  // namespace tierswap::sim
