// Bad data in a host's last commit, and a disk that cannot be read. write_in_doubt_test.cc has the
// cases in which a sector of the last commit can be read again later.
#include <gtest/gtest.h>

#include "host/store/local_log.h"
#include "registry/signatures.h"
#include "sim/run/test_script.h"

namespace tierswap::sim {
namespace {

TEST(DamagedDisk, ABadBitInAnIdleHostsLastWriteCostsOnlyThatPage) {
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

// Every block goes bad just as part of it is written: in new extents, in gaps and in the journal.
// Nothing is excused, so the records beside the new ones must be written again as they were.
TEST(DamagedDisk, WritingBesideLiveRecordsInUnreadableBlocksStopsNothingAndLosesNothing) {
  Script script;
  Disk& disk = script.host.computer().disk;
  const auto observe = disk.on_write;
  const std::vector<PageNo> stored = script.pages_where(&PageLocation::is_stored);
  int spoilt = 0;
  disk.on_write = [&](const NvmWrite& write) {
    observe(write);
    for (const uint64_t edge : {write.offset, write.offset + write.data.size()}) {
      if (edge % kBlockSize == 0) continue;
      disk.spoil(block_of(edge), kBlockSize, Damage::unreadable);
      ++spoilt;
    }
  };
  for (int i = 0; i < 1500; ++i) {
    Random& random = script.world.random();
    const Bytes contents = contents_of(draw_content(random, 0.3));
    const PageNo page = random.pick(stored);
    const Result<> saved = script.world.run(
        script.vm().space()->swap_out(page, pack(contents), script.world.now() + 10s));
    ASSERT_TRUE(saved) << i << ": " << saved.error().message;
  }
  script.world.run_for(1s);
  disk.on_write = observe;
  EXPECT_GT(spoilt, 1500);
  script.host.lose_power();
  script.heal_and_read();
}

TEST(DamagedDisk, ABadBitInACommitThatOthersKnowOfCostsOnlyThatPage) {
  Script script;
  const PageNo page = script.pages_where(&PageLocation::is_local).front();
  ASSERT_TRUE(script.world.run(script.write(page)));
  const PageLocation place = script.host.shard().location_of(script.vm().model.id(), page);
  const CommitCounter counter = *script.host.computer().rollback_marker.counter;
  script.host.lose_power();
  ASSERT_TRUE(script.world.run(
      script.cluster.registry.update_disk(script.host.name(), [&](pb::DiskRecord& record) {
        record.set_commits(counter.commits);
        sign(script.host.computer().signer, record);
      })));
  const Extents extents(kMiB, host_extent_bytes(kMiB));
  script.host.computer().disk.flip_bit(extents.offset_of(place.extent()) + place.offset());
  script.cluster.note_bad_sector(script.host);
  script.heal_and_read();
  EXPECT_TRUE(script.pages_where(&PageLocation::is_lost).empty());
}

// The first run of each seed only finds out where the record will go.
TEST(DamagedDisk, AnOverwriteThatIsTornOverAnUnreadableSectorCostsNothing) {
  for (uint64_t seed = 0; seed < 16; ++seed) {
    std::optional<uint64_t> own_byte;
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
        // The record's last sector may hold the start of another.
        own_byte =
            extents.offset_of(place.extent()) + place.offset() + place.length() - kSectorSize;
        continue;
      }
      disk.make_unreadable(*own_byte);
      {
        Scope writing;
        writing.spawn(
            [](Task<Result<>> write) -> Task<> { co_await std::move(write); }(script.write(page)));
        script.world.run_for(5ms);
      }
      script.host.lose_power();
      script.heal_and_read();
      EXPECT_TRUE(script.world.run(script.vm().space()->swap_in(page, Need::read)));
    }
  }
}

// The missing seal shows that the commit was never acknowledged, so the model allows no loss.
TEST(DamagedDisk, AnOverwriteThatAKillCutsShortOverAnUnreadableSectorCostsNothing) {
  for (uint64_t seed = 0; seed < 16; ++seed) {
    Script script(seed);
    script.world.run_for(15s);
    Disk& disk = script.host.computer().disk;
    disk.write_latency = 10ms;
    // A commit's data comes before its frames. A record's first sector may hold another's end.
    bool is_first = true;
    const auto on_write = std::exchange(disk.on_write, [&](const NvmWrite& write) {
      if (std::exchange(is_first, false)) disk.make_unreadable(write.offset + kSectorSize);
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

struct Move {
  PageNo page = 0;
  PageLocation from;
  PageLocation to;
};

uint64_t middle_of(PageLocation record) {
  const Extents extents(kMiB, host_extent_bytes(kMiB));
  return extents.offset_of(record.extent()) + record.offset() + record.length() / 2;
}

// Runs `load` until a commit has moved one of the pages to local NVM. Then the power fails.
Move lose_power_after_a_move(Script& script, const std::vector<PageNo>& pages, Task<> load) {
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
      ensure(script.world.now() < deadline, "the load moves a page");
      script.world.run_for(100us);
    }
  }
  const PageNo page = *std::ranges::find_if(pages, has_moved);
  const Move move{page, before[page], location_of(page)};
  Image synced = disk.durable();
  script.host.lose_power();
  disk.restore(std::move(synced));  // Nothing of a commit that was under way survives.
  return move;
}

// The page's new record is unreadable, which is also what a torn write to a bad sector leaves.
void expect_a_failed_move_to_be_undone(Script& script, Move move) {
  script.host.computer().disk.make_unreadable(middle_of(move.to));
  script.host.start();
  ASSERT_TRUE(script.host_comes_back());
  EXPECT_NE(script.host.shard().location_of(script.vm().model.id(), move.page), move.to);
  script.host.lose_power();  // The page's return is durable.
  script.heal_and_read();
}

Move lose_power_after_an_evacuation(Script& script) {
  // Half-sized pages with gaps between them, which whole pages do not fit. So some have to move.
  const std::vector<PageNo> stored = script.pages_where(&PageLocation::is_stored);
  for (const PageNo page : stored) EXPECT_TRUE(script.free(page));
  for (const PageNo page : stored) {
    const ContentId half = draw_content_of_size(script.world.random(), kPageSize / 2);
    EXPECT_TRUE(
        script.world.run(script.vm().space()->swap_out(page, pack(contents_of(half)), kNever)));
  }
  std::vector<PageNo> kept;
  std::vector<PageNo> rewritten;
  for (const PageNo page : stored) {
    const bool is_local = script.host.shard().location_of(script.vm().model.id(), page).is_local();
    if (is_local && page % 2 == 0) {
      kept.push_back(page);
    } else {
      EXPECT_TRUE(script.free(page));
      rewritten.push_back(page);
    }
  }
  const auto rewrite = [](Script& run, std::vector<PageNo> pages) -> Task<> {
    for (;;) co_await run.write(run.world.random().pick(pages));
  };
  return lose_power_after_a_move(script, kept, rewrite(script, rewritten));
}

TEST(DamagedDisk, APageThatTheLastCommitMovedToABadSectorKeepsItsFormerRecord) {
  Script script;
  expect_a_failed_move_to_be_undone(script, lose_power_after_an_evacuation(script));
}

// The start can read neither record, so it cannot know which of them is the good one.
TEST(DamagedDisk, AMoveWhoseRecordsAreBothUnreadableAtTheStartKeepsTheGoodOne) {
  for (const bool is_torn : {true, false}) {
    Script script;
    const Move move = lose_power_after_an_evacuation(script);
    Disk& disk = script.host.computer().disk;
    disk.flip_bit(middle_of(is_torn ? move.to : move.from));
    for (const PageLocation record : {move.from, move.to})
      disk.misread(middle_of(record), Disk::Misread::fails);
    script.host.start();
    ASSERT_TRUE(script.host_comes_back());
    script.world.run_for(5s);
    for (const PageLocation record : {move.from, move.to}) disk.read_right_again(middle_of(record));
    script.heal_and_read();
  }
}

// Wrong bytes prove no more than a read error does, at the start or after it.
TEST(DamagedDisk, NorIsEitherRecordOfAMoveGivenUpWhileBothAreMisread) {
  for (const bool is_torn : {true, false}) {
    for (const auto at_start : {Disk::Misread::fails, Disk::Misread::wrong_bytes}) {
      Script script;
      const Move move = lose_power_after_an_evacuation(script);
      Disk& disk = script.host.computer().disk;
      const std::array sectors = {middle_of(move.from), middle_of(move.to)};
      disk.flip_bit(sectors[is_torn ? 1 : 0]);
      for (const uint64_t sector : sectors) disk.misread(sector, at_start);
      script.host.start();
      ASSERT_TRUE(script.host_comes_back());
      for (const uint64_t sector : sectors) disk.misread(sector, Disk::Misread::wrong_bytes);
      script.world.run_for(10s);
      for (const uint64_t sector : sectors) disk.read_right_again(sector);
      script.heal_and_read();
    }
  }
}

TEST(DamagedDisk, APageThatTheLastCommitPromotedToABadSectorReturnsToThePool) {
  Script script(1, 1, "heat");
  script.world.run_for(15s);
  const PageNo page = script.pages_where(&PageLocation::in_pool).front();
  const auto read = [](Script& run, PageNo hot) -> Task<> {
    for (;;) co_await run.vm().space()->swap_in(hot, Need::read);
  };
  expect_a_failed_move_to_be_undone(script,
                                    lose_power_after_a_move(script, {page}, read(script, page)));
}

TEST(DamagedDisk, ACleanerThatCannotReadGivesNothingUp) {
  Script script;
  Disk& disk = script.host.computer().disk;
  const auto local = script.pages_where(&PageLocation::is_local);
  disk.reads_fail = true;
  for (int round = 0; round < 3; ++round) script.write_all({local.begin(), local.begin() + 20});
  disk.reads_fail = false;
  EXPECT_TRUE(script.pages_where(&PageLocation::is_lost).empty());
  script.heal_and_read();
}

TEST(DamagedDisk, ADiskThatCannotBeReadIsNotTakenForAnEmptyOrAnOldOne) {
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

}  // namespace
}  // namespace tierswap::sim
