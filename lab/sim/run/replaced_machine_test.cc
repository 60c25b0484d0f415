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
    EXPECT_TRUE(boot_first_machine().starts_with("this machine was replaced"));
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
TEST_F(ReplacedMachine, TheReplacementTellsAnEmptiedEtcdOfTheFormerMachine) {
  script.host.kill();
  script.cut_host_off_both_ways();
  script.world.etcd.keys.clear();
  script.host.start();
  script.world.run_for(60s);
  const auto record = script.world.run(script.cluster.registry.disk(script.host.name()));
  EXPECT_EQ(record->former_machines_size(), 1);
  first.disk.restore({});
  expect_refusal();
}

// The pool's manifest is as large as it may be, and the host learns of its machines as it boots.
struct ManifestFullOfMachines : testing::Test {
  ManifestFullOfMachines() {
    spdlog::set_level(spdlog::level::critical);
    for (Node* node : sim.cluster.nodes()) node->start();
    sim.heal();
    Computer& computer = host.computer();
    const Epoch epoch = make_epoch(
        computer.rollback_marker.counter.value_or(CommitCounter{}).incarnation, UINT32_MAX);
    host.kill();
    computer.boot();
    pb::Manifest manifest;
    constexpr uint64_t kMachines = (kMaxManifestBytes + kMaxHostSignatureBytes - 320) / 8;
    for (uint64_t i = 0; i < kMachines; ++i) manifest.add_machines(100 + i);
    pb::Request request;
    request.set_owner(std::to_underlying(host.options().owner));
    request.set_epoch(std::to_underlying(epoch));
    *request.mutable_record_ledger()->mutable_manifest() =
        seal_manifest(host.options().secret, host.options().owner, {epoch, 1}, manifest);
    sign(computer.signer, *request.mutable_record_ledger()->mutable_manifest());
    *request.mutable_signature() = sign_epoch(computer.signer, epoch);
    const auto members = sim.world.run(sim.cluster.registry.pool_members());
    for (const pb::PoolMember& member : *members) {
      Peer peer(computer.process, computer.port, node_name(PoolNodeId{member.id()}),
                member.address());
      const pb::Reply reply = sim.world.run(peer.call(request, 10s));
      EXPECT_EQ(decode(reply.ledger_receipt().manifest()), (Serial{epoch, 1}));
    }
    computer.lose_power();
    host.start();
  }

  bool serves() {
    return sim.world.run_until([&] { return host.serving(); }, 20s);
  }

  Simulation sim{1, {.host_nvm_bytes = 16 * kMiB, .pool_nvm_bytes = 32 * kMiB}};
  Host& host = sim.cluster.hosts.front();
};

TEST_F(ManifestFullOfMachines, TheHostStillAddsAndRemovesVmsAndReboots) {
  ASSERT_TRUE(serves());
  for (int i = 0; i < 8; ++i) sim.cluster.order_vm(host, 16, Activity::rest);
  sim.heal();
  sim.fill();
  host.lose_power();
  host.start();
  ASSERT_TRUE(serves()) << host.waiting_for();
  host.order_removal(host.tenants.begin()->first);
  sim.heal();
  sim.read_everything();
}

TEST_F(ManifestFullOfMachines, AFormerMachineIsRefusedThoughEtcdWasEmptied) {
  ASSERT_TRUE(serves());
  sim.cluster.order_vm(host, 16, Activity::rest);
  sim.heal();
  sim.fill();
  sim.heal();
  ShardOptions options = host.options_for_this_start();
  options.host_machine.id = MachineId{20'000};
  host.lose_power();
  sim.world.etcd.keys.clear();
  Computer& computer = host.computer();
  computer.disk.restore({});
  computer.boot();
  computer.process.on_halt = [] {};
  Shard shard(computer.machine(), options, {[](const VmBackends&) {}, [](SwapSpace&) {}});
  Scope scope;
  scope.spawn([](Computer& computer, Shard& shard) -> Task<> {
    co_await computer.process.yield();
    std::ignore = co_await shard.start();
  }(computer, shard));
  sim.world.run_for(20s);
  EXPECT_TRUE(computer.process.halted().value_or("").starts_with("this machine was replaced"));
  computer.kill();
}

}  // namespace
}  // namespace tierswap::sim
