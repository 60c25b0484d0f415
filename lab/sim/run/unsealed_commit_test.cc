// A host loses power just after it has acknowledged a commit, which is damaged before it is sealed.
#include <gmock/gmock.h>

#include "host/store/local_log.h"
#include "sim/run/test_script.h"

namespace tierswap::sim {
namespace {

class UnsealedCommit : public testing::Test, protected Script {
 protected:
  void write_and_lose_power() {
    ASSERT_TRUE(world.run(write(page, 10s)));
    const PageLocation place = host.shard().location_of(vm().model.id(), page);
    host.lose_power();
    const Extents extents(kMiB, host_extent_bytes(kMiB));
    host.computer().disk.flip_bit(extents.offset_of(place.extent()) + place.offset());
    cluster.note_bad_sector(host);
  }

  void expect_only_that_page_to_fail() {
    heal_and_read();
    EXPECT_TRUE(failed_with(world.run(vm().space()->swap_in(page, Need::read)), Code::lost));
    EXPECT_TRUE(pages_where(&PageLocation::is_lost).empty());
  }

  const PageNo page = pages_where(&PageLocation::is_local).front();
};

TEST_F(UnsealedCommit, ThePoolsRecordKeepsIt) {
  host.computer().etcd.cut_off = true;
  write_and_lose_power();
  host.computer().etcd.cut_off = false;
  expect_only_that_page_to_fail();
}

TEST_F(UnsealedCommit, SoDoesEtcds) {
  cut_host_off_both_ways();
  write_and_lose_power();
  expect_only_that_page_to_fail();
}

TEST_F(UnsealedCommit, WithoutEitherTheOrderToStartStatesItsRisk) {
  write_and_lose_power();
  cut_host_off_both_ways();
  host.computer().etcd.cut_off = true;
  host.start();
  world.run_for(10s);
  ASSERT_EQ(host.remedy(), pb::TRUST_DISK);
  EXPECT_THAT(host.shard().status().cost_of_remedy(), testing::HasSubstr("earlier contents"));
}

TEST_F(UnsealedCommit, AChangeToAVmIsSealedBeforeItIsApplied) {
  const auto sealed_commits = [&] {
    const Bytes sector = host.computer().disk.durable().read(0, kSectorSize);
    pb::Superblock superblock;
    EXPECT_TRUE(superblock.ParseFromString(sector.substr(24, load<uint64_t>(sector.substr(8)))));
    return superblock.durable_commits();
  };
  cluster.order_vm(host, 1, Activity::rest);
  while (host.shard().status().vms_size() < 2) world.run_for(20us);
  EXPECT_EQ(sealed_commits(), host.computer().rollback_marker.counter->commits);
}

// No other node has heard of a memory guest's commit, and the guest and the marker go with the
// power. So it is sealed before it is acknowledged.
struct UnsealedSwapOut : testing::Test, PagingHost {
  UnsealedSwapOut()
      : PagingHost({.dram_bytes = 0}, 1, 128, 128, {.dense = 1, .resident_pages = 32}) {}

  SwapSpace& space() { return *guest(0).space(); }

  void swap_out() {
    const ContentId content = draw_content(world.random(), 1);
    ASSERT_TRUE(world.run(space().swap_out(0, pack(contents_of(content)), kNever)));
  }

  void swap_out_and_restart_on_a_bad_record() {
    swap_out();
    const PageLocation place = host.shard().location_of(guest(0).model.id(), 0);
    host.lose_power();
    const Extents extents(kMiB, host_extent_bytes(kMiB));
    host.computer().disk.make_unreadable(extents.offset_of(place.extent()) + place.offset() +
                                         kSectorSize);
    host.has_bad_sector = true;
    cluster.note_bad_sector(host);
    host.start();
  }
};

TEST_F(UnsealedSwapOut, TheOlderPageIsNotReadEvenBeforeTheNextGuestAttaches) {
  swap_out();
  swap_out_and_restart_on_a_bad_record();
  guest(0).behavior.resident_pages = 0;
  ASSERT_TRUE(world.run_until([&] { return host.serving(); }, 60s));
  Scope reading;
  reading.spawn([](SwapSpace& vm) -> Task<> { co_await vm.swap_in(0, Need::read); }(space()));
  world.run_for(10s);
  EXPECT_EQ(reading.size(), 1);
  EXPECT_EQ(dynamic_cast<CheckedSpace&>(space()).locate(0).version, Version::none);
}

TEST_F(UnsealedSwapOut, APowerLossAndABadSectorDoNotUndoIt) {
  swap_out();
  const auto location = [&] { return host.shard().location_of(guest(0).model.id(), 0); };
  const PageLocation older = location();
  swap_out_and_restart_on_a_bad_record();
  guest(0).behavior.resident_pages = 0;  // No new guest frees the pages.
  ASSERT_TRUE(world.run_until([&] { return host.serving(); }, 60s));
  EXPECT_TRUE(location().is_local() && location() != older);
}

TEST_F(UnsealedSwapOut, TheNextGuestFindsZeros) {
  for (const bool was_stored : {true, false}) {
    swap_out();
    if (!was_stored) ASSERT_TRUE(world.run(space().free({0, 1}, kNever)));
    swap_out_and_restart_on_a_bad_record();
    heal();
    EXPECT_TRUE(world.run(space().swap_in(0, Need::read))->contents.is_zero());
  }
}

TEST_F(UnsealedSwapOut, SoDoesOneThatHasNothingToFree) {
  ASSERT_TRUE(world.run(space().free({0, 128}, kNever)));
  swap_out_and_restart_on_a_bad_record();
  heal();
  EXPECT_TRUE(space().is_zero(0));
}

}  // namespace
}  // namespace tierswap::sim
