// A second journal reads the log while the first appends to it, and then takes its place.
#include "journal/test_node.h"

namespace tierswap {
namespace {

// NOLINTBEGIN(*-optional-access)
struct FollowedNode : JournalNode {
  explicit FollowedNode(uint64_t seed) : JournalNode(seed, 1 * kMiB) {
    restart();
    for (uint64_t commits = world.loop.random() % 200; commits > 0; --commits) world.run(step());
  }

  // Its data goes round all the extents that the log does not need, so trimmed ones are reused.
  Task<> step() {
    for (int i = 0; i < 40; ++i) set(world.loop.random() % 3000, ++last_value);
    if (data.size() == 8) {
      journal->release(data.front());
      data.pop_front();
    }
    if (const std::optional<ExtentId> extent = journal->allocate())
      journal->write(journal->offset_of(data.emplace_back(*extent)), contents);
    co_await journal->durable();
  }
  Task<> write_while(const bool& goes_on) {
    while (goes_on) co_await step();
  }

  void follow_under_load() {
    bool goes_on = true;
    Scope writer;
    writer.spawn(write_while(goes_on));
    EXPECT_TRUE(world.run(successor.follow()));
    goes_on = false;
    world.run_for(1s);
  }
  Result<> take_over() {
    world.run_for(1s);
    journal.reset();
    const Result<> opened = world.run(successor.open());
    if (!opened) return opened;
    for (const ExtentId extent : data) successor.claim(extent);
    return world.run(successor.start());
  }
  void expect_whole_data() {
    for (const ExtentId extent : data) {
      EXPECT_EQ(
          world.run(computer.machine().nvm.read(successor.offset_of(extent), contents.size())),
          contents);
    }
  }

  const Bytes contents = Bytes(extent_bytes / 2, 'd');  // It covers one copy of a trimmed log.
  std::deque<ExtentId> data;
  uint64_t last_value = 0;
  TestCounters followed;
  Journal successor{computer.machine(), followed, {.label = "mine", .extent_bytes = extent_bytes}};
};

TEST(FollowedJournal, EndsUpAsItsWriterWas) {
  int taken_over = 0;
  for (uint64_t seed = 1; seed <= 60; ++seed) {
    SCOPED_TRACE(seed);
    FollowedNode node(seed);
    node.follow_under_load();
    for (uint64_t commits = seed; commits > 0; --commits) node.world.run(node.step());
    node.world.run_for(1s);
    const CommitCounter counter = node.journal->counter();
    const uint32_t free_extents = node.journal->free_extents();
    const Result<> taken = node.take_over();
    node.expect_whole_data();
    if (failed_with(taken, Code::conflict)) continue;
    ASSERT_TRUE(taken);
    ++taken_over;
    EXPECT_EQ(node.followed.values, node.state.values);
    EXPECT_EQ(node.successor.counter(), counter);
    EXPECT_EQ(node.successor.free_extents(), free_extents);
  }
  EXPECT_GT(taken_over, 10);
}

TEST(FollowedJournal, GivesBackTheExtentsThatWereTrimmedMeanwhile) {
  FollowedNode node(1);
  for (uint64_t counter = 0; counter < 3000; ++counter) {
    node.set(counter, 1);
    if (counter % 40 == 0) node.commit();
  }
  // It follows afresh after each commit, until the next one ends a checkpoint.
  for (int commits = 0; commits < 1000; ++commits) {
    TestCounters followed;
    Journal successor(node.computer.machine(), followed,
                      {.label = "mine", .extent_bytes = node.extent_bytes});
    const uint64_t log_bytes = node.journal->log_bytes();
    bool goes_on = true;
    Scope writer;
    writer.spawn(node.write_while(goes_on));
    ASSERT_TRUE(node.world.run(successor.follow()));
    goes_on = false;
    node.world.run_for(1s);
    if (node.journal->log_bytes() >= log_bytes || !node.world.run(successor.open())) continue;
    EXPECT_EQ(successor.log_bytes(), node.journal->log_bytes());
    EXPECT_EQ(followed.values, node.state.values);
    return;
  }
  FAIL() << "no trim met a follower";
}

TEST(FollowedJournal, NeverRepairsALogThatHasBeenTrimmed) {
  int refused = 0;
  for (uint64_t commits = 40; commits < 240; commits += 5) {
    FollowedNode node(2);
    node.follow_under_load();
    for (uint64_t done = 0; done < commits; ++done) node.world.run(node.step());
    refused += failed_with(node.take_over(), Code::conflict) ? 1 : 0;
    node.expect_whole_data();
  }
  EXPECT_GT(refused, 0);
}

TEST(FollowedJournal, RefusesADiskThatWentBackMeanwhile) {
  FollowedNode node(3);
  node.world.run_for(1s);
  const auto earlier = node.computer.disk.durable();
  for (int commits = 0; commits < 5; ++commits) node.world.run(node.step());
  node.follow_under_load();
  node.computer.disk.restore(earlier);
  EXPECT_FALSE(node.take_over());
}
// NOLINTEND(*-optional-access)

}  // namespace
}  // namespace tierswap
