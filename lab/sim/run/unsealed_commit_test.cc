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

}  // namespace
}  // namespace tierswap::sim
