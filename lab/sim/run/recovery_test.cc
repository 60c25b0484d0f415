// The hard cases of recovery, each forced by a script. The model checks every answer, as it does
// under random faults.
#include <gtest/gtest.h>

#include "host/store/local_log.h"
#include "io/gather.h"
#include "sim/health.h"
#include "sim/run/test_script.h"

namespace tierswap::sim {
namespace {

// The host dies with catalogs on their way, and each recovery misses another node.
TEST(RecoveryEdgeCases, ASecondLossDoesNotReturnWhatTheFirstRecoveryDidNotSee) {
  for (uint64_t seed = 0; seed < 9; ++seed) {
    Script script(seed);
    script.vm().behavior.activity = Activity::work;
    for (uint64_t i = 0; i < 40 + seed; ++i) script.world.run(script.host.next_output(1s));
    script.vm().behavior.activity = Activity::rest;
    script.node(seed).kill();
    script.replace_disk(script.host);
    ASSERT_TRUE(script.host_comes_back());
    const auto lost = script.pages_where(&PageLocation::is_lost);
    EXPECT_GT(script.write_all({lost.begin(), lost.begin() + 100}), 0);

    script.node(seed).start();
    script.node(seed + 1 + seed / 3 % 2).kill();
    script.replace_disk(script.host);
    ASSERT_TRUE(script.host_comes_back());
    script.heal_and_read();
  }
}

TEST(RecoveryEdgeCases, ARecoveryThatIsInterruptedAnywhereStartsOver) {
  Script script;
  const size_t in_pool = script.pages_where(&PageLocation::in_pool).size();
  script.replace_disk(script.host);
  for (int outputs = 1; !script.host.serving(); outputs += 1 + outputs / 16) {
    outputs % 2 == 0 ? script.host.kill() : script.host.lose_power();
    script.host.start();
    for (int i = 0; i < outputs; ++i) script.world.run(script.host.next_output(100ms));
  }
  EXPECT_EQ(script.pages_where(&PageLocation::in_pool).size(), in_pool);
  script.heal_and_read();
}

// The catalog without the page is stored, but the host never hears so.
TEST(RecoveryEdgeCases, ARefusedWriteNeverComesBackAndItsPageReturnsToTheCatalog) {
  Script script;
  const PageNo page = script.pages_where(&PageLocation::in_pool).front();
  script.cut_host_off();
  EXPECT_TRUE(failed_with(script.world.run(script.write(page)), Code::no_space));
  script.host.kill();
  script.heal_and_read();
  script.note_pages_settled_in_pool();
  script.replace_disk(script.host);
  ASSERT_TRUE(script.host_comes_back());
  EXPECT_TRUE(script.world.run(script.vm().space()->swap_in(page, Need::read)));
}

// Each case cuts the host off one message later, so that its catalog is in turn unsent, on one
// node, and on both without the host having heard so.
TEST(RecoveryEdgeCases, ARefusedWriteCostsNothingThoughTheDiskIsLostBeforeThePoolIsBack) {
  for (const auto cut : {&Script::cut_host_off, &Script::cut_host_off_both_ways}) {
    uint32_t refused = 0;
    for (Duration delay = 0us; delay < 6ms; delay += 100us) {
      Script script;
      const PageNo page = script.pages_where(&PageLocation::in_pool).front();
      script.world.loop.at(script.world.now() + delay, [&] { (script.*cut)(); });
      if (script.world.run(script.write(page))) break;
      ++refused;
      script.world.run_for(3ms);
      ASSERT_TRUE(script.vm().model.pages[page].settled_in_pool);
      script.replace_disk(script.host);
      script.heal_and_read();
    }
    EXPECT_TRUE(refused > 2 && refused < 60) << "the cuts must span the whole write";
  }
}

TEST(RecoveryEdgeCases, HundredsOfWritesThatThePoolsFailureCaughtInFlightAreRefusedAndCostNothing) {
  Script script(1, 3);
  const auto pages = script.pages_where(&PageLocation::in_pool);
  ASSERT_GT(pages.size(), 300);
  ASSERT_TRUE(script.free(pages.back()));
  script.world.run_for(10ms);
  script.cut_host_off();
  std::vector<Task<Result<>>> writes;
  for (size_t i = 0; i + 1 < pages.size(); ++i) writes.push_back(script.write(pages[i]));
  for (const Result<>& written : script.world.run(gather(std::move(writes)))) EXPECT_FALSE(written);
  const auto records = [&] {
    return script.world.run(script.cluster.registry.refusals(owner_id(0, 0)))->size();
  };
  EXPECT_GT(records(), 2);
  script.replace_disk(script.host);
  script.heal_and_read();
  script.world.run_for(20s);
  EXPECT_EQ(records(), 0);
}

TEST(RecoveryEdgeCases, AWriteThatComesAfterThePoolHasFailedIsRefusedWithoutTheRegistry) {
  const std::vector<std::function<void(Script&)>> failures = {
      [](Script& script) {
        script.node(0).computer().process.pause();
        script.node(1).computer().process.pause();
      },
      [](Script& script) {  // The host reaches every node, but no node reaches another.
        for (size_t i = 0; i < 3; ++i)
          script.world.fabric.cut(script.node(i).computer().port,
                                  script.node(i + 1).computer().port);
      }};
  for (const auto& fail_pool : failures) {
    Script script;
    const PageNo page = script.pages_where(&PageLocation::in_pool).front();
    script.world.etcd.down = true;
    fail_pool(script);
    EXPECT_TRUE(failed_with(script.world.run(script.write(page)), Code::no_space));
    script.replace_disk(script.host);
    for (size_t i = 0; i < 2; ++i) script.node(i).computer().process.resume();
    script.world.etcd.down = false;
    script.heal_and_read();
  }
}

TEST(RecoveryEdgeCases, APromotionThatIsGivenUpCostsNothingThoughTheDiskIsLostNext) {
  uint32_t given_up = 0;
  for (Duration delay = 0us; delay < 6ms; delay += 100us) {
    Script script(1, 1, "heat");
    const PageNo page = script.pages_where(&PageLocation::in_pool).front();
    const auto location = [&] {
      return script.host.shard().location_of(script.vm().model.id(), page);
    };
    for (const Duration pause : {Duration(3s), delay}) {
      ASSERT_TRUE(script.world.run(script.vm().space()->swap_in(page, Need::read)));
      script.world.run_for(pause);
    }
    script.cut_host_off_both_ways();
    script.world.run_for(2s);
    if (!location().in_pool()) break;
    ++given_up;
    script.replace_disk(script.host);
    script.heal_and_read();
    EXPECT_FALSE(location().is_lost()) << delay.count();
  }
  EXPECT_TRUE(given_up > 2 && given_up < 60) << "the cuts must span the whole promotion";
}

TEST(RecoveryEdgeCases, PagesThatCannotBeProvedCurrentStayUntilAnOperatorDiscardsThem) {
  Script script;
  script.host.kill();
  script.node(0).kill();
  script.replace_disk(script.node(1));
  script.replace_disk(script.node(0));
  script.replace_disk(script.host);
  const uint64_t held = script.node(2).status().used_bytes();
  ASSERT_GT(held, 0);
  EXPECT_FALSE(script.host_comes_back());
  EXPECT_EQ(script.host.remedy(), pb::DISCARD_PAGES);
  uint64_t held_now = 0;
  for (size_t i = 0; i < 3; ++i) held_now += script.node(i).status().used_bytes();
  EXPECT_GE(held_now, 2 * held);
  EXPECT_FALSE(script.host.shard().override_start(pb::TRUST_DISK));
  EXPECT_TRUE(script.host.discard_pages());
  ASSERT_TRUE(script.host_comes_back());
  EXPECT_TRUE(script.pages_where(&PageLocation::in_pool).empty());
  script.heal_and_read();
}

TEST(RecoveryEdgeCases, ARecoveryWaitsForSegmentsThatNoNodeCanReadJustNow) {
  Script script;
  const size_t in_pool = script.pages_where(&PageLocation::in_pool).size();
  for (size_t i = 0; i < 3; ++i) script.node(i).computer().disk.reads_fail = true;
  script.replace_disk(script.host);
  EXPECT_TRUE(
      script.world.run_until([&] { return script.host.remedy() == pb::DISCARD_PAGES; }, 120s));
  for (size_t i = 0; i < 3; ++i) script.node(i).computer().disk.reads_fail = false;
  script.heal_and_read();
  EXPECT_EQ(script.pages_where(&PageLocation::in_pool).size(), in_pool);
}

TEST(RecoveryEdgeCases, ThePoolExposesADiskFromWithinAnOutageOfTheRegistry) {
  for (const bool reboots : {true, false}) {
    Script script;
    script.world.etcd.down = true;
    const Image old = script.host.computer().disk.durable();
    const auto last_acknowledged = script.host.computer().rollback_marker.counter;
    ASSERT_GT(script.write_all(script.pages_where(&PageLocation::is_local)), 0);
    script.world.run_for(1s);
    script.node(0).kill();
    script.replace_disk(script.host, old);
    if (!reboots) script.host.computer().rollback_marker.counter = last_acknowledged;
    EXPECT_FALSE(script.host_comes_back());
    EXPECT_EQ(script.host.remedy(), pb::NO_REMEDY);
    script.world.etcd.down = false;
    script.heal_and_read();
  }
}

TEST(RecoveryEdgeCases, NodesThatJoinWhileAHostIsDownLearnHowFarItCame) {
  Script script;
  script.world.etcd.down = true;
  const Image old = script.host.computer().disk.durable();
  ASSERT_GT(script.write_all(script.pages_where(&PageLocation::is_local)), 0);
  script.world.run_for(1s);
  script.host.lose_power();
  script.world.etcd.down = false;
  for (int i = 0; i < 4; ++i) script.cluster.add_pool_node().start();
  script.world.run_for(3s);
  for (size_t i = 0; i < 3; ++i) script.node(i).kill();
  script.replace_disk(script.host, old);
  EXPECT_FALSE(script.host_comes_back());
  script.heal_and_read();
}

TEST(RecoveryEdgeCases, AfterARebootAHostNeedsAMajorityOfThePoolOrAnOperator) {
  Script script;
  for (int i = 0; i < 2; ++i) script.cluster.add_pool_node().start();
  script.world.run_for(10s);
  const auto reboot = [&] {
    script.host.lose_power();
    script.host.start();
    return script.host_comes_back();
  };
  script.node(0).kill();
  script.node(1).kill();
  EXPECT_TRUE(reboot());
  script.node(2).kill();
  EXPECT_FALSE(reboot());
  script.world.etcd.down = true;
  EXPECT_FALSE(reboot());
  EXPECT_TRUE(script.host.shard().override_start(pb::TRUST_DISK));
  EXPECT_TRUE(script.host_comes_back());
  script.world.etcd.down = false;
  script.heal_and_read();
}

// The old daemon reaches just the two nodes that its successor could not fence.
TEST(RecoveryEdgeCases, ADuplicateDaemonThatReachesAMinorityDeletesNothing) {
  for (size_t spared = 0; spared < 3; ++spared) {
    Script script;
    for (int i = 0; i < 2; ++i) script.cluster.add_pool_node().start();
    script.world.run_for(10s);
    Computer& old = script.host.leave_duplicate();
    old.etcd.cut_off = true;
    for (size_t i = 0; PoolServer * server : script.cluster.pool()) {
      const bool is_unfenced = i < 3 && i != spared;
      script.world.fabric.cut(is_unfenced ? script.host.computer().port : old.port,
                              server->computer().port);
      ++i;
    }
    script.host.start();
    ASSERT_TRUE(script.host_comes_back());
    old.process.resume();
    script.world.run_for(10s);
    old.kill();
    script.heal_and_read();
  }
}

TEST(RecoveryEdgeCases, ADeletedSegmentOnAReturningDiskStaysDead) {
  for (size_t i = 0; i < 3; ++i) {
    Script script;
    const Image old = script.node(i).computer().disk.durable();
    for (const PageNo page : script.pages_where(&PageLocation::in_pool))
      ASSERT_TRUE(script.free(page));
    script.world.run_for(2s);
    script.replace_disk(script.node(i), old);
    script.replace_disk(script.host);
    script.heal_and_read();
    EXPECT_EQ(script.node(i).status().used_bytes(), 0);
  }
}

TEST(RecoveryEdgeCases, ANodeThatIsCatchingUpCountsAsSilent) {
  for (size_t i = 0; i < 3; ++i) {
    Script script;
    script.node(i + 1).kill();
    script.replace_disk(script.node(i));
    script.replace_disk(script.host);
    EXPECT_FALSE(script.host_comes_back());
    script.heal_and_read();
  }
}

TEST(RecoveryEdgeCases, FreeingNeedsNoSpaceAndCleaningNoPool) {
  Script script(1, 4);
  ASSERT_TRUE(pool_is_full(script.cluster));
  ASSERT_FALSE(script.pages_where(&PageLocation::is_zero).empty());
  EXPECT_TRUE(script.free(script.pages_where(&PageLocation::in_pool).front()));

  script.cut_host_off();
  std::vector<PageNo> kept;
  for (size_t i = 0; const PageNo page : script.pages_where(&PageLocation::is_local)) {
    if (i++ % 3 == 0) {
      kept.push_back(page);
    } else {
      EXPECT_TRUE(script.free(page));
    }
  }
  for (int round = 0; round < 10; ++round) EXPECT_EQ(script.write_all(kept), kept.size());
  script.heal_and_read();
}

TEST(RecoveryEdgeCases, TheRollbackMarkerLetsACutOffHostRestartAndTellsOfOneMissingCommit) {
  Script script;
  script.cut_host_off();
  script.world.etcd.down = true;
  script.host.kill();
  script.host.start();
  ASSERT_TRUE(script.host_comes_back());

  const Image old = script.host.computer().disk.durable();
  ASSERT_TRUE(script.free(script.pages_where(&PageLocation::is_local).front()));
  script.host.kill();
  script.host.computer().disk.restore(old);
  script.cluster.note_lost_disk(script.host);
  script.host.start();
  EXPECT_FALSE(script.host_comes_back());
  script.world.etcd.down = false;
  script.heal_and_read();
}

TEST(RecoveryEdgeCases, AfterARebootOnlyTheRegistryCanConfirmTheDisk) {
  Script script;
  const Image old = script.host.computer().disk.durable();
  EXPECT_GT(script.write_all(script.pages_where(&PageLocation::is_stored)), 0);
  script.world.run_for(1500ms);
  script.world.etcd.down = true;
  script.replace_disk(script.host, old);
  EXPECT_FALSE(script.host_comes_back());
  script.world.etcd.down = false;
  script.heal_and_read();
}

TEST(RecoveryEdgeCases, AStartOnTheWrongDiskCostsNothingWhileThePoolIsAway) {
  for (const bool reboots : {false, true}) {
    Script script;
    script.node(0).kill();
    script.node(1).kill();
    reboots ? script.host.lose_power() : script.host.kill();
    const Image real = script.host.computer().disk.durable();
    script.host.computer().disk.restore({});
    script.host.start();
    EXPECT_FALSE(script.host_comes_back());
    script.host.kill();
    script.host.computer().disk.restore(real);
    script.heal_and_read();
  }
}

// The lower quota reaches the registry, though the operator is told that it did not.
TEST(RecoveryEdgeCases, ALowerQuotaThatWasRefusedLeavesNoVmBeyondIt) {
  Script script;
  const size_t in_pool = script.pages_where(&PageLocation::in_pool).size();
  pb::VmSpec lowered = script.vm().space()->spec();
  lowered.set_quota_bytes(in_pool / 2 * kPageSize);
  script.vm().model.min_quota = in_pool / 2;
  script.host.kill();
  ASSERT_TRUE(script.world.run(script.cluster.registry.put_vm(lowered)));
  script.replace_disk(script.host);
  script.heal_and_read();
  EXPECT_EQ(script.pages_where(&PageLocation::in_pool).size(), in_pool);
  audit_bounds(script.cluster);
}

TEST(RecoveryEdgeCases, ASuccessorOnACopiedDiskServesOnlyOnceTheOldDaemonIsFenced) {
  Script script;
  Computer& old = script.host.leave_duplicate();
  old.etcd.cut_off = true;
  script.cut_host_off();
  script.host.start();
  EXPECT_FALSE(script.host_comes_back());
  script.world.fabric.mend_all();
  ASSERT_TRUE(script.host_comes_back());
  old.process.resume();
  script.world.run_for(5s);
  EXPECT_TRUE(old.process.halted());
  script.heal_and_read();
}

TEST(RecoveryEdgeCases, ABadBitInAnIdleHostsLastWriteCostsOnlyThatPage) {
  Script script;
  const PageNo page = script.pages_where(&PageLocation::is_local).front();
  ASSERT_TRUE(script.world.run(script.write(page)));
  script.world.run_for(3s);
  const PageLocation place = script.host.shard().location_of(script.vm().model.id(), page);
  const Extents extents(kMiB, host_extent_bytes(kMiB));
  script.host.computer().disk.flip_bit(extents.offset_of(place.extent()) + place.offset());
  script.cluster.note_bad_sector(script.host);
  script.host.lose_power();
  script.heal_and_read();
}

// The power fails before the disk itself shows that its last commit was synced, but etcd has heard
// so.
TEST(RecoveryEdgeCases, ABadBitInACommitThatOthersKnowOfCostsOnlyThatPage) {
  Script script;
  const PageNo page = script.pages_where(&PageLocation::is_local).front();
  ASSERT_TRUE(script.world.run(script.write(page)));
  const PageLocation place = script.host.shard().location_of(script.vm().model.id(), page);
  const CommitCounter counter = *script.host.computer().rollback_marker.counter;
  script.host.lose_power();
  ASSERT_TRUE(script.world.run(script.cluster.registry.update_disk(
      script.host.disk_name(),
      [counter](pb::DiskRecord& record) { record.set_commits(counter.commits); })));
  const Extents extents(kMiB, host_extent_bytes(kMiB));
  script.host.computer().disk.flip_bit(extents.offset_of(place.extent()) + place.offset());
  script.cluster.note_bad_sector(script.host);
  script.heal_and_read();
  EXPECT_TRUE(script.pages_where(&PageLocation::is_lost).empty());
}

// The first run of each seed only finds out where the record will go.
TEST(RecoveryEdgeCases, AnOverwriteThatIsTornOverAnUnreadableSectorCostsOnlyThatPage) {
  size_t errors = 0;
  for (uint64_t seed = 0; seed < 16; ++seed) {
    std::optional<uint64_t> last_byte;
    for (const bool is_torn : {false, true}) {
      Script script(seed);
      script.world.run_for(15s);
      Disk& disk = script.host.computer().disk;
      disk.write_latency = 10ms;
      const PageNo page = script.pages_where(&PageLocation::is_local).front();
      if (!is_torn) {
        ASSERT_TRUE(script.world.run(script.write(page)));
        const PageLocation place = script.host.shard().location_of(script.vm().model.id(), page);
        const Extents extents(kMiB, host_extent_bytes(kMiB));
        last_byte = extents.offset_of(place.extent()) + place.offset() + place.length() - 1;
        continue;
      }
      disk.make_unreadable(*last_byte);
      {
        Scope writing;
        writing.spawn(
            [](Task<Result<>> write) -> Task<> { co_await std::move(write); }(script.write(page)));
        script.world.run_for(5ms);
      }
      script.host.lose_power();
      script.heal_and_read();
      errors += script.world.run(script.vm().space()->swap_in(page, Need::read)) ? 0 : 1;
    }
  }
  EXPECT_GT(errors, 0);
}

// The rollback marker shows that the commit was never acknowledged, so the model allows no loss.
TEST(RecoveryEdgeCases, AnOverwriteThatAKillCutsShortOverAnUnreadableSectorCostsNothing) {
  for (uint64_t seed = 0; seed < 16; ++seed) {
    Script script(seed);
    script.world.run_for(15s);
    Disk& disk = script.host.computer().disk;
    disk.write_latency = 10ms;
    bool is_first = true;  // A commit's data comes before its frames.
    const auto on_write = std::exchange(disk.on_write, [&](const NvmWrite& write) {
      if (std::exchange(is_first, false)) disk.make_unreadable(write.offset);
    });
    const PageNo page = script.pages_where(&PageLocation::is_local).front();
    {
      Scope writing;
      writing.spawn(
          [](Task<Result<>> write) -> Task<> { co_await std::move(write); }(script.write(page)));
      script.world.run_for(5ms);
    }
    script.host.kill();
    disk.on_write = on_write;
    script.heal_and_read();
  }
}

// Runs `load` until a commit has moved one of the pages to local NVM. Then the power fails and the
// page's new record is unreadable, which is also what a torn write to a bad sector leaves.
void expect_a_failed_move_to_be_undone(Script& script, const std::vector<PageNo>& pages,
                                       Task<> load) {
  const auto location_of = [&](PageNo page) {
    return script.host.shard().location_of(script.vm().model.id(), page);
  };
  std::map<PageNo, PageLocation> before;
  for (const PageNo page : pages) before[page] = location_of(page);
  const auto has_moved = [&](PageNo page) {
    if (location_of(page).is_local()) return location_of(page) != before[page];
    before[page] = location_of(page);
    return false;
  };
  // A commit takes longer than one of these steps, so no other can follow unseen.
  Disk& disk = script.host.computer().disk;
  disk.write_latency = 1ms;
  const Time deadline = script.world.now() + 20s;
  {
    Scope loading;
    loading.spawn(std::move(load));
    while (std::ranges::none_of(pages, has_moved)) {
      ASSERT_LT(script.world.now(), deadline);
      script.world.run_for(100us);
    }
  }
  const PageNo page = *std::ranges::find_if(pages, has_moved);
  const PageLocation bad = location_of(page);
  Image synced = disk.durable();
  script.host.lose_power();
  disk.restore(std::move(synced));  // Nothing of a commit that was under way survives.
  const Extents extents(kMiB, host_extent_bytes(kMiB));
  disk.make_unreadable(extents.offset_of(bad.extent()) + bad.offset() + bad.length() / 2);
  script.host.start();
  ASSERT_TRUE(script.host_comes_back());
  EXPECT_NE(location_of(page), bad);
  script.host.lose_power();  // The page's return is durable.
  script.heal_and_read();
}

TEST(RecoveryEdgeCases, APageThatTheLastCommitMovedToABadSectorKeepsItsFormerRecord) {
  Script script;
  std::vector<PageNo> kept;
  std::vector<PageNo> rewritten;
  for (const PageNo page : script.pages_where(&PageLocation::in_pool)) {
    ASSERT_TRUE(script.free(page));
  }
  for (const PageNo page : script.pages_where(&PageLocation::is_local)) {
    if (page % 4 == 0) {
      kept.push_back(page);
    } else if (page % 4 == 1) {
      rewritten.push_back(page);
    } else {
      ASSERT_TRUE(script.free(page));
    }
  }
  const auto rewrite = [](Script& run, std::vector<PageNo> pages) -> Task<> {
    for (;;) co_await run.write(run.world.random().pick(pages));
  };
  expect_a_failed_move_to_be_undone(script, kept, rewrite(script, rewritten));
}

TEST(RecoveryEdgeCases, APageThatTheLastCommitPromotedToABadSectorReturnsToThePool) {
  Script script(1, 1, "heat");
  script.world.run_for(15s);
  const PageNo page = script.pages_where(&PageLocation::in_pool).front();
  const auto read = [](Script& run, PageNo hot) -> Task<> {
    for (;;) co_await run.vm().space()->swap_in(hot, Need::read);
  };
  expect_a_failed_move_to_be_undone(script, {page}, read(script, page));
}

TEST(RecoveryEdgeCases, ACleanerThatCannotReadGivesNothingUp) {
  Script script;
  Disk& disk = script.host.computer().disk;
  const auto local = script.pages_where(&PageLocation::is_local);
  disk.reads_fail = true;
  for (int round = 0; round < 3; ++round) script.write_all({local.begin(), local.begin() + 20});
  disk.reads_fail = false;
  EXPECT_TRUE(script.pages_where(&PageLocation::is_lost).empty());
  script.heal_and_read();
}

TEST(RecoveryEdgeCases, ADiskThatCannotBeReadIsNotTakenForAnEmptyOrAnOldOne) {
  for (int good_reads = 0; good_reads < 6; ++good_reads) {
    Script script;
    Disk& disk = script.host.computer().disk;
    script.host.kill();
    int reads = 0;
    disk.on_read = [&](uint64_t, uint64_t) { disk.reads_fail = reads++ >= good_reads; };
    script.host.start();
    script.world.run_for(3s);
    script.host.kill();
    disk.on_read = nullptr;
    disk.reads_fail = false;
    script.heal_and_read();
  }
}

TEST(RecoveryEdgeCases, AnIncarnationThatWasNeverUsedFencesNobody) {
  Script script;
  Computer& computer = script.host.computer();
  script.host.kill();
  Registry& registry = script.cluster.registry;
  const pb::DiskRecord record = *script.world.run(registry.disk(script.host.disk_name()));
  pb::DiskRecord taken = record;  // By a start on another disk, which got no further.
  taken.set_issued(record.issued() + 1);
  ASSERT_TRUE(script.world.run(registry.swap_disk(script.host.disk_name(), record, taken)));
  script.replace_disk(script.node(0));
  script.world.run_for(3s);

  computer.etcd.cut_off = true;
  script.heal_and_read();
  script.host.disk_was_swapped = true;
  computer.etcd.cut_off = false;
  script.world.run_for(3s);
  script.heal_and_read();
}

TEST(RecoveryEdgeCases, OverwritesThatWaitForRoomDoNotKeepCompactionFromMakingIt) {
  Script script(1, 4);
  std::map<SegmentHandle, std::vector<PageNo>> by_segment;
  for (const PageNo page : script.pages_where(&PageLocation::in_pool)) {
    const PageLocation place = script.host.shard().location_of(script.vm().model.id(), page);
    by_segment[place.segment()].push_back(page);
  }
  std::vector<Task<Result<>>> writes;
  std::vector<Task<Result<>>> frees;
  for (const auto& [segment, pages] : by_segment) {
    writes.push_back(script.write(pages[0], 20s));
    for (size_t i = 1; i < pages.size(); i += 2) {
      frees.push_back(script.vm().space()->free({pages[i], 1}, kNever));
    }
  }
  std::ranges::move(frees, std::back_inserter(writes));
  for (const Result<>& done : script.world.run(gather(std::move(writes)))) EXPECT_TRUE(done);
  script.heal_and_read();
}

TEST(RecoveryEdgeCases, ANewNodeIsFoundBeforeAFullPoolRefusesAWrite) {
  for (uint64_t seed = 0; seed < 24; ++seed) {
    Simulation sim(seed, {.dram_bytes = 0, .overbook = 4});
    Host& host = sim.cluster.hosts.front();
    for (Node* node : sim.cluster.nodes()) node->start();
    sim.heal();
    sim.cluster.order_vm(host, 2000, Activity::rest);
    sim.heal();
    sim.world.run_for(500ms);
    sim.cluster.add_pool_node().start();
    SwapSpace& space = *host.tenants.begin()->second.space();
    const auto write = [&](PageNo page) {
      const Bytes contents = contents_of(draw_content(sim.world.random(), 1));
      return space.swap_out(page, pack(contents), host.computer().process.now() + 2s);
    };
    for (PageNo page = 0; page < 2000 && sim.world.run(write(page));) ++page;
    EXPECT_EQ(host.shard().status().reachable_pool_nodes_size(), 4) << seed;
  }
}

// Every start makes a commit, so some of them fall in a rewriting of the log.
TEST(RecoveryEdgeCases, FullNodesSurviveAnyNumberOfCrashesJustAfterStarting) {
  Script script(1, 4);
  for (Node* node : {static_cast<Node*>(&script.host), static_cast<Node*>(&script.node(0))}) {
    for (int i = 0; i < 400; ++i) {
      node->kill();
      node->start();
      const auto counter = node->computer().rollback_marker.counter;
      script.world.run_until([&] { return node->computer().rollback_marker.counter != counter; });
    }
  }
  script.heal_and_read();
}

}  // namespace
}  // namespace tierswap::sim
