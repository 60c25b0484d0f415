// A host restarts while it does not reach both etcd and the pool, on a disk that is current or has
// gone back with its rollback marker. See host/ledger/timeline.h.
#include <gmock/gmock.h>

#include "registry/signatures.h"
#include "sim/run/test_script.h"

namespace tierswap::sim {
namespace {

enum class Reach : uint8_t { nobody, etcd, pool, both };

struct Restarts : Script {
  explicit Restarts(uint64_t seed = 1) : Script(seed) {
    computer.process.on_halt = [] {};
    world.run_for(2s);
    cluster.end_fault_free_period();
  }

  void reach(Reach whom) {
    computer.etcd.cut_off = whom == Reach::nobody || whom == Reach::pool;
    whom == Reach::pool || whom == Reach::both ? world.fabric.mend_all() : cut_host_off_both_ways();
  }
  void restart() {
    host.kill();
    host.start();
    ASSERT_TRUE(host_comes_back()) << host.waiting_for();
  }
  CommitCounter counter() const {
    return computer.rollback_marker.read().value_or(CommitCounter{});
  }
  void change(PageNo page) {
    const Result<> written = world.run(write(page, 10s));
    ASSERT_TRUE(written) << written.error().message << "; the page is local: "
                         << host.shard().location_of(vm().model.id(), page).is_local();
  }
  // Like a memory guest's swap-out, this needs no other node.
  void change_alone(PageNo page) {
    vm().space()->record_as_memory();
    change(page);
  }

  // Puts the disk and the marker back to before `lost`, and returns the counter that they had.
  // Nobody is in reach afterwards.
  CommitCounter go_back_after(const std::function<void()>& lost) {
    const Image disk = computer.disk.durable();
    const CommitCounter marker = counter();
    lost();
    host.kill();
    const CommitCounter reached = counter();
    computer.disk.restore(disk);
    computer.rollback_marker.counter = marker;
    cluster.note_lost_disk(host);
    reach(Reach::nobody);
    return reached;
  }
  void restart_until_past(CommitCounter lost) {
    while (counter() <= lost && !testing::Test::HasFailure()) restart();
  }
  // With everybody in reach. A daemon that stops is started again.
  void settle() {
    reach(Reach::both);
    for (PoolServer* server : cluster.pool()) server->computer().etcd.cut_off = false;
    host.start();
    for (int stops = 0; stops < 2; ++stops) {
      if (!world.run_until([&] { return computer.process.halted().has_value(); }, 6s)) break;
      host.kill();
      host.start();
    }
  }
  void expect_recovery() {
    cluster.note_lost_disk(host);  // With the local pages that it has written since.
    settle();
    ASSERT_TRUE(host_comes_back()) << host.waiting_for();
    heal_and_read();
    EXPECT_THAT(pages_where(&PageLocation::is_lost), testing::Not(testing::IsEmpty()));
  }
  void expect_no_loss() {
    settle();
    ASSERT_TRUE(host_comes_back()) << host.waiting_for();
    ASSERT_THAT(pages_where(&PageLocation::is_lost), testing::IsEmpty());
    read_everything();
  }
  // The model objects to a stale page if the host serves instead.
  void expect_unprovable_pool_pages() {
    settle();
    if (host_comes_back()) read_everything();
    ASSERT_THAT(host.waiting_for(), testing::HasSubstr("has served from an old copy"));
    host.lose_power();
    host.start();
    ASSERT_TRUE(world.run_until([&] { return host.remedy() == pb::DISCARD_PAGES; }, 20s));
    ASSERT_TRUE(host.shard().override_start(pb::DISCARD_PAGES));
    ASSERT_TRUE(host_comes_back());
    EXPECT_EQ(pages_where(&PageLocation::is_lost).size(), vm().model.pages.size());
  }
  void cut_pool_off_from_etcd() {
    for (PoolServer* server : cluster.pool()) server->computer().etcd.cut_off = true;
  }

  Computer& computer = host.computer();
  const std::vector<PageNo> local = pages_where(&PageLocation::is_local);
  const std::vector<PageNo> pooled = pages_where(&PageLocation::in_pool);
};

// The host has run elsewhere since, and an old copy of that disk is brought to the first machine.
TEST(MarkerFromAnotherDisk, ConfirmsNoOldDiskOfALaterIncarnation) {
  Restarts script;
  const CommitCounter left_behind = script.counter();
  script.host.lose_power();
  script.restart();
  script.go_back_after([&] { script.change(script.local[0]); });
  script.computer.rollback_marker.counter = left_behind;
  script.host.start();
  EXPECT_FALSE(script.host_comes_back());
  script.expect_recovery();
}

// The old disk's catalog lists the page that the lost write took out of the pool.
TEST(OldDiskOnABranch, ReplacesNoNewerCatalogBeforeItIsFoundOut) {
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    Restarts script(seed);
    script.restart_until_past(script.go_back_after([&] { script.change(script.pooled[0]); }));
    script.reach(Reach::pool);
    script.world.run_for(5s);
    script.expect_recovery();
  }
}

TEST(OldDiskOnABranch, WaitsOnceEveryWitnessOfTheLostWriteHasLostItsDisk) {
  Restarts script;
  const CommitCounter lost = script.go_back_after([&] {
    script.reach(Reach::pool);
    script.change(script.local[0]);
  });
  script.reach(Reach::etcd);
  script.restart_until_past(lost);
  for (int runs = 0; runs < 3; ++runs) {
    script.change(script.local[1]);
    script.world.run_for(3s);
    script.restart();
  }
  script.host.lose_power();
  for (size_t i = 0; i < 3; ++i) {
    script.replace_disk(script.node(i));
    script.world.run_for(30s);
  }
  script.settle();
  EXPECT_FALSE(script.host_comes_back());
  EXPECT_THAT(script.host.waiting_for(), testing::StartsWith("an operator"));
}

TEST(OldDiskOnABranch, IsFoundOutIfThePoolMissedTheWriteAndReturnsFirst) {
  Restarts script;
  script.cut_pool_off_from_etcd();
  script.restart_until_past(script.go_back_after([&] {
    script.reach(Reach::etcd);
    script.change(script.local[0]);
  }));
  script.reach(Reach::pool);
  script.change(script.local[1]);
  script.expect_unprovable_pool_pages();
}

// The other history has moved the page to the pool, and this one overwrites it as a local page.
TEST(OldDiskOnABranch, DoesNotRecoverAPageThatItHasOverwrittenItself) {
  Restarts script;
  std::vector<PageNo> moved;
  const Etcd::Keys backup = script.world.etcd.keys;
  script.go_back_after([&] {
    for (const PageNo page : script.pooled) script.change(page);
    script.world.run_for(5s);
    std::ranges::set_intersection(script.local, script.pages_where(&PageLocation::in_pool),
                                  std::back_inserter(moved));
  });
  ASSERT_FALSE(moved.empty());
  script.world.etcd.keys = backup;
  script.reach(Reach::etcd);
  script.restart();
  script.change(moved[0]);
  script.expect_unprovable_pool_pages();
}

TEST(OldDiskOnABranch, IsFoundOutThoughItsOwnLastChangeHasTheCounterOfTheLostOne) {
  Restarts script;
  script.change_alone(script.local[0]);
  const CommitCounter lost = script.go_back_after([&] {
    for (int writes = 0; writes < 10; ++writes) script.change(script.local[0]);
    script.world.run_for(2s);
  });
  script.restart();
  while (script.counter() < lost) script.change(script.local[1]);
  ASSERT_EQ(script.counter().last_change(), lost.last_change());
  script.host.kill();
  script.expect_recovery();
}

// The run on the empty disk takes the old disk's last change from the marker, and records that.
TEST(OldDiskOnABranch, IsFoundOutAfterARunOnAnEmptyDisk) {
  for (const Reach knows : {Reach::etcd, Reach::pool}) {
    Restarts script;
    script.change_alone(script.local[0]);
    script.world.run_for(2s);
    const CommitCounter lost = script.go_back_after([&] {
      script.reach(knows);
      script.change(script.local[0]);
      script.world.run_for(2s);
    });
    script.restart_until_past(lost);
    script.change(script.local[1]);
    script.host.kill();
    const Image old = script.computer.disk.durable();
    script.computer.disk.restore({});
    script.reach(Reach::both);
    script.restart();
    script.host.kill();
    script.computer.disk.restore(old);
    script.expect_recovery();
  }
}

// Both histories are on one branch, and only their runs differ.
TEST(OldDiskOnABranch, IsFoundOutIfItWentBackWithinItsBranch) {
  Restarts script;
  script.reach(Reach::etcd);
  script.restart();
  script.change_alone(script.local[0]);
  const CommitCounter lost = script.go_back_after([&] {
    script.change(script.local[0]);
    script.world.run_for(2s);
  });
  script.restart_until_past(lost);
  script.change(script.local[1]);
  script.expect_recovery();
}

// The pool copies the old disk's changes from etcd before the host can ask it.
void pass_with_etcd_alone(Restarts& script, CommitCounter lost) {
  script.reach(Reach::etcd);
  script.restart();
  do script.change(script.local[1]);
  while (script.counter() <= lost && !testing::Test::HasFailure());
  script.world.run_for(5s);
}

TEST(OldDiskOnABranch, IsFoundOutIfOnlyThePoolKnowsOfAWriteWithinItsBranch) {
  for (const Reach before : {Reach::nobody, Reach::etcd, Reach::pool}) {
    for (const Reach at_start : {Reach::nobody, Reach::pool}) {
      Restarts script;
      script.reach(before);
      script.restart();
      script.change_alone(script.local[0]);
      script.host.kill();
      const CommitCounter lost = script.go_back_after([&] {
        script.reach(at_start);
        script.restart();
        script.reach(Reach::pool);
        script.change(script.local[0]);
        script.world.run_for(3s);
      });
      pass_with_etcd_alone(script, lost);
      script.expect_unprovable_pool_pages();
    }
  }
}

// Neither history has the pool's opinion, so they are on one branch.
TEST(OldDiskOnABranch, IsFoundOutIfEtcdForgetsAWriteWithinItsBranch) {
  Restarts script;
  script.reach(Reach::etcd);
  script.restart();
  script.change(script.local[0]);
  script.host.kill();
  const Etcd::Keys backup = script.world.etcd.keys;
  const CommitCounter lost = script.go_back_after([&] {
    script.restart();
    script.change(script.local[0]);
    script.world.run_for(5s);
  });
  script.world.etcd.keys = backup;
  pass_with_etcd_alone(script, lost);
  script.expect_unprovable_pool_pages();
}

TEST(OldDiskOnABranch, AMereCopyOfItCostsNoPoolPage) {
  for (const Reach whom : {Reach::etcd, Reach::pool}) {
    Restarts script;
    script.reach(whom);
    script.restart();
    script.change(script.local[0]);
    const Image copy = script.computer.disk.durable();
    script.change(script.local[0]);
    script.replace_disk(script.host, copy);
    script.expect_recovery();
  }
}

// A step is a commit or a write to etcd. False if the host comes to rest before the last of them.
bool run_for_steps(Restarts& script, int steps) {
  const auto state = [&] {
    return std::pair(script.counter(), script.world.etcd.keys.at("disks/host/0"));
  };
  for (int step = 0; step < steps; ++step) {
    const auto before = state();
    for (const Time end = script.world.now() + 1500ms; state() == before;) {
      if (script.world.now() > end) return false;
      script.world.run_for(100us);
    }
  }
  return true;
}

class InterruptedBranch : public testing::TestWithParam<std::tuple<Reach, bool>> {
 protected:
  // Plays `story` for each step of a start, which ends in a kill or a loss of power.
  static void sweep(const std::function<void(Restarts&, const std::function<void()>&)>& story) {
    for (const bool reboots_first : {false, true}) {
      bool has_more = true;
      for (int steps = 0; has_more && steps < 10 && !HasFailure(); ++steps) {
        SCOPED_TRACE(testing::Message() << "step " << steps << ", reboot " << reboots_first);
        Restarts script(steps);
        story(script, [&] {
          reboots_first ? script.host.lose_power() : script.host.kill();
          script.reach(Reach::both);
          script.host.start();
          has_more = run_for_steps(script, steps);
          std::get<bool>(GetParam()) ? script.host.lose_power() : script.host.kill();
        });
      }
    }
  }
};
INSTANTIATE_TEST_SUITE_P(ReachAndPowerLoss, InterruptedBranch,
                         testing::Combine(testing::Values(Reach::nobody, Reach::etcd, Reach::pool),
                                          testing::Bool()));

TEST_P(InterruptedBranch, ACurrentDiskKeepsEveryPage) {
  sweep([](Restarts& script, const auto& interrupted_start) {
    script.reach(std::get<Reach>(GetParam()));
    for (int runs = 0; runs < 3; ++runs) {
      script.restart();
      if (runs != 1) script.change_alone(script.pages_where(&PageLocation::is_local).at(runs));
      script.world.run_for(1500ms);
    }
    interrupted_start();
    script.expect_no_loss();
  });
}

// The lost write is known only to a source that the old disk does not reach.
TEST_P(InterruptedBranch, AnOldDiskIsFoundOut) {
  sweep([](Restarts& script, const auto& interrupted_start) {
    const Reach whom = std::get<Reach>(GetParam());
    if (whom != Reach::etcd) script.cut_pool_off_from_etcd();
    script.change_alone(script.local[0]);
    script.world.run_for(2s);
    const CommitCounter lost = script.go_back_after([&] {
      script.reach(whom == Reach::etcd ? Reach::pool : Reach::etcd);
      script.change(script.local[0]);
      script.world.run_for(2s);
    });
    script.computer.port.reset_connections();  // Or what the cut holds back would tell the pool.
    script.reach(whom);
    script.restart_until_past(lost);
    if (HasFailure()) return;
    // Another page, which has not moved to the pool meanwhile.
    script.change(script.pages_where(&PageLocation::is_local).at(1));
    script.world.run_for(1500ms);
    interrupted_start();
    whom == Reach::nobody ? script.expect_recovery() : script.expect_unprovable_pool_pages();
  });
}

TEST(CurrentDiskOnABranch, KeepsEveryPageThroughMoreRunsThanItRemembers) {
  Restarts script;
  script.reach(Reach::pool);
  script.restart();
  script.change(script.local[0]);
  script.reach(Reach::etcd);
  script.cut_pool_off_from_etcd();
  for (int runs = 0; runs < 40; ++runs) {
    script.restart();
    script.change(script.local[0]);
  }
  script.expect_no_loss();
}

// The sources come and go, and the daemon ends at any moment.
TEST(CurrentDiskOnABranch, KeepsEveryPageWhateverItReaches) {
  for (uint64_t seed = 1; seed <= 10 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Restarts script(seed);
    Random& random = script.world.random();
    script.change_alone(script.local[0]);
    for (int turns = 0; turns < 40; ++turns) {
      const auto whom = static_cast<Reach>(random.below(4));
      script.reach(whom);
      if (random.chance(0.5)) random.chance(0.1) ? script.host.lose_power() : script.host.kill();
      script.host.start();
      script.world.run_for(random.spread(100us, 5s));
      ASSERT_FALSE(script.computer.process.halted());
      if (!script.host.serving() || !random.chance(0.5)) continue;
      // A page that has moved to the pool since the set-up cannot be changed without it.
      const auto pages = whom == Reach::pool || whom == Reach::both
                             ? script.local
                             : script.pages_where(&PageLocation::is_local);
      script.change(random.pick(pages));
    }
    script.expect_no_loss();
  }
}

TEST(CurrentDiskOnABranch, OverwritesPoolPagesWithTwoNodesOfFive) {
  Restarts script;
  const std::array added{&script.cluster.add_pool_node(), &script.cluster.add_pool_node()};
  for (PoolServer* node : added) node->start();
  script.world.run_for(10s);
  for (size_t i = 0; i < 3; ++i) script.node(i).kill();
  script.restart();
  script.change(script.pooled[0]);
  script.heal_and_read();
}

// Nodes that have rebooted without etcd answer pings, but cannot confirm the disk.
TEST(CurrentDiskOnABranch, RefusesAWriteWhileNobodyCanConfirmIt) {
  Restarts script;
  script.world.etcd.down = true;
  for (size_t i = 0; i < 2; ++i) {
    script.node(i).lose_power();
    script.node(i).start();
  }
  script.world.run_for(3s);
  script.restart();
  script.world.run_for(3s);
  std::optional<Result<>> answer;
  const auto write = [](Restarts& script, std::optional<Result<>>& answer) -> Task<> {
    answer = co_await script.write(script.local[0]);
  };
  Scope scope;
  scope.spawn(write(script, answer));
  ASSERT_TRUE(script.world.run_until([&] { return answer.has_value(); }, 10s));
  EXPECT_FALSE(answer->has_value());
  script.world.etcd.down = false;
  script.change(script.local[0]);
  script.expect_no_loss();
}

// A machine that is put back with its memory has a daemon that is running. Here it is a second one
// that has stood still since the snapshot. It does not start, so no rule for a start can stop it.
// Its clients have gone back with it, and must find what they had written by then.
TEST(DaemonThatIsPutBack, GivesItsClientsTheirOwnPagesAndTakesNoNewOneAfterALease) {
  Script script;
  CheckedSpace& checked = dynamic_cast<CheckedSpace&>(*script.vm().space());
  SwapSpace& space = checked.unchecked().space;
  const Lease& lease = checked.lease();
  const std::vector<PageNo> local = script.pages_where(&PageLocation::is_local);
  std::map<PageNo, Version> written;
  for (const PageNo page : local)
    written[page] = script.world.run(space.swap_in(page, Need::read))->version;
  Computer& snapshot = script.host.leave_duplicate();
  script.host.silence_duplicates();
  script.heal_and_read();
  ASSERT_TRUE(script.world.run(script.write(local.front())));
  script.host.lose_power();

  snapshot.etcd.cut_off = true;
  for (PoolServer* server : script.cluster.pool()) {
    script.world.fabric.cut(snapshot.port, server->computer().port);
    script.world.fabric.cut(server->computer().port, snapshot.port);
  }
  snapshot.process.resume();
  for (const auto& [page, version] : written)
    EXPECT_EQ(script.world.run(space.swap_in(page, Need::read))->version, version) << page;
  EXPECT_FALSE(script.world.run_until([&] { return lease.is_held(); }, 60s));
}

// The host reaches only etcd, which records each write .
struct ThroughEtcd : Restarts {
  ThroughEtcd() {
    reach(Reach::etcd);
    change_and_rest();
  }

  void change_and_rest() {
    change(local[0]);
    world.run_for(5s);
  }
  void etcd_outages(int count) {
    for (int i = 0; i < count; ++i) {
      reach(Reach::nobody);
      world.run_for(5s);
      reach(Reach::etcd);
      change_and_rest();
    }
  }
  // In the next commit, which is then durable, but has no seal.
  void lose_power_before_a_seal() {
    std::optional<Image> unsealed;
    Image so_far = computer.disk.durable();
    const auto observe = computer.disk.on_write;
    computer.disk.on_write = [&](const NvmWrite& write) {
      if (write.offset == 0 && !unsealed) unsealed = so_far;
      so_far.write(write.offset, write.data);
      observe(write);
    };
    change(local[1]);
    computer.disk.on_write = observe;
    host.lose_power();
    ASSERT_TRUE(unsealed);
    computer.disk.restore(*unsealed);
  }
};

TEST(CurrentDiskThatReboots, KeepsEveryPageAfterAnyNumberOfOutagesOfEtcd) {
  for (const int outages : {0, 1, 20, 70}) {
    ThroughEtcd script;
    script.etcd_outages(outages);
    script.change_and_rest();
    script.host.lose_power();
    script.expect_no_loss();
  }
}

// The commit was sealed and recorded after all, and this is a copy of the disk from just before.
TEST(CurrentDiskThatReboots, KeepsEveryPageIfOnlyTheSealOfItsLastChangeIsMissing) {
  for (const Reach whom : {Reach::etcd, Reach::pool, Reach::both}) {
    ThroughEtcd script;
    script.reach(whom);
    script.world.run_for(5s);
    script.lose_power_before_a_seal();
    script.expect_no_loss();
  }
}

TEST(CurrentDiskThatReboots, KeepsEveryPageWhoeverHasItsLastChange) {
  for (const Reach whom : {Reach::etcd, Reach::pool, Reach::both}) {
    for (const Duration pause : {Duration(0s), Duration(2s)}) {
      Restarts script;
      script.reach(whom);
      for (int i = 0; i < 3; ++i) script.change(script.local[0]);
      script.world.run_for(pause);
      script.host.lose_power();
      script.expect_no_loss();
    }
  }
}

}  // namespace
}  // namespace tierswap::sim
