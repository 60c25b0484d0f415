// A replaced machine comes back, and only its successor's daemon can tell that it was replaced.
#include <gmock/gmock.h>

#include "sim/run/test_rivals.h"

namespace tierswap::sim {
namespace {

void expect_only_the_second_to_serve(Rivals& run) {
  ASSERT_FALSE(run.world.run_until([&] { return run.first.takes_new_clients(); }, 80s))
      << "the replaced machine serves";
  EXPECT_TRUE(run.first.computer.process.halted());
  EXPECT_EQ(run.second.read_as_new_client(), 2);
  EXPECT_TRUE(run.second.write(2));
}

struct Clones : Rivals {
  explicit Clones(uint32_t pool_nodes, bool is_hardware_known = false) : Rivals(pool_nodes) {
    if (is_hardware_known) {
      first.set_hardware(1);
      second.set_hardware(2);
    }
    first.lose_power();
    second.boot_as_clone(2);
    second.start();
    EXPECT_TRUE(second.comes_up() && second.write(2));
    world.run_for(2s);
  }
};

TEST(ReplacedClone, IsRefusedAfterEachRebootAndRestart) {
  for (const uint32_t pool_nodes : {0, 3}) {
    Clones run(pool_nodes);
    for (const uint64_t boot : {3, 3, 4, 5}) {
      run.first.boot_as_clone(boot);
      if (boot == 5) run.first.computer.disk.restore({});
      run.first.start();
      ASSERT_NO_FATAL_FAILURE(expect_only_the_second_to_serve(run));
      EXPECT_THAT(*run.first.computer.process.halted(), testing::HasSubstr("--take-over"));
    }
    run.first.start(/*takes_over=*/true);
    EXPECT_TRUE(run.first.comes_up());
  }
}

TEST(ReplacedClone, IsRefusedThoughItsFirstStartWasCutShort) {
  Clones run(3);
  run.second.computer.process.pause();
  run.first.boot_as_clone(3);
  for (int starts = 0; starts < 2; ++starts) {
    run.first.start();
    run.world.run_for(1s);
  }
  run.second.computer.process.resume();
  expect_only_the_second_to_serve(run);
}

// The successor reboots, and gets as far as the wait for its former boot's lease.
void reboot_the_second(Clones& run) {
  run.second.boot_as_clone(10);
  run.second.start();
  ASSERT_TRUE(run.world.run_until(
      [&] { return run.second.shard->status().waiting_for().contains("the lease of"); }));
}

TEST(ReplacedClone, IsRefusedWhileItsSuccessorWaitsOutTheLease) {
  for (const uint32_t pool_nodes : {0, 3}) {
    Clones run(pool_nodes);
    reboot_the_second(run);
    run.first.boot_as_clone(3);
    run.first.start();
    expect_only_the_second_to_serve(run);
  }
}

TEST(ReplacedClone, IsRefusedWhileItsSuccessorWaitsToFenceThePool) {
  Clones run(3);
  run.second.boot_as_clone(10);
  bool has_epoch = false;
  run.second.computer.etcd.on_change = [&](const std::string&) { has_epoch = true; };
  run.second.start();
  ASSERT_TRUE(run.world.run_until([&] { return has_epoch; }));
  for (PoolServer* node : run.cluster.pool())
    run.world.fabric.cut(run.second.computer.port, node->computer().port);
  run.world.loop.at(run.world.now() + 15s, [&] { run.world.fabric.mend_all(); });
  run.first.boot_as_clone(3);
  run.first.start();
  expect_only_the_second_to_serve(run);
}

TEST(ReplacedClone, StaysRefusedThoughItsSuccessorsStartIsCutShort) {
  Clones run(3);
  run.first.boot_as_clone(3);
  run.first.start();
  ASSERT_FALSE(run.first.comes_up());
  reboot_the_second(run);
  run.second.kill();
  run.first.start();
  run.world.run_for(10s);
  run.second.start();
  expect_only_the_second_to_serve(run);
}

TEST(ReplacedClone, IsRefusedWhileItsSuccessorIsDown) {
  for (const uint32_t pool_nodes : {0, 3}) {
    Clones run(pool_nodes, /*is_hardware_known=*/true);
    run.second.kill();
    for (const uint64_t boot : {3, 4}) {
      run.first.boot_as_clone(boot);
      if (boot == 4) run.first.computer.disk.restore({});
      run.first.start();
      ASSERT_FALSE(run.first.comes_up()) << "the replaced machine serves";
      EXPECT_THAT(*run.first.computer.process.halted(), testing::HasSubstr("--take-over"));
    }
    run.second.start();
    expect_only_the_second_to_serve(run);
  }
}

TEST(ReplacedClone, IsRefusedThoughOnlyThePoolRemembersItsSuccessor) {
  Clones run(3, /*is_hardware_known=*/true);
  run.second.kill();
  run.world.etcd.keys = run.backup;
  run.world.etcd.begin_era(EraCause::cold_start);
  run.first.boot_as_clone(3);
  run.first.start();
  ASSERT_FALSE(run.first.comes_up()) << "the replaced machine serves";
  run.second.start();
  expect_only_the_second_to_serve(run);
}

TEST(ReplacedClone, NeedsOnlyOneOrderThoughThatStartIsCutShort) {
  Clones run(3, /*is_hardware_known=*/true);
  run.second.kill();
  run.first.boot_as_clone(3);
  run.first.start(/*takes_over=*/true);
  run.world.run_for(10s);
  run.first.boot_as_clone(4);
  run.first.start();
  EXPECT_TRUE(run.first.comes_up());
}

TEST(RepairedMachine, NeedsNoOrderForANewBoardNorForANewDrive) {
  Clones run(3, /*is_hardware_known=*/true);
  run.second.boot_as_clone(3);
  run.second.set_hardware(3);
  run.second.start();
  ASSERT_TRUE(run.second.comes_up());
  EXPECT_EQ(run.second.read_as_new_client(), 2);
  run.second.boot_as_clone(4);
  run.second.computer.disk.restore({});
  run.second.start();
  EXPECT_TRUE(run.second.comes_up());
}

// Both machines are alike down to their hardware. The first has served in boot 1.
struct ListingClones : Rivals {
  explicit ListingClones(uint32_t pool_nodes) : Rivals(pool_nodes) {
    start_in(first, {1});
    EXPECT_TRUE(first.comes_up() && first.write(1));
    first.lose_power();
  }

  // In the last of `boots`, which are all that it has listed.
  static void start_in(Rival& machine, const std::vector<uint64_t>& boots,
                       bool takes_over = false) {
    machine.boot_as_clone(boots.back());
    std::vector<BootId> earlier;
    for (size_t i = 0; i + 1 < boots.size(); ++i) earlier.push_back(BootId{boots[i]});
    machine.list_boots(earlier);
    machine.start(takes_over);
  }
};

TEST(ReplacedClone, IsRefusedThoughNotEvenItsHardwareDiffers) {
  for (const uint32_t pool_nodes : {0, 3}) {
    ListingClones run(pool_nodes);
    run.second.computer.disk.restore(run.first.computer.disk.durable());
    run.start_in(run.second, {1, 2});
    ASSERT_TRUE(run.second.comes_up() && run.second.write(2));
    run.second.kill();
    for (const bool has_new_drive : {false, true}) {
      if (has_new_drive) run.first.computer.disk.restore({});
      run.start_in(run.first,
                   has_new_drive ? std::vector<uint64_t>{1, 3, 4} : std::vector<uint64_t>{1, 3});
      ASSERT_FALSE(run.first.comes_up()) << "the replaced machine serves";
      EXPECT_THAT(*run.first.computer.process.halted(), testing::HasSubstr("--take-over"));
    }
    run.second.start();
    expect_only_the_second_to_serve(run);
  }
}

TEST(ReplacedClone, IsRefusedThoughItsListCameFromTheMachineThatTookTheHostBack) {
  ListingClones run(3);
  run.start_in(run.second, {1, 2}, /*takes_over=*/true);
  ASSERT_TRUE(run.second.comes_up() && run.second.write(2));
  run.second.kill();
  run.first.start(/*takes_over=*/true);
  ASSERT_TRUE(run.first.comes_up() && run.first.write(3));
  run.first.kill();
  run.start_in(run.second, {1, 2, 3});
  EXPECT_FALSE(run.second.comes_up()) << "the replaced machine serves";
}

TEST(RepairedMachine, KnowsItsOwnBootsAlsoIfItsStartsAreCutShort) {
  for (const Duration cut_after : {0s, 2s, 10s}) {
    ListingClones run(3);
    run.first.computer.disk.restore({});
    std::vector<uint64_t> boots = {1};
    for (const uint64_t boot : {2, 3, 4}) {
      boots.push_back(boot);
      run.start_in(run.first, boots);
      run.world.run_for(cut_after);
    }
    EXPECT_TRUE(run.first.comes_up());
  }
}

// To everybody else it is the first machine, after a power cut that has cost it its drive.
TEST(CloneOfTheLastBoot, IsRefusedWhileTheOriginalIsDown) {
  ListingClones run(3);
  run.second.make_virtual();
  run.start_in(run.second, {1, 2});
  EXPECT_FALSE(run.second.comes_up()) << "the clone serves";
}

// The first machine serves with key 1.
struct KeyedRivals : Rivals {
  explicit KeyedRivals(uint32_t pool_nodes) : Rivals(pool_nodes) { give_key(first, 1); }

  void give_key(Rival& machine, uint64_t key) {
    machine.computer.signer.set_key(KeyId{key});
    world.run_for(2s);
  }
  bool takes_over_with(uint64_t key) {
    give_key(second, key);
    second.start(/*takes_over=*/true);
    return second.comes_up();
  }
};

TEST(MoveWithoutAPool, NeedsAKeyThatTheFormerMachineLacks) {
  KeyedRivals run(0);
  ASSERT_FALSE(run.takes_over_with(1));
  EXPECT_THAT(*run.second.computer.process.halted(), testing::HasSubstr("keys revoke host/0"));
  EXPECT_TRUE(run.first.write(2));
  run.give_key(run.first, 2);  // Its first was stolen.
  EXPECT_FALSE(run.takes_over_with(2));
  EXPECT_TRUE(run.takes_over_with(3));
}

TEST(MoveWithoutAPool, NeedsOnlyOneThoughItsStartIsCutShort) {
  KeyedRivals run(0);
  run.give_key(run.second, 2);
  run.second.start(/*takes_over=*/true);
  run.world.run_for(10s);
  EXPECT_TRUE(run.takes_over_with(2));
  EXPECT_TRUE(run.takes_over_with(2));
}

TEST(MoveWithoutAPool, NeedsNoneWhereARevocationWouldNotReachEtcd) {
  KeyedRivals run(0);
  run.second.computer.etcd.is_external = true;
  EXPECT_TRUE(run.takes_over_with(1));
}

TEST(MovedHost, NeedsNoNewKeyIfItsPoolCanFenceTheFormerMachine) {
  KeyedRivals run(3);
  EXPECT_TRUE(run.takes_over_with(1));
}

enum class Return : uint8_t { reconnects, restarts, reboots };

// The host has no pool, and etcd comes back on disks from before the move. The former machine's key
// still works, as after a move to a clone that nobody ordered.
struct ForgottenMove : Rivals {
  ForgottenMove(Return how, Duration outage, Duration age_of_disks = 0s, bool is_idle = true)
      : Rivals(0) {
    world.run_for(age_of_disks);
    if (!is_idle) EXPECT_TRUE(first.write(1));
    first.computer.etcd.cut_off = true;
    second.start(/*takes_over=*/true);
    EXPECT_TRUE(second.comes_up() && second.write(2));
    second.computer.etcd.cut_off = true;
    world.run_for(outage);
    world.etcd.keys = backup;
    world.etcd.begin_era(EraCause::cold_start);
    first.computer.etcd.cut_off = false;
    if (how == Return::reboots) first.lose_power();
    if (how != Return::reconnects) first.start();
  }
};

TEST(MoveThatEtcdForgets, TheSuccessorHasTimeToSpeakUp) {
  for (const Return how : {Return::reconnects, Return::restarts, Return::reboots}) {
    for (const Duration outage : {1s, 60s}) {
      SCOPED_TRACE(std::to_underlying(how));
      ForgottenMove run(how, outage);
      run.world.loop.at(run.world.now() + 1s, [&] { run.second.computer.etcd.cut_off = false; });
      ASSERT_FALSE(run.world.run_until([&] { return run.first.takes_new_clients(); }, 80s));
      EXPECT_TRUE(run.first.computer.process.halted());
      // Once its lease has lapsed, the successor may have had a successor too.
      ASSERT_EQ(run.second.takes_new_clients(), outage == 1s);
      if (outage != 1s) ASSERT_TRUE(run.second.shard->override_start(pb::TRUST_DISK));
      expect_only_the_second_to_serve(run);
    }
  }
}

TEST(MoveThatEtcdForgets, ASuccessorThatStillWaitsDoesSoAgain) {
  Rivals run(0);
  run.first.computer.etcd.cut_off = true;
  run.second.start(/*takes_over=*/true);
  run.world.run_for(20s);
  run.world.etcd.keys = run.backup;
  run.world.etcd.begin_era(EraCause::cold_start);
  run.split_off({&run.second.computer});
  run.world.run_for(10s);
  run.split_off({&run.first.computer});
  ASSERT_TRUE(run.second.comes_up() && run.second.write(2));
  EXPECT_FALSE(run.first.takes_new_clients());
}

TEST(MoveThatEtcdForgets, AHostThatNeverMovedNeedsAnOrderOnlyIfItsLeaseHasLapsed) {
  for (const Duration outage : {0s, 60s}) {
    Rivals run(0);
    run.world.etcd.down = true;
    run.world.run_for(outage);
    run.world.etcd.begin_era(EraCause::cold_start);
    run.world.etcd.down = false;
    run.world.run_for(outage == 0s ? 1s : 10s);
    ASSERT_EQ(run.first.takes_new_clients(), outage == 0s);
    if (outage != 0s) {
      ASSERT_TRUE(run.first.shard->override_start(pb::TRUST_DISK));
      run.world.run_for(2s);
    }
    EXPECT_EQ(run.first.read_as_new_client(), 1);
    EXPECT_TRUE(run.first.write(2));
  }
}

TEST(MoveThatEtcdForgets, AMachineThatMissesItsOwnRecordNeedsAnOrder) {
  for (const Return how : {Return::reconnects, Return::restarts, Return::reboots}) {
    SCOPED_TRACE(std::to_underlying(how));
    ForgottenMove run(how, 1s, /*age_of_disks=*/12s, /*is_idle=*/how == Return::reconnects);
    for (const bool reboots : {false, true, false}) {
      ASSERT_FALSE(run.world.run_until([&] { return run.first.takes_new_clients(); }, 80s))
          << "the replaced machine serves";
      EXPECT_EQ(run.first.shard->status().remedy(), pb::TRUST_DISK);
      if (reboots) run.first.lose_power();
      run.first.start();
    }
    run.second.kill();
    run.world.run_for(10s);
    ASSERT_TRUE(run.first.shard->override_start(pb::TRUST_DISK));
    EXPECT_TRUE(run.first.comes_up() && run.first.write(3));
  }
}

TEST(MoveThatEtcdForgets, SoDoesOneThatWasIdleAndHasRestarted) {
  ForgottenMove run(Return::restarts, 1s, /*age_of_disks=*/12s);
  run.world.run_for(60s);
  EXPECT_NE(run.first.read_as_new_client(), 1) << "the replaced machine serves";
}

TEST(MoveThatEtcdForgets, SoDoesOneThatFirstStartsWithoutItsDrive) {
  ForgottenMove run(Return::reboots, 1s, /*age_of_disks=*/12s, /*is_idle=*/false);
  run.first.lose_power();
  const Image drive = run.first.computer.disk.durable();
  run.first.computer.disk.restore({});
  run.first.start();
  ASSERT_FALSE(run.first.comes_up());
  ASSERT_TRUE(run.first.shard->override_start(pb::TRUST_DISK) && run.first.comes_up());
  run.world.run_for(30s);
  run.first.lose_power();
  run.first.computer.disk.restore(drive);
  run.first.start();
  ASSERT_FALSE(run.first.comes_up()) << "the replaced machine serves";
  EXPECT_THAT(run.first.shard->status().waiting_for(), testing::HasSubstr("etcd has gone back"));
}

TEST(IdleHostWithoutAPool, LeavesACopyOfItsDiskCurrent) {
  Rivals run(0);
  run.world.run_for(12s);
  ASSERT_TRUE(run.first.write(2));
  run.world.run_for(1s);
  const Image copy = run.first.computer.disk.durable();
  run.world.run_for(60s);
  run.first.lose_power();
  run.first.computer.disk.restore(copy);
  run.first.start();
  ASSERT_TRUE(run.first.comes_up());
  EXPECT_EQ(run.first.read_as_new_client(), 2);
}

TEST(MoveThatEtcdForgets, TheReplacedMachineWaitsWhileItsSuccessorIsCutOff) {
  ForgottenMove run(Return::reconnects, 1s);
  run.world.run_for(60s);
  EXPECT_NE(run.first.read_as_new_client(), 1) << "the replaced machine serves";
}

// A daemon registers its address only if this names its own machine.
TEST(MovedHost, ItsRecordNamesTheNewMachine) {
  Rivals run(3);
  run.first.kill();
  run.second.start(/*takes_over=*/true);
  ASSERT_TRUE(run.second.comes_up());
  EXPECT_EQ(counter_in(*run.world.run(run.cluster.registry.disk("host/0"))).machine, MachineId{2});
}

}  // namespace
}  // namespace tierswap::sim
