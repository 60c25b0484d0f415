// A start takes many steps and long waits. These tests end it after each of its writes in turn, and
// announce a restore of etcd in each of its waits. Every reboot here has a new boot id.
#include <gmock/gmock.h>

#include "sim/run/test_reboot_story.h"

namespace tierswap::sim {
namespace {

enum class End : uint8_t { kill, reboot };

struct Interruption : RebootStory {
  void end(End how) { how == End::kill ? host.kill() : reboot(); }
  // A step is a commit, or a write to etcd. False if the start needs fewer.
  bool end_start_after(int steps, End how) {
    steps_left = steps;
    host.computer.etcd.on_change = [this](const std::string&) { --steps_left; };
    start(host);
    auto last = counter();
    EXPECT_TRUE(world.run_until([&] {
      if (std::exchange(last, counter()) != counter()) --steps_left;
      return steps_left <= 0 || host.serves();
    })) << waiting_for();
    host.computer.etcd.on_change = {};
    end(how);
    return steps_left <= 0;
  }

  // Leaves the host off, on a disk that has every write but lacks a later compaction.
  void miss_a_compaction(End how = End::reboot) {
    std::map<PageNo, PageLocation> kept;
    for (const PageNo page : pool_pages()) {
      if (page % 5 == 0) {
        kept[page] = place_of(page);
      } else {
        begin_change(host, page, /*frees=*/true);
      }
    }
    await_answers();
    end(how);
    const Image copy = host.computer.disk.durable();
    ASSERT_TRUE(comes_up());
    world.run_for(30s);
    ASSERT_TRUE(
        std::ranges::any_of(kept, [&](auto it) { return place_of(it.first) != it.second; }));
    end(how);
    host.computer.disk.restore(copy);
  }

  // Leaves the host off, on a disk with an unanswered change to a page that has been read since.
  void read_past_a_change(PageNo page, bool frees) {
    begin_change(host, page, frees);
    ASSERT_TRUE(world.run_until([&] { return !place_of(page).in_pool(); }));
    const Image own = reboot_onto({});
    ASSERT_TRUE(comes_up());
    ASSERT_TRUE(place_of(page).in_pool());
    pages[page].may_hold = {value_of(page)};
    world.run_for(2s);
    reboot_onto(own);
  }
  uint64_t value_of(PageNo page) {
    return load<uint64_t>(world.run(host.vm->space().swap_in(page, Need::read))->contents.bytes);
  }
  void expect_every_page() {
    ASSERT_TRUE(comes_up()) << waiting_for();
    world.run_for(20s);
    read_all(host);
  }

  // Leaves the host off. Its disk and etcd's lack a write that only etcd had recorded, and nothing
  // shows that yet.
  void lose_the_only_record() {
    reboot();
    ASSERT_TRUE(comes_up());
    world.run_for(5s);
    const Image old = host.computer.disk.durable();
    const Etcd::Keys backup = world.etcd.keys;
    for (PoolActor& node : pool) node.kill();
    PageNo page = 0;
    while (!place_of(page).is_local()) ++page;
    const uint64_t before = value_of(page);
    begin_change(host, page, /*frees=*/false);
    await_answers();
    ASSERT_FALSE(pages[page].may_hold.contains(before));
    reboot_onto(old);
    world.etcd.keys = backup;
    world.etcd.begin_era(EraCause::cold_start);
    for (PoolActor& node : pool) node.start();
    world.run_for(5s);
  }

  int steps_left = 0;
};

class InterruptedStart : public testing::TestWithParam<End> {};
INSTANTIATE_TEST_SUITE_P(Ends, InterruptedStart, testing::Values(End::kill, End::reboot));

TEST_P(InterruptedStart, StillFindsThePagesThatWereMoved) {
  for (int steps = 1; !HasFailure(); ++steps) {
    SCOPED_TRACE(steps);
    Interruption story;
    story.miss_a_compaction();
    if (!story.end_start_after(steps, GetParam())) break;
    story.expect_every_page();
  }
}

TEST_P(InterruptedStart, TakesNoOrderThatWouldSkipTheCatchUp) {
  Interruption story;
  story.miss_a_compaction();
  story.start(story.host);
  ASSERT_TRUE(story.world.run_until([&] { return story.waiting_for().contains("the lease of"); }));
  story.end(GetParam());
  story.world.etcd.down = true;
  ASSERT_FALSE(story.comes_up());
  EXPECT_FALSE(story.host.daemon->override_start(pb::TRUST_DISK));
  story.world.etcd.down = false;
  story.expect_every_page();
}

// The disk goes back within one boot, so the rollback marker shows that it is behind.
class DiskThatIsBehind : public testing::TestWithParam<bool> {};
INSTANTIATE_TEST_SUITE_P(EtcdIsDown, DiskThatIsBehind, testing::Bool());

TEST_P(DiskThatIsBehind, TakesNoOrderThatWouldSkipTheCatchUp) {
  Interruption story;
  story.miss_a_compaction(End::kill);
  story.world.etcd.down = GetParam();
  for (PoolActor& node : story.pool) node.kill();
  ASSERT_FALSE(story.comes_up());
  const Result<> ordered = story.host.daemon->override_start(pb::TRUST_DISK);
  story.world.run_for(5s);
  story.world.etcd.down = false;
  for (PoolActor& node : story.pool) node.start();
  story.world.run_for(5s);
  story.expect_every_page();
  EXPECT_TRUE(story.has_all_answers()) << "a page cannot be read";
  EXPECT_FALSE(ordered);
}

TEST_P(InterruptedStart, StillGivesUpAnUnansweredChange) {
  for (const bool frees : {false, true}) {
    for (int steps = 1; !HasFailure(); ++steps) {
      SCOPED_TRACE(steps);
      Interruption story;
      const CommitCounter before = *story.counter();
      story.read_past_a_change(story.pool_pages().front(), frees);
      if (!story.end_start_after(steps, GetParam())) break;
      ASSERT_TRUE(story.comes_up()) << story.waiting_for();
      EXPECT_GT(story.counter()->last_change().incarnation, before.incarnation)
          << "a copy of the disk that has the change would pass for current";
      story.expect_every_page();
    }
  }
}

TEST_P(InterruptedStart, LeavesEveryPoolPageToARecovery) {
  for (int steps = 1; !HasFailure(); ++steps) {
    SCOPED_TRACE(steps);
    Interruption story;
    const PageNo page = story.pool_pages().front();
    story.read_past_a_change(page, /*frees=*/false);
    const bool was_cut_short = story.end_start_after(steps, GetParam());
    story.reboot_onto({});
    story.pages[page].outlasts_the_disk = true;
    story.note_other_host_disk();
    story.expect_every_page();
    if (!was_cut_short) break;
  }
}

TEST_P(InterruptedStart, StillRecoversFromAnOldOrEmptyDisk) {
  for (const bool is_empty : {false, true}) {
    for (int steps = 1; !HasFailure(); ++steps) {
      SCOPED_TRACE(steps);
      Interruption story;
      const Image old = is_empty ? Image() : story.host.computer.disk.durable();
      for (PageNo page = 0; page < Story::kPages; page += 30)
        story.begin_change(story.host, page, /*frees=*/false);
      story.await_answers();
      story.reboot_onto(old);
      story.note_other_host_disk();
      if (!story.end_start_after(steps, GetParam())) break;
      story.expect_every_page();
    }
  }
}

// The parameter is a part of what the start says that it waits for.
class NewEraDuringAStart : public testing::TestWithParam<const char*> {
 protected:
  void begin_era_in_the_wait(EraCause cause) {
    story.start(story.host);
    ASSERT_TRUE(story.world.run_until([&] { return story.waiting_for().contains(GetParam()); }));
    story.world.etcd.begin_era(cause);
  }

  Interruption story;
};
INSTANTIATE_TEST_SUITE_P(Waits, NewEraDuringAStart,
                         testing::Values("to confirm that its disk", "to record its start",
                                         "its start to go on", "the lease of", "two pool nodes"));

TEST_P(NewEraDuringAStart, ARestoreNeedsAnOrder) {
  story.lose_the_only_record();
  begin_era_in_the_wait(EraCause::restore);
  ASSERT_FALSE(story.comes_up());
  EXPECT_THAT(story.waiting_for(), testing::HasSubstr("etcd was restored"));
}

TEST_P(NewEraDuringAStart, ThatOrderCostsACurrentDiskNothing) {
  story.miss_a_compaction();
  begin_era_in_the_wait(EraCause::restore);
  ASSERT_FALSE(story.comes_up());
  ASSERT_TRUE(story.host.daemon->override_start(pb::TRUST_DISK));
  story.expect_every_page();
}

TEST_P(NewEraDuringAStart, AColdStartNeedsNone) {
  story.miss_a_compaction();
  begin_era_in_the_wait(EraCause::cold_start);
  story.expect_every_page();
  story.reboot_onto({});
  story.note_other_host_disk();
  story.expect_every_page();
}

// The pool falls silent in each wait, so that the new era finds the recovery half done.
TEST(NewEraDuringARecovery, CostsNoPoolPage) {
  for (const char* wait : {"the lease of", "to list its pages", "two pool nodes"}) {
    SCOPED_TRACE(wait);
    Interruption story;
    story.reboot();  // The first boot has no id.
    ASSERT_TRUE(story.comes_up());
    story.reboot_onto({});
    story.note_other_host_disk();
    story.start(story.host);
    ASSERT_TRUE(story.world.run_until([&] { return story.waiting_for().contains(wait); }));
    for (PoolActor& node : story.pool) node.computer.process.pause();
    story.world.etcd.begin_era(EraCause::cold_start);
    ASSERT_TRUE(story.world.run_until([&] { return story.waiting_for().contains("to answer"); }));
    for (PoolActor& node : story.pool) node.computer.process.resume();
    story.expect_every_page();
  }
}

class RestoreDuringAStart : public testing::Test {
 protected:
  Interruption story;
};

TEST_F(RestoreDuringAStart, NeedsAnOrderUntilTheFirstRootIsWritten) {
  story.lose_the_only_record();
  story.start(story.host);
  for (const char* wait : {"two pool nodes", "to record its start"})
    ASSERT_TRUE(story.world.run_until([&] { return story.waiting_for().contains(wait); }));
  story.world.etcd.begin_era(EraCause::restore);
  ASSERT_FALSE(story.comes_up());
  EXPECT_THAT(story.waiting_for(), testing::HasSubstr("etcd was restored"));
}

TEST_F(RestoreDuringAStart, ExposesTheDiskIfItBringsTheRecordBack) {
  Etcd::Keys latest;
  story.host.computer.etcd.on_change = [&](const std::string&) {
    story.world.loop.post([&] { latest = story.world.etcd.keys; });
  };
  story.lose_the_only_record();
  story.host.computer.etcd.on_change = {};
  story.start(story.host);
  ASSERT_TRUE(story.world.run_until([&] { return story.waiting_for().contains("the lease of"); }));
  story.world.etcd.restore(latest);
  ASSERT_FALSE(story.comes_up());
  EXPECT_FALSE(story.host.daemon->override_start(pb::TRUST_DISK));
  ASSERT_TRUE(story.host.daemon->override_start(pb::TRUST_CATALOG));
  story.note_other_host_disk();
  story.expect_every_page();
}

}  // namespace
}  // namespace tierswap::sim
