// The room of the pages that a host has freed goes to second copies, also while that host is down.
#include <gtest/gtest.h>

#include "sim/faults/faults.h"
#include "sim/run/test_known_bug.h"
#include "sim/run/test_swap_disks.h"

namespace tierswap::sim {
namespace {

// Two nodes have room for two copies of the pages that stay, but not of those that are freed.
struct FreedPoolPages : SwapDisks {
  static constexpr PageNo kPages = 2000;

  explicit FreedPoolPages(uint64_t seed = 1)
      : SwapDisks({.hosts = 2, .dram_bytes = 0, .pool_nvm_bytes = 8 * kMiB}, seed) {
    EXPECT_TRUE(saves_all(large) && saves_all(small));
    host(0).computer().port.tamper = [this](bool is_reply, Bytes& message) {
      if (pb::Request request; !is_reply && request.ParseFromString(message))
        releases += request.release_slots().releases_size();
    };
  }

  void free_seven_in_sixteen(PageNo end = kPages, Duration rest = 2s) {
    for (PageNo page = 0; page < end; page += 16)
      ASSERT_TRUE(world.run(large.space()->free({page, 7}, kNever)));
    world.run_for(rest);
  }
  uint64_t single_copy_bytes() {
    return node(0).status().single_copy_bytes() + node(1).status().single_copy_bytes();
  }
  size_t unreadable_pages(Tenant& disk) {
    return std::ranges::count_if(pages_between(0, disk.model.pages.size()), [&](PageNo page) {
      return !world.run(disk.space()->swap_in(page, Need::read));
    });
  }

  Tenant& large = add(host(0), kPages);
  Tenant& small = add(host(1), 600);
  int releases = 0;
};

class StoppedHost : public testing::TestWithParam<int> {};

TEST_P(StoppedHost, ItsFreedPagesGiveWayToSecondCopies) {
  FreedPoolPages run(GetParam());
  run.free_seven_in_sixteen();
  run.host(0).kill();
  wipe(run.cluster, run.node(2));
  run.world.run_for(30s);
  EXPECT_EQ(run.single_copy_bytes(), 0);

  wipe(run.cluster, run.node(1));
  for (Node* each : run.cluster.nodes()) each->start();
  run.world.run_for(30s);
  EXPECT_EQ(run.unreadable_pages(run.small), 0);
  EXPECT_EQ(run.unreadable_pages(run.large), 0);
  EXPECT_TRUE(run.saves_all(run.large)) << "the host gets its room back";
  EXPECT_EQ(run.unreadable_pages(run.large), 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, StoppedHost, testing::Range(1, 4));

// The first frees show when a round of releases has just ended.
TEST(HostThatDiesAtOnce, ItsLastFreesGiveWayToSecondCopies) {
  FreedPoolPages run;
  run.free_seven_in_sixteen(16, 0s);
  ASSERT_TRUE(run.world.run_until([&] { return run.releases > 0; }));
  run.free_seven_in_sixteen(FreedPoolPages::kPages, 0s);
  run.host(0).kill();
  wipe(run.cluster, run.node(2));
  run.world.run_for(30s);
  EXPECT_EQ(run.single_copy_bytes(), 0) << "live pages have no second copy";
}

// A node answers so if one of the copies is being refilled.
TEST(HostThatDiesAtOnce, AlsoIfItsLastRoundHasMetARefill) {
  FreedPoolPages run;
  std::set<uint64_t> calls;
  run.host(0).computer().port.tamper = [&](bool is_reply, Bytes& message) {
    if (pb::Request request;
        !is_reply && request.ParseFromString(message) && request.has_release_slots())
      calls.insert(request.id());
  };
  std::set<size_t> refusers;
  for (const size_t n : {0, 1, 2}) {
    run.node(n).computer().port.tamper = [&, n](bool is_reply, Bytes& message) {
      pb::Reply reply;
      if (!is_reply || !reply.ParseFromString(message) || !calls.contains(reply.id()) ||
          reply.body_case() != pb::Reply::BODY_NOT_SET || !refusers.insert(n).second)
        return;
      reply.set_error_code(std::to_underlying(Code::conflict));
      message = reply.SerializeAsString();
    };
  }
  run.free_seven_in_sixteen(FreedPoolPages::kPages / 8, 0s);
  ASSERT_TRUE(run.world.run_until([&] { return refusers.size() >= 2; }));
  run.free_seven_in_sixteen(FreedPoolPages::kPages, 0s);
  run.host(0).kill();
  wipe(run.cluster, run.node(2));
  run.world.run_for(30s);
  EXPECT_EQ(run.single_copy_bytes(), 0) << "live pages have no second copy";
}

TEST(HostThatDiesAtOnce, SoDoThoseOfAPagedGuest) {
  expect_known_bug("X17", "live pages have no second copy", [] {
    FreedPoolPages run;
    run.large.space()->record_as_memory();
    run.free_seven_in_sixteen(16, 0s);
    ASSERT_TRUE(run.world.run_until([&] { return run.releases > 0; }, 30s));
    run.free_seven_in_sixteen(FreedPoolPages::kPages, 0s);
    run.host(0).kill();
    wipe(run.cluster, run.node(2));
    run.world.run_for(30s);
    EXPECT_EQ(run.single_copy_bytes(), 0) << "live pages have no second copy";
  });
}

// Its own disk may come back.
TEST(Releases, NoneComesFromAHostThatSparesItsSegments) {
  FreedPoolPages run;
  run.free_seven_in_sixteen();
  ASSERT_GT(run.releases, 0);
  wipe(run.cluster, run.host(0));
  run.releases = 0;
  run.host(0).start();
  run.world.run_for(60s);
  ASSERT_TRUE(run.host(0).serving());
  EXPECT_EQ(run.releases, 0);
}

// Another daemon may have fenced the others.
TEST(Releases, NoneComesWithoutAMajorityOfTheWitnesses) {
  FreedPoolPages run;
  run.free_seven_in_sixteen();
  for (const size_t n : {1, 2}) run.part(run.host(0), run.node(n));
  run.node(0).kill();
  run.node(0).start();
  run.releases = 0;
  ASSERT_TRUE(run.saves(run.large, {0}));
  run.world.run_for(8s);
  EXPECT_EQ(run.releases, 0);
  run.world.fabric.mend_all();
  run.world.run_for(10s);
  EXPECT_GT(run.releases, 0);
}

}  // namespace
}  // namespace tierswap::sim
