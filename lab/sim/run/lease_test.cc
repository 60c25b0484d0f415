// Who may take new clients of swap disks, and when. See host/lease/lease.h. Beside these tests,
// each simulated host checks as it begins to serve that no former machine has a lease.
#include <gmock/gmock.h>

#include "sim/run/test_script.h"

namespace tierswap::sim {
namespace {

enum class Source : uint8_t { nobody, etcd, pool, one_pool_node };

struct Leasing : Script {
  Lease& lease() { return dynamic_cast<CheckedSpace&>(*vm().space()).lease(); }

  void leave_in_reach(Computer& of, Source source) {
    of.etcd.cut_off = source != Source::etcd;
    if (source == Source::pool) return;
    for (size_t i = source == Source::one_pool_node ? 1 : 0; i < 3; ++i) {
      world.fabric.cut(of.port, node(i).computer().port);
      world.fabric.cut(node(i).computer().port, of.port);
    }
  }
  void restart() {
    host.kill();
    host.start();
    ASSERT_TRUE(host_comes_back()) << host.waiting_for();
  }
  bool lapses_within(Duration time) {
    return world.run_until([&] { return !lease().is_held(); }, time);
  }
  bool is_held_within(Duration time) {
    return world.run_until([&] { return lease().is_held(); }, time);
  }

  Computer& first = host.computer();
};

TEST(Lease, AnIdleHostKeepsItWithEitherEtcdOrThePool) {
  for (const Source source : {Source::etcd, Source::pool}) {
    Leasing script;
    script.leave_in_reach(script.first, source);
    EXPECT_FALSE(script.lapses_within(200s));
  }
}

TEST(Lease, ItLapsesWithoutThemThoughTheGuestReadsOn) {
  for (const Source source : {Source::nobody, Source::one_pool_node}) {
    Leasing script;
    script.leave_in_reach(script.first, source);
    EXPECT_FALSE(script.lapses_within(25s));
    EXPECT_TRUE(script.lapses_within(5s));

    uint64_t reads = 0;
    script.vm().model.on_access = [&](PageNo, Access) { ++reads; };
    script.vm().behavior.activity = Activity::work;
    script.world.run_for(2s);
    EXPECT_GT(reads, 0);
    EXPECT_TRUE(script.host.shard().status().awaits_lease());
  }
}

TEST(Lease, ARestartGetsItAtOnceFromEither) {
  for (const Source source : {Source::etcd, Source::pool}) {
    Leasing script;
    script.leave_in_reach(script.first, source);
    script.restart();
    EXPECT_TRUE(script.is_held_within(20ms));
  }
}

TEST(Lease, ARestartAloneHasNoneUntilSomebodyAnswers) {
  for (const Source source : {Source::etcd, Source::pool}) {
    Leasing script;
    script.leave_in_reach(script.first, Source::one_pool_node);
    script.restart();
    EXPECT_FALSE(script.is_held_within(60s));
    EXPECT_TRUE(script.host.shard().status().awaits_lease());
    script.first.etcd.cut_off = source != Source::etcd;
    if (source == Source::pool) script.world.fabric.mend_all();
    EXPECT_TRUE(script.is_held_within(10s));
  }
}

TEST(Lease, AnOrderStandsInForItUntilTheNextRenewal) {
  for (const bool reboots : {false, true}) {
    Leasing script;
    script.leave_in_reach(script.first, reboots ? Source::etcd : Source::nobody);
    reboots ? script.host.lose_power() : script.host.kill();
    script.host.start();
    script.world.run_for(10s);
    ASSERT_EQ(script.host.remedy(), pb::TRUST_DISK);
    ASSERT_TRUE(script.host.shard().override_start(pb::TRUST_DISK));
    ASSERT_TRUE(script.host_comes_back());
    EXPECT_FALSE(script.lapses_within(60s));
    script.first.etcd.cut_off = false;
    script.world.run_for(10s);
    script.first.etcd.cut_off = true;
    EXPECT_TRUE(script.lapses_within(30s));
  }
}

TEST(Lease, ASuspendCountsTowardsIt) {
  Leasing script;
  script.first.process.pause();
  script.world.run_for(30s);
  script.first.process.jump_clock(-30s);
  EXPECT_FALSE(script.lease().is_held());
}

// The daemon stands still at each moment of its exchanges in turn, and then reads the answers.
TEST(Lease, AnAnswerThatWasHeldUpDoesNotRenewIt) {
  for (const Source source : {Source::etcd, Source::pool}) {
    for (Duration moment = 0us; moment < 6ms; moment += 500us) {
      Leasing script;
      script.leave_in_reach(script.first, source);
      script.restart();
      script.world.run_for(moment);
      script.first.process.pause();
      script.world.run_for(1s);
      script.leave_in_reach(script.first, Source::nobody);
      script.world.run_for(29s);
      script.first.process.jump_clock(-30s);  // So that no call times out.
      script.first.process.resume();
      EXPECT_FALSE(script.is_held_within(1s));
    }
  }
}

// The first daemon is paused, with a lease that it has just renewed.
struct TakeOver : Leasing {
  TakeOver() {
    host.leave_duplicate();
    host.start();
  }
  bool successor_waits() {
    return world.run_until([&] { return host.outlasts_a_lease(); }, 20s);
  }
};

TEST(Successor, WaitsWhateverHappensToItMeanwhile) {
  const std::vector<std::function<void(TakeOver&, const Etcd::Keys&)>> faults = {
      [](TakeOver&, const auto&) {}, [](TakeOver& script, const auto&) { script.host.kill(); },
      [](TakeOver& script, const auto&) { script.host.lose_power(); },
      [](TakeOver& script, const auto&) { script.replace_disk(script.host); },
      [](TakeOver& script, const Etcd::Keys& backup) {
        script.host.lose_power();
        script.world.etcd.keys = backup;
        script.replace_disk(script.host);
      }};
  for (size_t i = 0; i < faults.size(); ++i) {
    SCOPED_TRACE(i);
    TakeOver script;
    const Etcd::Keys backup = script.world.etcd.keys;
    ASSERT_TRUE(script.successor_waits());
    script.world.run_for(2s);
    faults[i](script, backup);
    script.host.start();
    ASSERT_TRUE(script.host_comes_back()) << script.host.waiting_for();
  }
}

TEST(Successor, WaitsFromTheLastFenceOn) {
  Leasing script;
  Lease& former = script.lease();
  script.host.leave_duplicate();
  script.host.silence_duplicates();
  script.leave_in_reach(script.first, Source::pool);
  script.first.process.resume();
  script.host.start();
  // It fences etcd, and then loses the pool for longer than a lease.
  while (!script.host.waiting_for().contains("to record its start")) script.world.run_for(1us);
  script.cut_host_off_both_ways();
  EXPECT_FALSE(script.world.run_until([&] { return !former.is_held(); }, 60s));
  script.first.process.pause();
  script.world.fabric.mend_all();
  EXPECT_TRUE(script.host_comes_back()) << script.host.waiting_for();
}

TEST(Successor, FencesEtcdAgainAfterThePool) {
  TakeOver script;
  const Etcd::Keys backup = script.world.etcd.keys;
  ASSERT_TRUE(
      script.world.run_until([&] { return script.host.waiting_for().contains("to record what"); }));
  script.host.computer().etcd.cut_off = true;
  script.world.run_for(1ms);
  script.world.etcd.keys = backup;
  EXPECT_FALSE(script.host_comes_back());
  script.host.computer().etcd.cut_off = false;
  EXPECT_TRUE(script.host_comes_back()) << script.host.waiting_for();
}

TEST(Successor, ItsLaterStartsDoNotWait) {
  TakeOver script;
  ASSERT_TRUE(script.host_comes_back());
  for (int kind = 0; kind < 3; ++kind) {
    kind == 1 ? script.host.kill() : script.host.lose_power();
    if (kind == 2) script.replace_disk(script.host);
    script.host.start();
    EXPECT_TRUE(script.world.run_until([&] { return script.host.serving(); }, 10s)) << kind;
  }
}

TEST(Successor, NeedsAnOrderAndChangesNothingWithoutOne) {
  for (const bool has_copy : {false, true}) {
    Leasing script;
    script.world.run_for(2s);
    ShardOptions options = script.host.options_for_this_start();
    options.host_machine.id = MachineId{2};
    Computer other(script.world, script.host.name(), script.first.disk.size());
    if (has_copy) other.disk.restore(script.first.disk.durable());
    other.process.on_halt = [] {};
    Shard shard(other.machine(), options, {[](const VmBackends&) {}, [](SwapSpace&) {}});
    Scope scope;
    scope.spawn([](Shard& started) -> Task<> { EXPECT_TRUE(co_await started.start()); }(shard));
    EXPECT_FALSE(script.lapses_within(60s));
    EXPECT_THAT(other.process.halted().value_or(""),
                testing::ContainsRegex("last ran on another machine.*--take-over.*old pages"));
    other.kill();
    script.heal_and_read();
  }
}

TEST(Clone, WaitsLikeAnyOtherSuccessor) {
  Leasing script;
  script.host.runs_on_clones = true;
  script.host.leave_duplicate();
  script.host.start();
  EXPECT_TRUE(script.world.run_until([&] { return script.host.outlasts_a_lease(); }, 20s));
  EXPECT_TRUE(script.host_comes_back()) << script.host.waiting_for();
}

TEST(Clone, ARebootWaitsOnceAndNeedsNoOrder) {
  Leasing script;
  script.host.lose_power();
  ++script.host.kernel_boots;
  script.host.start();
  EXPECT_FALSE(script.world.run_until([&] { return script.host.serving(); }, 33s));
  ASSERT_TRUE(script.host_comes_back()) << script.host.waiting_for();
  script.host.kill();
  script.host.start();
  EXPECT_TRUE(script.world.run_until([&] { return script.host.serving(); }, 1s));
  script.heal_and_read();
}

TEST(Clone, TheFirstMachineWaitsForItThoughEtcdHasForgottenIt) {
  Leasing script;
  const Etcd::Keys backup = script.world.etcd.keys;
  script.host.lose_power();
  ++script.host.kernel_boots;
  script.host.start();
  ASSERT_TRUE(script.host_comes_back());
  script.host.lose_power();
  script.world.etcd.keys = backup;
  script.replace_disk(script.host);
  --script.host.kernel_boots;
  script.host.start();
  EXPECT_TRUE(script.world.run_until([&] { return script.host.outlasts_a_lease(); }, 20s));
}

// The first machine has not rebooted, and its service manager starts the daemon again.
TEST(Clone, TheMachineThatItReplacedNeedsAnOrder) {
  Leasing script;
  const ShardOptions options = script.host.options_for_this_start();
  Computer replaced(script.world, script.host.name(), script.first.disk.size());
  replaced.disk.restore(script.first.disk.durable());
  script.host.lose_power();
  ++script.host.kernel_boots;
  script.host.start();
  ASSERT_TRUE(script.host_comes_back());

  replaced.process.on_halt = [] {};
  Shard shard(replaced.machine(), options, {[](const VmBackends&) {}, [](SwapSpace&) {}});
  Scope scope;
  scope.spawn([](Shard& started) -> Task<> { EXPECT_TRUE(co_await started.start()); }(shard));
  EXPECT_FALSE(script.lapses_within(60s));
  EXPECT_THAT(replaced.process.halted().value_or(""), testing::HasSubstr("was replaced"));
  replaced.kill();
  script.heal_and_read();
}

}  // namespace
}  // namespace tierswap::sim
