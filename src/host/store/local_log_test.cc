#include "host/store/local_log.h"

#include <gtest/gtest.h>

#include "host/index/changes.h"
#include "sim/computer.h"

namespace tierswap {
namespace {

constexpr uint32_t kExtentBytes = 64 * kKiB;
constexpr uint32_t kLength = 2 * kKiB;
constexpr PageNo kPagesPerExtent = kExtentBytes / kLength;

// It begins with one closed extent, which is full of the first pages in their order.
struct LocalLogTest : testing::Test {
  LocalLogTest() {
    EXPECT_TRUE(world.run(journal.open()));
    EXPECT_TRUE(world.run(journal.start()));
    journal.set_incarnation(1);
    pb::VmSpec spec;
    spec.set_id(1);
    spec.set_size_bytes(kMiB);
    pb::HostChange change;
    add_vm(change, spec, PageLocation::zero());
    index_writer.append(change);
    commit();
    for (PageNo page = 0; page < kPagesPerExtent; ++page) append(page);
    commit();
    extent = local.closed().at(0).id;
  }
  ~LocalLogTest() override { computer.kill(); }

  Machine boot() {
    computer.boot();
    return computer.machine();
  }
  VmState& vm() { return *index.find(VmId{1}); }
  void append(PageNo page) {
    EXPECT_TRUE(local.append(LocalLog::Writer::guest, vm(), page, Version{page + 1},
                             Bytes(kLength, static_cast<char>(page))));
  }
  uint64_t commit() {
    world.run(journal.durable());
    return journal.counter().commits;
  }
  // Returns the commit in which they die.
  uint64_t free_pages(const std::vector<PageNo>& pages) {
    for (const PageNo page : pages) index_writer.clear(vm(), {page, 1});
    return commit();
  }
  void reopen(uint64_t last_death) {
    std::vector<Occupied> live;
    vm().table.for_each([&](PageNo, PageEntry entry) {
      live.push_back({entry.location.offset(), entry.location.length()});
    });
    world.run(local.reopen(extent, world.run(local.read(extent)),
                           gaps_between(extent, kExtentBytes, live), {}, last_death));
  }

  sim::World world{1};
  sim::Computer computer{world, "host/0", 4 * kMiB};
  Machine machine = boot();
  std::unique_ptr<Policy> policy = make_policy("naive");
  Index index{machine.loop, Bytes(32, 's'), *policy};
  Journal journal{machine, index, {.label = "host", .extent_bytes = kExtentBytes}};
  IndexWriter index_writer{journal, index};
  LocalLog local{machine, journal, index, index_writer};
  ExtentId extent{};
};

TEST_F(LocalLogTest, OpensNoGapUntilACommitHasFollowedItsRecordsDeath) {
  const uint64_t death = free_pages({3});
  reopen(death);
  EXPECT_GT(journal.counter().commits, death);
}

TEST_F(LocalLogTest, NeedsNoCommitToOpenGapsIfOneHasFollowed) {
  const uint64_t death = free_pages({3});
  const uint64_t next = commit();
  reopen(death);
  EXPECT_EQ(journal.counter().commits, next);
}

TEST_F(LocalLogTest, FillsGapsThatAnyRecordFitsInTheirOrderAndKeepsTheirNeighbours) {
  const std::vector<PageNo> dead{1, 2, 3, 4, 7, 8, 9, 11, 12, 13, 14, 15};
  reopen(free_pages(dead));
  for (const PageNo page : dead) append(page);
  commit();
  for (PageNo page = 0; page < kPagesPerExtent; ++page) {
    const PageLocation location = vm().table.get(page).location;
    EXPECT_EQ(location, PageLocation::local(extent, page * kLength, kLength));
    EXPECT_EQ(world.run(local.read_again(location)), Bytes(kLength, static_cast<char>(page)));
  }
}

}  // namespace
}  // namespace tierswap
