// A host moves to another machine, and the first one then boots with its service still enabled.
#include <gtest/gtest.h>

#include "registry/signatures.h"
#include "sim/run/test_script.h"

namespace tierswap::sim {
namespace {

struct ReplacedMachine : testing::Test {
  ReplacedMachine() {
    script.host.leave_duplicate().lose_power();
    script.replace_disk(script.host);
    script.heal();
    script.fill();
    script.heal();
  }

  // Boots the first machine, and returns why it stopped.
  std::string boot_first_machine() {
    first.boot();
    first.process.on_halt = [] {};
    Shard shard(first.machine(), options, {[](const VmBackends&) {}, [](SwapSpace&) {}});
    Scope scope;
    scope.spawn(start(shard));
    script.world.run_for(20s);
    const std::string reason = first.process.halted().value_or("it did not stop");
    first.kill();
    return reason;
  }

  Task<> start(Shard& shard) {
    co_await first.process.yield();
    EXPECT_TRUE(co_await shard.start());
  }

  // The checker allows no loss of the pages that the replacement has written.
  void expect_refusal() {
    const bool is_blank = first.disk.durable().read(0, kBlockSize) == Bytes(kBlockSize, 0);
    EXPECT_TRUE(boot_first_machine().starts_with(is_blank ? "this host last ran on another machine"
                                                          : "this machine was replaced"));
    script.heal_and_read();
  }

  Script script;
  Computer& first = script.host.computer();
  const std::map<std::string, std::string> backup = script.world.etcd.keys;
  ShardOptions options = script.host.options_for_this_start();
};

TEST_F(ReplacedMachine, ItRefusesItsOldDiskWhileTheReplacementServes) { expect_refusal(); }

TEST_F(ReplacedMachine, ItRefusesWhileTheReplacementIsDown) {
  script.host.lose_power();
  expect_refusal();
}

TEST_F(ReplacedMachine, ItRefusesAnEmptyDiskToo) {
  first.disk.restore({});
  expect_refusal();
}

TEST_F(ReplacedMachine, ThePoolKnowsTheReplacementWhenEtcdHasForgottenIt) {
  script.host.kill();
  script.world.etcd.keys = backup;
  expect_refusal();
}

TEST_F(ReplacedMachine, TheReplacementRecoversByItselfFromAnOldDiskAndAnEmptyOne) {
  const Image old_disk = script.host.computer().disk.durable();
  for (const Image& disk : {old_disk, Image{}}) {
    script.fill();
    script.heal();
    script.replace_disk(script.host, disk);
    script.heal_and_read();
  }
}

TEST_F(ReplacedMachine, ThePoolKnowsThatAMachineWithAnEmptyDiskHasRunTheHost) {
  script.host.lose_power();
  script.world.etcd.keys = backup;
  first.disk.restore({});
  expect_refusal();
}

TEST_F(ReplacedMachine, ItRefusesAnEmptyDiskJustAfterEtcdWasEmptied) {
  script.host.kill();
  script.world.etcd.keys.clear();
  first.disk.restore({});
  expect_refusal();
}

// Only the replacement's own disk can have told etcd.
TEST_F(ReplacedMachine, TheReplacementTellsAnEmptiedEtcdOfItself) {
  script.host.kill();
  script.cut_host_off_both_ways();
  script.world.etcd.keys.clear();
  script.host.start();
  script.world.run_for(60s);
  first.disk.restore({});
  expect_refusal();
}

}  // namespace
}  // namespace tierswap::sim
