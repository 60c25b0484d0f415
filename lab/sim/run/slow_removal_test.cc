// A removed VM's pages are freed beside the changes that follow.
#include <gtest/gtest.h>

#include "sim/faults/faults.h"
#include "sim/run/test_swap_disks.h"

namespace tierswap::sim {
namespace {

// The host's drive is so slow that a removal is answered before its VM has left the index.
struct SlowRemoval : testing::Test, SwapDisks {
  SlowRemoval() : SwapDisks({.host_nvm_bytes = 4 * kMiB, .pool_nvm_bytes = 16 * kMiB}) {
    Tenant& disk = reserve_the_rest(host(0));
    spec.set_name(disk.model.spec.name());
    spec.set_size_bytes(disk.model.spec.size_bytes());
    spec.set_quota_bytes(spec.size_bytes());
    EXPECT_TRUE(saves_all(disk));
    host(0).computer().disk.write_latency = 3s;
    host(0).order_removal(spec.name());
    EXPECT_TRUE(world.run_until([this] { return !host(0).is_removing(spec.name()); }, 120s));
    EXPECT_TRUE(shard().is_discarding());
  }

  Shard& shard() { return host(0).shard(); }
  void expect_nothing_left() {
    host(0).computer().disk.write_latency = 50us;
    host(0).start();
    heal();
    EXPECT_EQ(shard().status().vms_size(), 0);
    EXPECT_TRUE(world.run_until([this] { return shard().status().pool().used_bytes() == 0; }));
  }

  pb::VmSpec spec;
};

TEST_F(SlowRemoval, GivesItsNameAndAllItsRoomToTheNextVm) {
  EXPECT_GT(shard().status().room_bytes(), spec.size_bytes() / 2);
  const Result<> added = world.run(shard().add_vm(spec));
  EXPECT_TRUE(added) << added.error().message;
}

TEST_F(SlowRemoval, IsFinishedAfterAPowerLoss) {
  host(0).lose_power();
  expect_nothing_left();
}

TEST_F(SlowRemoval, IsNotUndoneByTheLossOfTheDisk) {
  wipe(cluster, host(0));
  expect_nothing_left();
}

}  // namespace
}  // namespace tierswap::sim
