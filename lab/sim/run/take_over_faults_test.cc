// Faults at each moment of a take-over, and ordinary ones long after a restore of etcd.
#include "sim/run/test_rivals.h"

namespace tierswap::sim {
namespace {

enum class Cut : uint8_t { kill, power, power_and_disk };

// The first daemon is paused, with a lease that it has just renewed.
TEST(TakeOverCutShort, GoesOnAndStillOutlastsTheLease) {
  for (const uint32_t pool_nodes : {0, 3}) {
    for (const Cut cut : {Cut::kill, Cut::power, Cut::power_and_disk}) {
      for (Duration moment = 0ms; moment < 90ms; moment += 6ms) {
        SCOPED_TRACE(testing::Message() << pool_nodes << " nodes, cut " << static_cast<int>(cut)
                                        << " at " << moment / 1ms << " ms");
        Rivals run(pool_nodes);
        run.first.computer.process.pause();
        run.second.start(true);
        run.world.run_for(moment);
        if (cut != Cut::kill) run.second.lose_power();
        if (cut == Cut::power_and_disk) run.second.computer.disk.restore({});
        run.second.start(true);
        ASSERT_TRUE(run.second.comes_up()) << run.second.shard->status().waiting_for();
        EXPECT_FALSE(run.first.takes_new_clients());
      }
    }
  }
}

// The second daemon has fenced nodes 0 and 1. Node 1 then loses that, joins the first's side, and
// loses etcd at each moment of its start.
TEST(FenceThatOnlyEtcdCanGiveBack, LetsTheReplacedMachineDoNothing) {
  for (Duration moment = 0ms; moment < 60ms; moment += 4ms) {
    SCOPED_TRACE(moment / 1ms);
    Rivals run(3);
    Computer& shared = run.node(1).computer();
    const Image before = shared.disk.durable();
    run.split_off({&run.first.computer, &run.node(2).computer()});
    run.second.start(true);
    ASSERT_TRUE(run.second.comes_up() && run.second.write(2));
    run.split_off({&run.first.computer, &shared, &run.node(2).computer()});
    shared.etcd.cut_off = false;
    run.replace_disk(run.node(1), before);
    run.world.run_for(moment);
    shared.etcd.cut_off = true;
    run.world.run_for(15s);
    EXPECT_NE(run.first.read_as_new_client(), 1);
    EXPECT_FALSE(run.first.write(3));
  }
}

TEST(LongAfterARestore, AGeneralPowerCutNeedsNoOrderEvenIfItCostsTheHostsDisk) {
  for (const uint32_t pool_nodes : {2, 3, 5}) {
    for (const bool loses_disk : {false, true}) {
      Rivals run(pool_nodes);
      run.world.etcd.restore(run.backup);
      run.world.run_for(100s);
      run.first.lose_power();
      if (loses_disk) run.first.computer.disk.restore({});
      for (PoolServer* server : run.cluster.pool()) server->lose_power();
      run.world.etcd.begin_era(EraCause::cold_start);
      for (PoolServer* server : run.cluster.pool()) server->start();
      run.first.start();
      EXPECT_TRUE(run.first.comes_up() && run.first.write(2))
          << pool_nodes << " nodes: " << run.first.shard->status().waiting_for();
    }
  }
}

}  // namespace
}  // namespace tierswap::sim
