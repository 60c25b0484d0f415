// The traps of recovery, each forced by a script. The model judges every answer, as under a storm.
#include <gtest/gtest.h>

#include "host/store/local_log.h"
#include "io/gather.h"
#include "sim/audit.h"
#include "sim/test_scene.h"

namespace tierswap::sim {
namespace {

// The host dies with catalogs on their way, and each recovery misses another node.
TEST(RecoveryTraps, ASecondLossDoesNotReturnWhatTheFirstRecoveryDidNotSee) {
  for (uint64_t seed = 0; seed < 9; ++seed) {
    Scene scene(seed);
    scene.vm().behavior.duty = Duty::work;
    for (uint64_t i = 0; i < 40 + seed; ++i) scene.world.run(scene.host.next_output(1s));
    scene.vm().behavior.duty = Duty::rest;
    scene.node(seed).kill();
    scene.replace_disk(scene.host);
    ASSERT_TRUE(scene.host_comes_back());
    const auto lost = scene.pages_where(&PageLocation::is_lost);
    EXPECT_GT(scene.write_all({lost.begin(), lost.begin() + 100}), 0);

    scene.node(seed).start();
    scene.node(seed + 1 + seed / 3 % 2).kill();
    scene.replace_disk(scene.host);
    ASSERT_TRUE(scene.host_comes_back());
    scene.heal_and_read();
  }
}

TEST(RecoveryTraps, ARecoveryThatIsInterruptedAnywhereStartsOver) {
  Scene scene;
  const size_t in_pool = scene.pages_where(&PageLocation::in_pool).size();
  scene.replace_disk(scene.host);
  for (int outputs = 1; !scene.host.serving(); outputs += 1 + outputs / 16) {
    outputs % 2 == 0 ? scene.host.kill() : scene.host.lose_power();
    scene.host.start();
    for (int i = 0; i < outputs; ++i) scene.world.run(scene.host.next_output(100ms));
  }
  EXPECT_EQ(scene.pages_where(&PageLocation::in_pool).size(), in_pool);
  scene.heal_and_read();
}

// The catalog without the page is stored, but the host never hears so.
TEST(RecoveryTraps, ARefusedWriteNeverComesBackAndItsPageReturnsToTheCatalog) {
  Scene scene;
  const PageNo page = scene.pages_where(&PageLocation::in_pool).front();
  scene.cut_host_off();
  EXPECT_TRUE(failed_with(scene.world.run(scene.write(page)), Code::no_space));
  scene.host.kill();
  scene.heal_and_read();
  scene.anchor();
  scene.replace_disk(scene.host);
  ASSERT_TRUE(scene.host_comes_back());
  EXPECT_TRUE(scene.world.run(scene.vm().space()->swap_in(page, Need::read)));
}

// Each case cuts the host off one message later, so that its catalog is in turn unsent, on one
// node, and on both without the host having heard so.
TEST(RecoveryTraps, ARefusedWriteCostsNothingThoughTheDiskIsLostBeforeThePoolIsBack) {
  for (const auto cut : {&Scene::cut_host_off, &Scene::cut_host_off_both_ways}) {
    uint32_t refused = 0;
    for (Duration delay = 0us; delay < 6ms; delay += 100us) {
      Scene scene;
      const PageNo page = scene.pages_where(&PageLocation::in_pool).front();
      scene.world.loop.at(scene.world.now() + delay, [&] { (scene.*cut)(); });
      if (scene.world.run(scene.write(page))) break;
      ++refused;
      scene.world.run_for(3ms);
      ASSERT_TRUE(scene.vm().model.pages[page].anchored);
      scene.replace_disk(scene.host);
      scene.heal_and_read();
    }
    EXPECT_TRUE(refused > 2 && refused < 60) << "the cuts must span the whole write";
  }
}

TEST(RecoveryTraps, HundredsOfWritesThatThePoolsFailureCaughtInFlightAreRefusedAndCostNothing) {
  Scene scene(1, 3);
  const auto pages = scene.pages_where(&PageLocation::in_pool);
  ASSERT_GT(pages.size(), 300);
  ASSERT_TRUE(scene.free(pages.back()));
  scene.world.run_for(10ms);
  scene.cut_host_off();
  std::vector<Task<Result<>>> writes;
  for (size_t i = 0; i + 1 < pages.size(); ++i) writes.push_back(scene.write(pages[i]));
  for (const Result<>& written : scene.world.run(gather(std::move(writes)))) EXPECT_FALSE(written);
  const auto records = [&] {
    return scene.world.run(scene.cluster.registry.refusals(owner_id(0, 0)))->size();
  };
  EXPECT_GT(records(), 2);
  scene.replace_disk(scene.host);
  scene.heal_and_read();
  scene.world.run_for(20s);
  EXPECT_EQ(records(), 0);
}

TEST(RecoveryTraps, AWriteThatComesAfterThePoolHasFailedIsRefusedWithoutTheRegistry) {
  const std::vector<std::function<void(Scene&)>> failures = {
      [](Scene& scene) {
        scene.node(0).computer().process.pause();
        scene.node(1).computer().process.pause();
      },
      [](Scene& scene) {  // The host reaches every node, but no node reaches another.
        for (size_t i = 0; i < 3; ++i)
          scene.world.fabric.cut(scene.node(i).computer().port, scene.node(i + 1).computer().port);
      }};
  for (const auto& fail_pool : failures) {
    Scene scene;
    const PageNo page = scene.pages_where(&PageLocation::in_pool).front();
    scene.world.etcd.down = true;
    fail_pool(scene);
    EXPECT_TRUE(failed_with(scene.world.run(scene.write(page)), Code::no_space));
    scene.replace_disk(scene.host);
    for (size_t i = 0; i < 2; ++i) scene.node(i).computer().process.resume();
    scene.world.etcd.down = false;
    scene.heal_and_read();
  }
}

TEST(RecoveryTraps, APromotionThatIsGivenUpCostsNothingThoughTheDiskIsLostNext) {
  uint32_t given_up = 0;
  for (Duration delay = 0us; delay < 6ms; delay += 100us) {
    Scene scene(1, 1, "heat");
    const PageNo page = scene.pages_where(&PageLocation::in_pool).front();
    const auto location = [&] {
      return scene.host.shard().location_of(scene.vm().model.id(), page);
    };
    for (const Duration pause : {Duration(3s), delay}) {
      ASSERT_TRUE(scene.world.run(scene.vm().space()->swap_in(page, Need::read)));
      scene.world.run_for(pause);
    }
    scene.cut_host_off_both_ways();
    scene.world.run_for(2s);
    if (!location().in_pool()) break;
    ++given_up;
    scene.replace_disk(scene.host);
    scene.heal_and_read();
    EXPECT_FALSE(location().is_lost()) << delay.count();
  }
  EXPECT_TRUE(given_up > 2 && given_up < 60) << "the cuts must span the whole promotion";
}

TEST(RecoveryTraps, PagesThatCannotBeProvedCurrentStayUntilAnOperatorDiscardsThem) {
  Scene scene;
  scene.host.kill();
  scene.node(0).kill();
  scene.replace_disk(scene.node(1));
  scene.replace_disk(scene.node(0));
  scene.replace_disk(scene.host);
  const uint64_t held = scene.node(2).status().used_bytes();
  ASSERT_GT(held, 0);
  EXPECT_FALSE(scene.host_comes_back());
  EXPECT_EQ(scene.host.remedy(), pb::DISCARD_PAGES);
  uint64_t held_now = 0;
  for (size_t i = 0; i < 3; ++i) held_now += scene.node(i).status().used_bytes();
  EXPECT_GE(held_now, 2 * held);
  EXPECT_FALSE(scene.host.shard().override_start(pb::TRUST_DISK));
  EXPECT_TRUE(scene.host.shard().override_start(pb::DISCARD_PAGES));
  ASSERT_TRUE(scene.host_comes_back());
  EXPECT_TRUE(scene.pages_where(&PageLocation::in_pool).empty());
  scene.heal_and_read();
}

TEST(RecoveryTraps, ARecoveryWaitsForSegmentsThatNoNodeCanReadJustNow) {
  Scene scene;
  const size_t in_pool = scene.pages_where(&PageLocation::in_pool).size();
  for (size_t i = 0; i < 3; ++i) scene.node(i).computer().disk.reads_fail = true;
  scene.replace_disk(scene.host);
  EXPECT_TRUE(
      scene.world.run_until([&] { return scene.host.remedy() == pb::DISCARD_PAGES; }, 120s));
  for (size_t i = 0; i < 3; ++i) scene.node(i).computer().disk.reads_fail = false;
  scene.heal_and_read();
  EXPECT_EQ(scene.pages_where(&PageLocation::in_pool).size(), in_pool);
}

TEST(RecoveryTraps, ThePoolExposesADiskFromWithinAnOutageOfTheRegistry) {
  for (const bool reboots : {true, false}) {
    Scene scene;
    scene.world.etcd.down = true;
    const Image old = scene.host.computer().disk.durable();
    const auto last_acknowledged = scene.host.computer().rollback_marker.counter;
    ASSERT_GT(scene.write_all(scene.pages_where(&PageLocation::is_local)), 0);
    scene.world.run_for(1s);
    scene.node(0).kill();
    scene.replace_disk(scene.host, old);
    if (!reboots) scene.host.computer().rollback_marker.counter = last_acknowledged;
    EXPECT_FALSE(scene.host_comes_back());
    EXPECT_EQ(scene.host.remedy(), pb::NO_REMEDY);
    scene.world.etcd.down = false;
    scene.heal_and_read();
  }
}

TEST(RecoveryTraps, NodesThatJoinWhileAHostIsDownLearnHowFarItCame) {
  Scene scene;
  scene.world.etcd.down = true;
  const Image old = scene.host.computer().disk.durable();
  ASSERT_GT(scene.write_all(scene.pages_where(&PageLocation::is_local)), 0);
  scene.world.run_for(1s);
  scene.host.lose_power();
  scene.world.etcd.down = false;
  for (int i = 0; i < 4; ++i) scene.cluster.add_pool_node().start();
  scene.world.run_for(3s);
  for (size_t i = 0; i < 3; ++i) scene.node(i).kill();
  scene.replace_disk(scene.host, old);
  EXPECT_FALSE(scene.host_comes_back());
  scene.heal_and_read();
}

TEST(RecoveryTraps, AfterARebootAHostNeedsAMajorityOfThePoolOrAnOperator) {
  Scene scene;
  for (int i = 0; i < 2; ++i) scene.cluster.add_pool_node().start();
  scene.world.run_for(10s);
  const auto reboot = [&] {
    scene.host.lose_power();
    scene.host.start();
    return scene.host_comes_back();
  };
  scene.node(0).kill();
  scene.node(1).kill();
  EXPECT_TRUE(reboot());
  scene.node(2).kill();
  EXPECT_FALSE(reboot());
  scene.world.etcd.down = true;
  EXPECT_FALSE(reboot());
  EXPECT_TRUE(scene.host.shard().override_start(pb::TRUST_DISK));
  EXPECT_TRUE(scene.host_comes_back());
  scene.world.etcd.down = false;
  scene.heal_and_read();
}

// The old daemon reaches just the two nodes that its successor could not fence.
TEST(RecoveryTraps, ADoubleThatReachesAMinorityDeletesNothing) {
  for (size_t spared = 0; spared < 3; ++spared) {
    Scene scene;
    for (int i = 0; i < 2; ++i) scene.cluster.add_pool_node().start();
    scene.world.run_for(10s);
    Computer& old = scene.host.leave_double();
    old.etcd.cut_off = true;
    for (size_t i = 0; PoolServer * server : scene.cluster.pool()) {
      const bool is_unfenced = i < 3 && i != spared;
      scene.world.fabric.cut(is_unfenced ? scene.host.computer().port : old.port,
                             server->computer().port);
      ++i;
    }
    scene.host.start();
    ASSERT_TRUE(scene.host_comes_back());
    old.process.resume();
    scene.world.run_for(10s);
    old.kill();
    scene.heal_and_read();
  }
}

TEST(RecoveryTraps, ADeletedSegmentOnAReturningDiskStaysDead) {
  for (size_t i = 0; i < 3; ++i) {
    Scene scene;
    const Image old = scene.node(i).computer().disk.durable();
    for (const PageNo page : scene.pages_where(&PageLocation::in_pool))
      ASSERT_TRUE(scene.free(page));
    scene.world.run_for(2s);
    scene.replace_disk(scene.node(i), old);
    scene.replace_disk(scene.host);
    scene.heal_and_read();
    EXPECT_EQ(scene.node(i).status().used_bytes(), 0);
  }
}

TEST(RecoveryTraps, ANodeThatIsCatchingUpCountsAsSilent) {
  for (size_t i = 0; i < 3; ++i) {
    Scene scene;
    scene.node(i + 1).kill();
    scene.replace_disk(scene.node(i));
    scene.replace_disk(scene.host);
    EXPECT_FALSE(scene.host_comes_back());
    scene.heal_and_read();
  }
}

TEST(RecoveryTraps, FreeingNeedsNoSpaceAndCleaningNoPool) {
  Scene scene(1, 4);
  ASSERT_TRUE(pool_is_full(scene.cluster));
  ASSERT_FALSE(scene.pages_where(&PageLocation::is_zero).empty());
  EXPECT_TRUE(scene.free(scene.pages_where(&PageLocation::in_pool).front()));

  scene.cut_host_off();
  std::vector<PageNo> kept;
  for (size_t i = 0; const PageNo page : scene.pages_where(&PageLocation::is_local)) {
    if (i++ % 3 == 0) {
      kept.push_back(page);
    } else {
      EXPECT_TRUE(scene.free(page));
    }
  }
  for (int round = 0; round < 10; ++round) EXPECT_EQ(scene.write_all(kept), kept.size());
  scene.heal_and_read();
}

TEST(RecoveryTraps, TheWitnessLetsACutOffHostRestartAndTellsOfOneMissingCommit) {
  Scene scene;
  scene.cut_host_off();
  scene.world.etcd.down = true;
  scene.host.kill();
  scene.host.start();
  ASSERT_TRUE(scene.host_comes_back());

  const Image old = scene.host.computer().disk.durable();
  ASSERT_TRUE(scene.free(scene.pages_where(&PageLocation::is_local).front()));
  scene.host.kill();
  scene.host.computer().disk.restore(old);
  scene.cluster.note_lost_disk(scene.host);
  scene.host.start();
  EXPECT_FALSE(scene.host_comes_back());
  scene.world.etcd.down = false;
  scene.heal_and_read();
}

TEST(RecoveryTraps, AfterARebootOnlyTheRegistryCanVouchForTheDisk) {
  Scene scene;
  const Image old = scene.host.computer().disk.durable();
  EXPECT_GT(scene.write_all(scene.pages_where(&PageLocation::is_stored)), 0);
  scene.world.run_for(1500ms);
  scene.world.etcd.down = true;
  scene.replace_disk(scene.host, old);
  EXPECT_FALSE(scene.host_comes_back());
  scene.world.etcd.down = false;
  scene.heal_and_read();
}

TEST(RecoveryTraps, AStartOnTheWrongDiskCostsNothingWhileThePoolIsAway) {
  for (const bool reboots : {false, true}) {
    Scene scene;
    scene.node(0).kill();
    scene.node(1).kill();
    reboots ? scene.host.lose_power() : scene.host.kill();
    const Image real = scene.host.computer().disk.durable();
    scene.host.computer().disk.restore({});
    scene.host.start();
    EXPECT_FALSE(scene.host_comes_back());
    scene.host.kill();
    scene.host.computer().disk.restore(real);
    scene.heal_and_read();
  }
}

// The lower quota reaches the registry, though the operator is told that it did not.
TEST(RecoveryTraps, ALowerQuotaThatWasRefusedLeavesNoVmBeyondIt) {
  Scene scene;
  const size_t in_pool = scene.pages_where(&PageLocation::in_pool).size();
  pb::VmSpec lowered = scene.vm().space()->spec();
  lowered.set_quota_bytes(in_pool / 2 * kPageSize);
  scene.vm().model.least_quota = in_pool / 2;
  scene.host.kill();
  ASSERT_TRUE(scene.world.run(scene.cluster.registry.put_vm(lowered)));
  scene.replace_disk(scene.host);
  scene.heal_and_read();
  EXPECT_EQ(scene.pages_where(&PageLocation::in_pool).size(), in_pool);
  audit_bounds(scene.cluster);
}

TEST(RecoveryTraps, ASuccessorOnACopiedDiskServesOnlyOnceItsDoubleIsFenced) {
  Scene scene;
  Computer& old = scene.host.leave_double();
  old.etcd.cut_off = true;
  scene.cut_host_off();
  scene.host.start();
  EXPECT_FALSE(scene.host_comes_back());
  scene.world.fabric.mend_all();
  ASSERT_TRUE(scene.host_comes_back());
  old.process.resume();
  scene.world.run_for(5s);
  EXPECT_TRUE(old.process.halted());
  scene.heal_and_read();
}

TEST(RecoveryTraps, ABadBitInAnIdleHostsLastWriteCostsOnlyThatPage) {
  Scene scene;
  const PageNo page = scene.pages_where(&PageLocation::is_local).front();
  ASSERT_TRUE(scene.world.run(scene.write(page)));
  scene.world.run_for(3s);
  const PageLocation place = scene.host.shard().location_of(scene.vm().model.id(), page);
  const Extents extents(kMiB, host_extent_bytes(kMiB));
  scene.host.computer().disk.flip_bit(extents.offset_of(place.extent()) + place.offset());
  scene.cluster.note_bad_sector(scene.host, 1);
  scene.host.lose_power();
  scene.heal_and_read();
}

// The power fails before the disk itself shows that its last commit was synced, but etcd has heard
// so.
TEST(RecoveryTraps, ABadBitInACommitThatOthersKnowOfCostsOnlyThatPage) {
  Scene scene;
  const PageNo page = scene.pages_where(&PageLocation::is_local).front();
  ASSERT_TRUE(scene.world.run(scene.write(page)));
  const PageLocation place = scene.host.shard().location_of(scene.vm().model.id(), page);
  const CommitCounter counter = *scene.host.computer().rollback_marker.counter;
  scene.host.lose_power();
  ASSERT_TRUE(scene.world.run(scene.cluster.registry.update_disk(
      scene.host.disk_name(),
      [counter](pb::DiskRecord& record) { record.set_commits(counter.commits); })));
  const Extents extents(kMiB, host_extent_bytes(kMiB));
  scene.host.computer().disk.flip_bit(extents.offset_of(place.extent()) + place.offset());
  ++scene.host.excuses.rotten_pages;
  scene.heal_and_read();
  EXPECT_TRUE(scene.pages_where(&PageLocation::is_lost).empty());
}

TEST(RecoveryTraps, ACleanerThatCannotReadGivesNothingUp) {
  Scene scene;
  Disk& disk = scene.host.computer().disk;
  const auto local = scene.pages_where(&PageLocation::is_local);
  disk.reads_fail = true;
  for (int round = 0; round < 3; ++round) scene.write_all({local.begin(), local.begin() + 20});
  disk.reads_fail = false;
  EXPECT_TRUE(scene.pages_where(&PageLocation::is_lost).empty());
  scene.heal_and_read();
}

TEST(RecoveryTraps, ADiskThatCannotBeReadIsNotTakenForAnEmptyOrAnOldOne) {
  for (int good_reads = 0; good_reads < 6; ++good_reads) {
    Scene scene;
    Disk& disk = scene.host.computer().disk;
    scene.host.kill();
    int reads = 0;
    disk.on_read = [&](uint64_t, uint64_t) { disk.reads_fail = reads++ >= good_reads; };
    scene.host.start();
    scene.world.run_for(3s);
    scene.host.kill();
    disk.on_read = nullptr;
    disk.reads_fail = false;
    scene.heal_and_read();
  }
}

TEST(RecoveryTraps, AnIncarnationThatWasNeverUsedFencesNobody) {
  Scene scene;
  Computer& computer = scene.host.computer();
  scene.host.kill();
  Registry& registry = scene.cluster.registry;
  const pb::DiskRecord record = *scene.world.run(registry.disk(scene.host.disk_name()));
  pb::DiskRecord taken = record;  // By a start on another disk, which got no further.
  taken.set_issued(record.issued() + 1);
  ASSERT_TRUE(scene.world.run(registry.swap_disk(scene.host.disk_name(), record, taken)));
  scene.replace_disk(scene.node(0));
  scene.world.run_for(3s);

  computer.etcd.cut_off = true;
  scene.heal_and_read();
  scene.host.disk_was_swapped = true;
  computer.etcd.cut_off = false;
  scene.world.run_for(3s);
  scene.heal_and_read();
}

TEST(RecoveryTraps, OverwritesThatWaitForRoomDoNotKeepCompactionFromMakingIt) {
  Scene scene(1, 4);
  std::map<SegmentHandle, std::vector<PageNo>> by_segment;
  for (const PageNo page : scene.pages_where(&PageLocation::in_pool)) {
    const PageLocation place = scene.host.shard().location_of(scene.vm().model.id(), page);
    by_segment[place.segment()].push_back(page);
  }
  std::vector<Task<Result<>>> writes;
  std::vector<Task<Result<>>> frees;
  for (const auto& [segment, pages] : by_segment) {
    writes.push_back(scene.write(pages[0], 20s));
    for (size_t i = 1; i < pages.size(); i += 2) {
      frees.push_back(scene.vm().space()->free({pages[i], 1}, kNever));
    }
  }
  std::ranges::move(frees, std::back_inserter(writes));
  for (const Result<>& done : scene.world.run(gather(std::move(writes)))) EXPECT_TRUE(done);
  scene.heal_and_read();
}

TEST(RecoveryTraps, ANewNodeIsFoundBeforeAFullPoolRefusesAWrite) {
  for (uint64_t seed = 0; seed < 24; ++seed) {
    Simulation sim(seed, {.dram_bytes = 0, .overbook = 4});
    Host& host = sim.cluster.hosts.front();
    for (Node* node : sim.cluster.nodes()) node->start();
    sim.heal();
    sim.cluster.order_vm(host, 2000, Duty::rest);
    sim.heal();
    sim.world.run_for(500ms);
    sim.cluster.add_pool_node().start();
    SwapSpace& space = *host.tenants.begin()->second.space();
    const auto write = [&](PageNo page) {
      const Bytes contents = contents_of(draw_stamp(sim.world.random(), 1));
      return space.swap_out(page, pack(contents), host.computer().process.now() + 2s);
    };
    for (PageNo page = 0; page < 2000 && sim.world.run(write(page));) ++page;
    EXPECT_EQ(host.shard().status().reachable_pool_nodes_size(), 4) << seed;
  }
}

// Every start makes a commit, so some of them fall in a rewriting of the log.
TEST(RecoveryTraps, FullNodesSurviveAnyNumberOfCrashesJustAfterStarting) {
  Scene scene(1, 4);
  for (Node* node : {static_cast<Node*>(&scene.host), static_cast<Node*>(&scene.node(0))}) {
    for (int i = 0; i < 400; ++i) {
      node->kill();
      node->start();
      const auto counter = node->computer().rollback_marker.counter;
      scene.world.run_until([&] { return node->computer().rollback_marker.counter != counter; });
    }
  }
  scene.heal_and_read();
}

}  // namespace
}  // namespace tierswap::sim
