#include "host/ledger/root.h"

#include <gtest/gtest.h>

#include "format/serial.h"
#include "host/index/tuning.h"
#include "host/ledger/tuning.h"
#include "registry/signatures.h"
#include "sim/computer.h"

namespace tierswap {
namespace {

struct LedgerRoot : testing::Test {
  Result<StoredRoot> read(const LedgerOwner& as) {
    return world.run(read_root(computer.machine(), as));
  }
  void write(const pb::LedgerRoot& root) {
    ASSERT_TRUE(world.run(swap_root(computer.machine(), owner, *read(owner), root, {})));
  }

  sim::World world;
  sim::Computer computer{world, "host/1"};
  Registry registry{computer.etcd};
  const LedgerOwner owner{.id = OwnerId{1}, .secret = "secret"};
};

TEST_F(LedgerRoot, TheLargestFitsASwapTwice) {
  const pb::Serial serial = encode(Serial{Epoch{UINT64_MAX}, UINT64_MAX});
  pb::LedgerRoot root;
  root.set_epoch(UINT64_MAX);
  name_machine(root, {}, {.machine = {MachineId{1}, false, BootId{1}}});
  pb::LedgerHead& head = *root.mutable_head();
  *head.mutable_counter() =
      encode(CommitCounter{UINT32_MAX, UINT64_MAX, MachineId{1}, UINT32_MAX, UINT64_MAX});
  for (pb::Serial* each :
       {head.mutable_number(), head.mutable_catalog(), head.mutable_catalog_floor(),
        head.mutable_witness_set(), root.mutable_set()->mutable_number()})
    *each = serial;
  for (uint32_t node = 996; node < 1000; ++node) {
    pb::Witness& witness = *root.mutable_set()->add_witnesses();
    witness.set_node(node);
    witness.set_boot(1);
    witness.set_disk(1);
  }
  for (int node = 0; node < tuning::kMaxBystanders; ++node) {
    pb::Witness& bystander = *root.add_bystanders();
    bystander.set_node(kMaxPoolNodeNumbers);
    bystander.set_boot(1);
  }
  root.mutable_dropped_versions()->Resize(tuning::kMaxOpenDrops, UINT64_MAX);
  write(root);
  EXPECT_LT(2 * world.etcd.keys.at("disks/host/1").size() + 1000, KeyValue::kMaxSwapBytes);
}

TEST_F(LedgerRoot, OpensForNoOtherSecretOrHost) {
  pb::LedgerRoot root;
  root.set_epoch(7);
  write(root);
  EXPECT_EQ(read(owner)->root.epoch(), 7);
  EXPECT_TRUE(failed_with(read({.id = owner.id, .secret = "other"}), Code::corrupt));
  world.etcd.keys["disks/host/2"] = world.etcd.keys.at("disks/host/1");
  EXPECT_TRUE(failed_with(read({.id = OwnerId{2}, .secret = owner.secret}), Code::corrupt));
}

// A start takes its epoch in the root, and may be cut short just after that.
TEST_F(LedgerRoot, KeepsWhatRelease010RecordedUntilTheFirstHead) {
  ASSERT_TRUE(world.run(registry.update_disk("host/1", [&](pb::DiskRecord& record) {
    record.set_issued(3);
    record.set_incarnation(2);
    record.set_commits(50);
    record.add_pool_members(4);
    record.set_reservation_bytes(kMiB);
    sign(computer.signer, record);
  })));
  for (int writes = 0; writes < 2; ++writes) {
    const StoredRoot stored = *read(owner);
    EXPECT_EQ(Epoch{stored.root.epoch()}, make_epoch(3, 0));
    EXPECT_TRUE(is_legacy(stored.root.head()));
    EXPECT_EQ(decode(stored.root.head().counter()), (CommitCounter{2, 50}));
    EXPECT_EQ(stored.record.pool_members_size(), 1);
    EXPECT_EQ(stored.record.reservation_bytes(), kMiB);
    write(stored.root);
  }
}

}  // namespace
}  // namespace tierswap
