// Losses that the promises allow, and that the checks once took for bugs.
#include <gmock/gmock.h>

#include "sim/faults/faults.h"
#include "sim/run/test_script.h"

namespace tierswap::sim {
namespace {

// The second damage stands for a seal that lands after the first, and makes it show.
TEST(LossCheck, CountsTheCopiesOnADiskThatIsRefusedOnlyAfterItsDamage) {
  Script script;
  PoolServer& damaged = script.node(0);
  Disk& disk = damaged.computer().disk;
  damaged.lose_power();
  disk.spoil(0, kBlockSize, Damage::garbage);
  script.cluster.note_bad_sector(damaged);
  disk.spoil(kBlockSize, kBlockSize, Damage::garbage);
  disk.spoil(disk.size() - kBlockSize, kBlockSize, Damage::garbage);

  wipe(script.cluster, damaged);
  wipe(script.cluster, script.node(1));
  script.heal_and_read();
  EXPECT_TRUE(std::ranges::any_of(script.vm().model.pages, [](const VmModel::Page& page) {
    return !page.destroyed_in_pool.empty();
  }));
}

// Replaces pool nodes by empty ones. Until those start, the host moves pages to the first daemons,
// which then fall silent but are not yet declared ended. Returns how many pages cannot be read.
size_t pages_lost_with_first_daemons(Script& script, size_t replaced) {
  for (size_t i = 0; i < replaced; ++i) {
    script.node(i).leave_duplicate();
    script.cluster.note_lost_disk(script.node(i));
  }
  script.node(2).kill();  // So that every move goes to the other two.
  const std::vector<PageNo> local = script.pages_where(&PageLocation::is_local);
  script.write_all(script.pages_where(&PageLocation::in_pool));
  script.world.run_for(1s);
  std::vector<PageNo> moved;
  std::ranges::set_intersection(local, script.pages_where(&PageLocation::in_pool),
                                std::back_inserter(moved));
  EXPECT_FALSE(moved.empty());

  for (size_t i = 0; i < replaced; ++i) {
    script.node(i).duplicate->kill();
    script.node(i).start();
  }
  script.node(2).start();
  script.world.run_for(10s);
  return std::ranges::count_if(moved, [&](PageNo page) {
    return !script.world.run(script.vm().space()->swap_in(page, Need::read));
  });
}

TEST(LossCheck, CountsTheCopiesThatTwoReplacedDaemonsTookAfterTheFault) {
  Script script;
  EXPECT_GT(pages_lost_with_first_daemons(script, 2), 0);
}

TEST(LossCheck, OneReplacedDaemonExcusesNoLoss) {
  Script script;
  EXPECT_EQ(pages_lost_with_first_daemons(script, 1), 0);
  script.cluster.note_lost_disk(script.node(0));
  for (const VmModel::Page& page : script.vm().model.pages)
    EXPECT_TRUE(page.destroyed_in_pool.empty());
}

// Overwrites pool pages until others move there. Returns those, and the host's disk as it was one
// commit before, at a moment when nothing has left the host since that move.
std::pair<std::vector<PageNo>, Image> play_until_a_move(Script& script) {
  Computer& computer = script.host.computer();
  Scope writing;
  writing.spawn([](Script& it) -> Task<> {
    for (const PageNo page : it.pages_where(&PageLocation::in_pool)) {
      std::ignore = co_await it.write(page);
      co_await it.world.loop.sleep(100ms);
    }
  }(script));
  const std::vector<PageNo> local = script.pages_where(&PageLocation::is_local);
  std::optional<CommitCounter> last_commit;
  std::vector<PageNo> moved;
  std::array<Image, 2> disks;  // After the last two commits.
  while (moved.empty() && writing.size() > 0) {
    script.world.run_for(2us);
    if (std::exchange(last_commit, computer.rollback_marker.counter) == last_commit) continue;
    disks = {disks[1], computer.disk.durable()};
    std::ranges::set_intersection(local, script.pages_where(&PageLocation::in_pool),
                                  std::back_inserter(moved));
  }
  return {moved, disks[0]};
}

TEST(LossCheck, APageIsLocalAgainIfARebootUndoesItsMoveBeforeAnyoneHearsOfIt) {
  Script script;
  const auto [moved, before] = play_until_a_move(script);
  ASSERT_FALSE(moved.empty());
  script.replace_disk(script.host, before);
  ASSERT_TRUE(script.host_comes_back());
  for (const PageNo page : moved) {
    EXPECT_TRUE(script.host.shard().location_of(script.vm().model.id(), page).is_local());
    EXPECT_FALSE(script.vm().model.pages[page].may_be_lost());
  }
  script.replace_disk(script.host);
  script.heal_and_read();
}

}  // namespace
}  // namespace tierswap::sim
