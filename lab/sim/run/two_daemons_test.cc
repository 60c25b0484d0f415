// Two daemons of one host run on two machines, on copies of one disk, while etcd is restored.
#include <gtest/gtest.h>

#include "admin/removal.h"
#include "sim/run/test_known_bug.h"
#include "sim/run/test_script.h"

namespace tierswap::sim {
namespace {

// The script's own host is the second daemon. The model knows nothing of the first.
struct TwoMachines : Script {
  explicit TwoMachines(size_t pool_nodes = 3, double overbook = 1)
      : Script(1, overbook), pool(grow_pool_to(pool_nodes)) {
    host.kill();
    host.computer().process.on_halt = [] {};
    first.process.on_halt = [] {};
  }

  std::vector<PoolServer*> grow_pool_to(size_t nodes) {
    while (cluster.pool().size() < nodes) {
      cluster.add_pool_node().start();
      world.run_for(10s);
    }
    return cluster.pool();
  }
  void start_first() {
    first.boot();
    shard.emplace(first.machine(), options,
                  Shard::Callbacks{[this](const VmBackends& vm) {
                                     space = &vm.space();
                                     lease = &vm.disk.lease;
                                   },
                                   [](SwapSpace&) {}});
    starting.spawn([](Shard& started) -> Task<> { EXPECT_TRUE(co_await started.start()); }(*shard));
  }
  void start_first_and_trust_its_disk() {
    start_first();
    const auto asks = [&] { return shard->status().waiting_for().starts_with("an operator"); };
    ASSERT_TRUE(world.run_until(asks, 20s)) << shard->status().waiting_for();
    ASSERT_TRUE(shard->override_start(pb::TRUST_DISK));
  }
  void cut_first_off_from_pool() {
    for (PoolServer* server : cluster.pool()) {
      world.fabric.cut(first.port, server->computer().port);
      world.fabric.cut(server->computer().port, first.port);
    }
  }
  void expect_second_to_show_a_free_by_first() {
    const bool is_freed = world.run(space->free({page, 1}, first.process.now() + 5s)).has_value();
    cluster.note_lost_disk(host);
    host.computer().process.resume();
    if (!is_freed || !host_comes_back()) return;
    const Result<SwappedIn> read = world.run(vm().space()->swap_in(page, Need::read));
    EXPECT_FALSE(read && read->version != Version{}) << "the second daemon lacks the free";
  }

  const std::vector<PoolServer*> pool;
  const PageNo page = pages_where(&PageLocation::is_local).front();
  const ShardOptions options = host.options_for_this_start();
  Computer& first = host.leave_duplicate();
  SwapSpace* space = nullptr;
  Lease* lease = nullptr;
  std::optional<Shard> shard;
  Scope starting;
};

// Nothing that the first daemon reaches knows of the second any more.
TEST(TwoDaemons, TheFirstTakesNoChangeThoughEtcdHasForgottenTheSecond) {
  TwoMachines script;
  script.first.kill();
  script.start_first();
  script.world.run_for(2s);
  const Etcd::Keys backup = script.world.etcd.keys;
  script.cut_first_off_from_pool();
  script.first.process.pause();
  script.host.start();
  ASSERT_TRUE(script.host_comes_back());
  script.host.computer().process.pause();
  script.world.etcd.restore(backup);
  script.first.process.resume();
  script.expect_second_to_show_a_free_by_first();
}

// Of five pool nodes, the first daemon reaches two and the second has fenced the other three.
TEST(TwoDaemons, TheFirstDeletesNoPoolPageThoughEtcdHasForgottenTheSecond) {
  TwoMachines script(5);
  World& world = script.world;
  script.first.kill();
  script.host.forget_duplicates();
  script.start_first();
  world.run_for(3s);
  const Etcd::Keys backup = world.etcd.keys;
  const std::vector<PoolServer*> pool = script.pool;
  const auto part = [&](Computer& one, Computer& other) {
    world.fabric.cut(one.port, other.port);
    world.fabric.cut(other.port, one.port);
  };
  for (const size_t near : {0, 1}) part(script.host.computer(), pool[near]->computer());
  for (const size_t far : {2, 3, 4}) part(script.first, pool[far]->computer());
  for (const size_t near : {0, 1}) {
    for (const size_t far : {2, 3, 4}) part(pool[near]->computer(), pool[far]->computer());
  }
  for (PoolServer* server : pool) server->computer().etcd.cut_off = true;
  script.first.process.pause();
  script.host.computer().disk.restore(script.first.disk.durable());
  script.host.start();
  ASSERT_TRUE(script.host_comes_back()) << script.host.waiting_for();
  script.host.computer().process.pause();
  world.etcd.keys = backup;
  script.first.process.resume();

  const auto used = [&] { return pool[0]->status().used_bytes() + pool[1]->status().used_bytes(); };
  const auto before = used();
  const auto pages = static_cast<uint32_t>(script.vm().model.pages.size());
  std::ignore = world.run(script.space->free({0, pages}, script.first.process.now() + 5s));
  world.run_for(5s);
  EXPECT_GE(used(), before);
}

// Both daemons hold the same disk. The first is paused, and will reach only the `near` nodes.
struct SplitBetweenTwoMachines : TwoMachines {
  SplitBetweenTwoMachines(size_t pool_nodes, size_t near, double overbook = 1)
      : TwoMachines(pool_nodes, overbook), near(pool.begin(), pool.begin() + near) {
    first.kill();
    host.forget_duplicates();
    start_first();
    world.run_for(3s);
    backup = world.etcd.keys;
    for (PoolServer* server : pool) {
      if (std::ranges::count(this->near, server) == 0) part(first, server->computer());
    }
    first.process.pause();
    host.computer().disk.restore(first.disk.durable());
  }

  void part(Computer& one, Computer& other) {
    world.fabric.cut(one.port, other.port);
    world.fabric.cut(other.port, one.port);
  }
  void hide_from_second(PoolServer& server) {
    part(host.computer(), server.computer());
    server.computer().etcd.cut_off = true;
  }
  void wake_first_after_a_restore() {
    for (PoolServer* server : pool) server->computer().etcd.cut_off = true;
    host.computer().process.pause();
    world.run_for(1s);  // For its calls that are on their way to etcd.
    world.etcd.keys = backup;
    first.process.resume();
  }
  uint64_t used_near_first() const {
    uint64_t used = 0;
    for (const PoolServer* server : near) used += server->status().used_bytes();
    return used;
  }
  void expect_first_to_delete_nothing() {
    const uint64_t before = used_near_first();
    const auto pages = static_cast<uint32_t>(vm().model.pages.size());
    std::ignore = world.run(space->free({0, pages}, first.process.now() + 5s));
    world.run_for(5s);
    EXPECT_GE(used_near_first(), before);
  }

  const std::vector<PoolServer*> near;
  Etcd::Keys backup;
};

// The tiers are full, so the first daemon would put new pages into the gaps that it has made.
TEST(TwoDaemons, NorDoesItRefillTheirGaps) {
  SplitBetweenTwoMachines script(5, 2, 8);
  for (PoolServer* server : script.near) {
    script.hide_from_second(*server);
    for (const size_t far : {2, 3, 4})
      script.part(script.pool[far]->computer(), server->computer());
  }
  script.host.start();
  ASSERT_TRUE(script.host_comes_back()) << script.host.waiting_for();
  const std::vector<PageNo> in_pool = script.pages_where(&PageLocation::in_pool);
  const std::vector<PageNo> unwritten = script.pages_where(&PageLocation::is_zero);
  script.wake_first_after_a_restore();

  World& world = script.world;
  world.run_for(3s);
  const auto deadline = [&] { return script.first.process.now() + 5s; };
  for (size_t i = 0; i < in_pool.size(); i += 2)
    ASSERT_TRUE(world.run(script.space->free({in_pool[i], 1}, deadline())));
  for (size_t i = 0; i < 100; ++i) {
    const PackedPage contents = pack(contents_of(draw_content(world.random(), 1)));
    std::ignore = world.run(script.space->swap_out(unwritten.at(i), contents, deadline()));
  }
  script.first.kill();
  world.fabric.mend_all();
  script.host.computer().process.resume();
  for (const PageNo page : in_pool)
    ASSERT_TRUE(world.run(script.vm().space()->swap_in(page, Need::read))) << page;
}

// The second daemon has fenced three of four nodes, and so one of the first daemon's two.
TEST(TwoDaemons, NorDoesItDeleteAnyIfItReachesHalfOfThePool) {
  SplitBetweenTwoMachines script(4, 2);
  script.hide_from_second(*script.near[0]);
  script.host.start();
  ASSERT_TRUE(script.host_comes_back()) << script.host.waiting_for();
  script.wake_first_after_a_restore();
  const uint64_t before = script.used_near_first();
  script.starting.spawn([](SwapSpace& space, uint32_t pages, Time deadline) -> Task<> {
    std::ignore = co_await space.free({0, pages}, deadline);
  }(*script.space, script.vm().model.pages.size(), script.first.process.now() + 5s));
  script.world.run_for(10s);
  EXPECT_GE(script.used_near_first(), before);
}

// The other two are a majority once one of the first daemon's nodes is retired. But etcd forgets
// that as well, and the first daemon still counts the node.
TEST(TwoDaemons, NorIfOneNodeOfThatHalfHasBeenRetiredMeanwhile) {
  SplitBetweenTwoMachines script(4, 2);
  for (PoolServer* server : script.near) {
    script.hide_from_second(*server);
    script.part(script.cluster.admin, server->computer());
    for (const size_t far : {2, 3}) script.part(script.pool[far]->computer(), server->computer());
  }
  Computer& admin = script.cluster.admin;
  Removal removal(admin.process, admin.port, admin.etcd);
  script.near[0]->expect_retirement();
  ASSERT_TRUE(script.world.run(removal.remove_pool_node({.id = 0, .force = true})));
  script.world.run_for(5s);
  script.host.start();
  if (!script.host_comes_back()) {
    script.host.lose_power();  // Its disk has now heard of the retirement.
    script.host.start();
  }
  if (script.host_comes_back()) {
    script.wake_first_after_a_restore();
    script.expect_first_to_delete_nothing();
  } else {
    script.world.fabric.mend_all();
    EXPECT_TRUE(script.host_comes_back()) << script.host.waiting_for();
  }
}

struct Halves : SplitBetweenTwoMachines {
  Halves() : SplitBetweenTwoMachines(4, 2) {}
  void retire_node_0() {
    for (PoolServer* server : near) {
      hide_from_second(*server);
      part(cluster.admin, server->computer());
      for (const size_t far : {2, 3}) part(pool[far]->computer(), server->computer());
    }
    Removal removal(cluster.admin.process, cluster.admin.port, cluster.admin.etcd);
    near[0]->expect_retirement();
    ASSERT_TRUE(world.run(removal.remove_pool_node({.id = 0, .force = true})));
    world.run_for(5s);
  }
};

TEST(TwoDaemons, NorIfThatNodeHasBeenReplaced) {
  Halves script;
  script.retire_node_0();
  PoolServer& added = script.cluster.add_pool_node();
  for (PoolServer* server : script.near) script.part(added.computer(), server->computer());
  script.part(added.computer(), script.first);
  added.start();
  script.world.run_for(15s);
  script.host.start();
  ASSERT_TRUE(script.host_comes_back()) << script.host.waiting_for();
  added.computer().etcd.cut_off = true;
  script.wake_first_after_a_restore();
  script.expect_first_to_delete_nothing();
}

TEST(TwoDaemons, NorIfTheSharedNodeRebootsOnAnOldDisk) {
  Halves script;
  PoolServer& shared = *script.near[1];
  const Image old = shared.computer().disk.durable();
  script.hide_from_second(*script.near[0]);
  for (const size_t other : {1, 2, 3})
    script.part(script.pool[other]->computer(), script.near[0]->computer());
  script.host.start();
  ASSERT_TRUE(script.host_comes_back()) << script.host.waiting_for();
  script.host.computer().process.pause();
  shared.lose_power();
  script.world.fabric.mend_all();
  for (const size_t far : {2, 3}) {
    script.pool[far]->computer().etcd.cut_off = true;
    script.part(script.pool[far]->computer(), script.first);
    for (PoolServer* near : script.near)
      script.part(script.pool[far]->computer(), near->computer());
  }
  for (PoolServer* near : script.near) script.part(script.host.computer(), near->computer());
  script.world.run_for(1s);
  script.world.etcd.keys = script.backup;
  script.near[0]->computer().etcd.cut_off = false;
  script.replace_disk(shared, old);
  script.world.run_for(3s);
  script.first.process.resume();
  script.world.run_for(3s);
  script.expect_first_to_delete_nothing();
}

// The restore comes between the two starts, so both take one incarnation. The first daemon loses
// the pool before that has a counter of its run. Either may draw the higher epoch.
TEST(TwoDaemons, NorIfBothHaveBeenIssuedOneIncarnation) {
  for (uint64_t draws = 0; draws < 8; ++draws) {
    TwoMachines script;
    for (uint64_t i = 0; i < draws; ++i)
      script.world.run_for(script.world.random().spread(1ms, 1s));
    script.first.lose_power();
    const Etcd::Keys backup = script.world.etcd.keys;
    for (PoolServer* server : script.cluster.pool()) server->computer().etcd.cut_off = true;
    script.host.start();
    while (!script.host.waiting_for().contains("to record its start")) script.world.run_for(1us);
    script.cut_host_off_both_ways();
    script.world.run_for(100ms);
    script.host.computer().process.pause();
    script.world.etcd.restore(backup);
    script.start_first_and_trust_its_disk();
    while (!script.shard->status().waiting_for().contains("what it has in the pool"))
      script.world.run_for(1us);
    const std::optional<CommitCounter> before = script.first.rollback_marker.counter;
    while (script.first.rollback_marker.counter == before) script.world.run_for(1us);
    script.world.fabric.mend_all();
    script.cut_first_off_from_pool();
    ASSERT_TRUE(script.world.run_until([&] { return script.space != nullptr; }, 20s));
    script.expect_second_to_show_a_free_by_first();
  }
}

// The same, but the first has had its roll call, so etcd alone records its free.
TEST(TwoDaemons, TheSecondStopsIfItsIncarnationWasIssuedAgainDuringItsStart) {
  for (uint64_t draws = 0; draws < 8; ++draws) {
    TwoMachines script;
    script.world.run_for(draws * 10ms);
    script.first.lose_power();
    const Etcd::Keys backup = script.world.etcd.keys;
    script.host.start();
    while (!script.host.computer().rollback_marker.counter) script.world.run_for(1us);
    script.host.computer().process.pause();
    script.world.etcd.restore(backup);
    script.start_first_and_trust_its_disk();
    script.world.run_for(45s);
    ASSERT_NE(script.space, nullptr);
    script.cut_first_off_from_pool();
    ASSERT_TRUE(
        script.world.run(script.space->free({script.page, 1}, script.first.process.now() + 5s)));
    script.host.computer().process.resume();
    EXPECT_FALSE(script.host_comes_back());
    EXPECT_FALSE(script.first.process.halted());
  }
}

// The first machine's daemon was stopped for the move. That machine has not rebooted, so its
// rollback marker still confirms its disk.
struct StoppedForAMove : TwoMachines {
  StoppedForAMove() {
    first.kill();
    host.start();
    heal();
    fill();
    heal();
  }

  void start_first_alone() {
    cut_first_off_from_pool();
    first.etcd.cut_off = true;
    start_first();
    world.run_for(2s);
  }
  void expect_refusal() {
    space = nullptr;
    start_first();
    world.run_for(20s);
    EXPECT_TRUE(first.process.halted().value_or("").starts_with("this machine was replaced"));
    EXPECT_EQ(space, nullptr);
    heal_and_read();
  }
};

TEST(MachineWithItsMarker, RefusesToStartOnceItIsReplaced) { StoppedForAMove().expect_refusal(); }

TEST(MachineWithItsMarker, AlsoIfNobodyAnswersInTime) {
  StoppedForAMove script;
  script.start_first_alone();
  // Every client of a new process has a new connection, which is served only with the lease.
  EXPECT_FALSE(script.world.run_until([&] { return script.lease && script.lease->is_held(); }, 60s))
      << "it serves its old pages";
}

TEST(MachineWithItsMarker, StopsAtALateAnswerAndIsRefusedFromThenOn) {
  for (const bool etcd_answers : {false, true}) {
    StoppedForAMove script;
    script.start_first_alone();
    if (etcd_answers) {
      script.first.etcd.cut_off = false;
    } else {
      script.world.fabric.mend_all();
    }
    ASSERT_TRUE(
        script.world.run_until([&] { return script.first.process.halted().has_value(); }, 20s));
    script.first.kill();
    script.first.etcd.cut_off = false;
    script.world.fabric.mend_all();
    script.expect_refusal();
  }
}

// A call to the node's former address is still open when it moves.
TEST(MovedPoolNode, RecordsTheHostsCommitsAtOnce) {
  Script script;
  PoolServer& moved = script.node(0);
  const PageNo page = script.pages_where(&PageLocation::is_local).front();
  script.world.fabric.cut(moved.computer().port, script.host.computer().port);
  std::ignore = script.world.run(script.write(page));
  moved.leave_duplicate();
  moved.start();
  script.world.run_for(8s);
  script.node(1).kill();
  script.world.etcd.down = true;
  EXPECT_TRUE(script.world.run(script.write(page, 3s)));
}

}  // namespace
}  // namespace tierswap::sim
