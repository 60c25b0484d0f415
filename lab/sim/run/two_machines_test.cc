// Two machines never pass for one. Where nothing can tell them apart, an operator must.
#include <gmock/gmock.h>

#include "host/swap/vm_mode.h"
#include "sim/run/test_known_bug.h"
#include "sim/run/test_rivals.h"

namespace tierswap::sim {
namespace {

using testing::HasSubstr;

// The first machine serves in boot 1. The second is its exact copy, but for the disk.
struct VirtualClones : Rivals {
  explicit VirtualClones(uint32_t pool_nodes) : Rivals(pool_nodes) {
    for (Rival* machine : {&first, &second}) {
      machine->make_virtual();
      machine->set_hardware(1);
    }
    EXPECT_TRUE(reboots_first(1));
    old_disk = first.computer.disk.durable();
    EXPECT_TRUE(first.write(2));
    world.run_for(2s);
  }
  bool reboots_first(uint64_t boot) {
    first.boot_as_clone(boot);
    first.start();
    return first.comes_up();
  }

  Image old_disk;
};

TEST(VirtualClone, IsRefusedOnAnEmptyOrOldDiskWhileTheOriginalIsDown) {
  for (const uint32_t pool_nodes : {0, 3}) {
    VirtualClones run(pool_nodes);
    run.first.kill();
    for (const Image& disk : {Image(), run.old_disk}) {
      run.second.boot_as_clone(2);
      run.second.list_boots({BootId{1}});
      run.second.computer.disk.restore(disk);
      run.second.start();
      ASSERT_FALSE(run.second.comes_up()) << "the clone serves";
      EXPECT_THAT(*run.second.computer.process.halted(), HasSubstr("--take-over"));
    }
    ASSERT_TRUE(run.reboots_first(3));
    EXPECT_EQ(run.first.read_as_new_client(), 2);
  }
}

TEST(VirtualClone, TheOriginalNeedsOneOrderForANewDriveAndNoNewKey) {
  VirtualClones run(0);
  run.first.computer.signer.set_key(KeyId{1});
  run.world.run_for(2s);
  run.first.lose_power();
  run.first.computer.disk.restore({});
  ASSERT_FALSE(run.reboots_first(2));
  run.first.start(/*takes_over=*/true);
  ASSERT_TRUE(run.first.comes_up() && run.first.write(3));
  EXPECT_TRUE(run.reboots_first(3));
}

TEST(VirtualClone, IsNotSuspectedWithinOneBoot) {
  for (const uint32_t pool_nodes : {0, 3}) {
    VirtualClones run(pool_nodes);
    for (const Image& disk : {run.old_disk, Image()}) {
      run.first.lose_power();
      run.first.computer.disk.restore(disk);
      EXPECT_TRUE(run.reboots_first(1) && run.first.write(3));
    }
  }
}

TEST(StandaloneHost, NeedsNoOrderAfterAnyReboot) {
  VirtualClones run(0);
  run.first.make_standalone();
  run.world.etcd.begin_era(EraCause::cold_start);
  ASSERT_TRUE(run.reboots_first(2));
  EXPECT_EQ(run.first.read_as_new_client(), 2);
  run.first.lose_power();
  run.first.computer.disk.restore({});
  run.world.etcd.begin_era(EraCause::cold_start);
  EXPECT_TRUE(run.reboots_first(3) && run.first.write(3));
}

TEST(HostWithoutAPool, NeedsOneOrderAfterARebootOfEverything) {
  Rivals run(0);
  run.first.lose_power();
  run.world.etcd.begin_era(EraCause::cold_start);
  run.first.start();
  ASSERT_FALSE(run.first.comes_up());
  ASSERT_TRUE(run.first.shard->override_start(pb::TRUST_DISK) && run.first.comes_up());
  EXPECT_EQ(run.first.read_as_new_client(), 1);
}

TEST(StandaloneHost, NorUnderANewName) {
  VirtualClones run(0);
  run.first.lose_power();
  run.second.make_standalone();
  run.second.computer.disk.restore(run.first.computer.disk.durable());
  run.second.start();
  ASSERT_TRUE(run.second.comes_up());
  EXPECT_EQ(run.second.read_as_new_client(), 2);
}

void reboot_etcd_for_a_minute(Rivals& run) {
  run.world.etcd.down = true;
  run.world.run_for(60s);
  run.world.etcd.begin_era(EraCause::cold_start);
  run.world.etcd.down = false;
  run.world.run_for(10s);
}

TEST(StandaloneHost, NorAfterALongOutageOfItsEtcd) {
  Rivals run(0);
  run.first.make_standalone();
  run.first.start();
  ASSERT_TRUE(run.first.comes_up());
  reboot_etcd_for_a_minute(run);
  EXPECT_EQ(run.first.read_as_new_client(), 1);
}

TEST(HostWithoutSwapDisks, NeedsNoOrderAfterAColdStartOfEtcd) {
  Rivals run(0);
  ASSERT_TRUE(run.first.remove_vm());
  reboot_etcd_for_a_minute(run);
  run.first.lose_power();
  run.world.etcd.begin_era(EraCause::cold_start);
  run.first.start();
  EXPECT_TRUE(run.first.comes_up() && run.first.add_vm() && run.first.write(2));
}

Result<> add_transient_vm(Rivals& run) {
  pb::VmSpec spec;
  spec.set_name(fmt::format("guest{}0", kTransientMark));
  spec.set_size_bytes(kPageSize);
  spec.set_quota_bytes(kPageSize);
  std::optional<Result<>> added;
  Scope adding;
  adding.spawn([](Task<Result<>> task, auto& result) -> Task<> { result = co_await task; }(
                                                         run.first.shard->add_vm(spec), added));
  run.world.run_until([&] { return added.has_value(); }, 40s);
  return added.value_or(fail(Code::io, "it hangs"));
}

TEST(HostWithoutSwapDisks, NorIfAGuestStartsJustAsEtcdReturns) {
  Rivals run(0);
  ASSERT_TRUE(run.first.remove_vm());
  run.world.etcd.down = true;
  run.world.run_for(60s);
  run.world.etcd.begin_era(EraCause::cold_start);
  run.world.etcd.down = false;
  EXPECT_TRUE(add_transient_vm(run));
}

TEST(HostWithoutAPool, RefusesAGuestsStartByNameUntilItHasItsOrder) {
  for (const Duration since_etcd_is_back : {0s, 10s}) {
    Rivals run(0);
    run.world.etcd.down = true;
    run.world.run_for(60s);
    run.world.etcd.begin_era(EraCause::cold_start);
    run.world.etcd.down = false;
    run.world.run_for(since_etcd_is_back);
    const Result<> refused = add_transient_vm(run);
    ASSERT_FALSE(refused);
    EXPECT_THAT(refused.error().message, HasSubstr("waits for an operator"));
    ASSERT_TRUE(run.first.shard->override_start(pb::TRUST_DISK));
    run.world.run_for(2s);
    EXPECT_TRUE(add_transient_vm(run));
  }
}

// A pool of two. The first machine and pool/1 are cut off, and that node is replaced by force.
struct RetiredWitness : Rivals {
  explicit RetiredWitness(bool is_external = false) : Rivals(2) {
    for (Rival* machine : {&first, &second}) {
      machine->computer.signer.set_key(KeyId{1});
      machine->computer.etcd.is_external = is_external;
    }
    world.run_for(2s);
    backup = world.etcd.keys;
    PoolServer& third = cluster.add_pool_node();
    split_off({&first.computer, &node(1).computer()});
    third.start();
    world.run_for(5s);
    EXPECT_TRUE(world.run(cluster.registry.put_retirement("pool/1")));
    world.run_for(5s);
    second.computer.disk.restore(first.computer.disk.durable());
  }
  // etcd then reaches only the first machine and the retired node.
  bool first_serves_once_etcd_is_back(std::optional<EraCause> cause) {
    EXPECT_TRUE(second.comes_up() && second.write(2));
    world.etcd.keys = backup;
    if (cause) world.etcd.begin_era(*cause);
    split_off({&second.computer, &node(0).computer(), &node(2).computer()});
    return world.run_until([&] { return first.takes_new_clients(); }, 80s);
  }
};

TEST(RetiredWitness, MakesAMoveNeedANewKey) {
  RetiredWitness run;
  run.second.start(/*takes_over=*/true);
  ASSERT_FALSE(run.second.comes_up());
  EXPECT_THAT(*run.second.computer.process.halted(), HasSubstr("keys revoke host/0"));
  run.second.computer.signer.set_key(KeyId{2});
  run.second.start(/*takes_over=*/true);
  EXPECT_TRUE(run.second.comes_up());
}

// The simulator knows no revocation, so the first machine's key works on, as after an unordered
// move.
TEST(RetiredWitness, RevivesNoReplacedHostAfterARestore) {
  RetiredWitness run;
  run.second.computer.signer.set_key(KeyId{2});
  run.second.start(/*takes_over=*/true);
  EXPECT_FALSE(run.first_serves_once_etcd_is_back(EraCause::restore));
}

TEST(RetiredWitness, NorWithAnExternalEtcd) {
  for (const auto cause : {std::optional(EraCause::restore), std::optional<EraCause>()}) {
    RetiredWitness run(/*is_external=*/true);
    run.second.start(/*takes_over=*/true);
    EXPECT_FALSE(run.first_serves_once_etcd_is_back(cause));
  }
}

// Its backup is from after the first machine was cut off, so that one can notice nothing.
struct SilentRestore : Rivals {
  explicit SilentRestore(uint32_t pool_nodes) : Rivals(pool_nodes) {
    first.computer.etcd.is_external = second.computer.etcd.is_external = true;
    split_off({&first.computer});
    world.run_for(1s);
    backup = world.etcd.keys;
    second.start(/*takes_over=*/true);
  }
  void restore() {
    world.etcd.keys = backup;
    first.computer.etcd.cut_off = false;
    second.computer.etcd.cut_off = true;
  }
};

TEST(SilentRestore, RenewsNoReplacedHostsLease) {
  SilentRestore run(3);
  ASSERT_TRUE(run.second.comes_up() && run.second.write(2));
  run.restore();
  EXPECT_FALSE(run.world.run_until([&] { return run.first.takes_new_clients(); }, 80s));
}

TEST(SilentRestore, MakesASuccessorThatStillWaitsDoSoAgain) {
  for (const uint32_t pool_nodes : {0, 3}) {
    SilentRestore run(pool_nodes);
    run.world.run_for(10s);
    run.restore();
    run.world.run_for(20s);
    ASSERT_TRUE(run.first.takes_new_clients());
    run.split_off({&run.first.computer});
    ASSERT_TRUE(run.second.comes_up() && run.second.write(2));
    EXPECT_FALSE(run.first.takes_new_clients());
  }
}

TEST(SilentRestore, NorThatOfAHostWithoutAPool) {
  expect_known_bug("K8", "the replaced machine serves", [] {
    SilentRestore run(0);
    ASSERT_TRUE(run.second.comes_up() && run.second.write(2));
    run.restore();
    run.world.run_for(60s);
    EXPECT_NE(run.first.read_as_new_client(), 1) << "the replaced machine serves";
  });
}

}  // namespace
}  // namespace tierswap::sim
