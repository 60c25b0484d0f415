#include "registry/registry.h"

#include <gmock/gmock.h>

#include "base/limits.h"
#include "format/serial.h"
#include "registry/record_json.h"
#include "sim/computer.h"

namespace tierswap {
namespace {

pb::VmSpec vm(const std::string& name, uint32_t host, uint64_t id = 1) {
  pb::VmSpec spec;
  spec.set_name(name);
  spec.set_id(id);
  spec.set_owner(host);
  return spec;
}

struct RegistryTest : testing::Test {
  size_t count_of(uint32_t host) { return world.run(registry.vms_of(OwnerId{host}))->size(); }

  sim::World world;
  sim::Computer computer{world, "host/1"};
  Registry registry{computer.etcd};
};

TEST_F(RegistryTest, ANameBelongsToOneOwner) {
  ASSERT_TRUE(world.run(registry.put_vm(vm("a", 1))));
  EXPECT_TRUE(world.run(registry.put_vm(vm("a", 1))));
  EXPECT_TRUE(failed_with(world.run(registry.put_vm(vm("a", 10))), Code::conflict));
  EXPECT_TRUE(failed_with(world.run(registry.erase_vm(vm("a", 10))), Code::conflict));
  EXPECT_EQ(count_of(1), 1);
  EXPECT_EQ(count_of(10), 0);
}

// As a host's ledger does beside a busy swap disk.
Task<> keep_swapping(Registry& registry, const std::string& name, uint64_t& swaps) {
  for (pb::DiskRecord known;;) {
    pb::DiskRecord next = known;
    next.set_commits(known.commits() + 1);
    const Result<> swapped = co_await registry.swap_disk(name, known, next);
    swaps += swapped ? 1 : 0;
    known = (co_await registry.disk(name)).value();
  }
}

TEST_F(RegistryTest, AReservationIsRecordedBesideABusyLedger) {
  uint64_t swaps = 0;
  const std::string name = host_name(1);
  Scope ledger;
  ledger.spawn(keep_swapping(registry, name, swaps));
  for (uint64_t bytes = 1; bytes <= 500; ++bytes) {
    ASSERT_TRUE(world.run(registry.put_reservation(OwnerId{1}, bytes))) << bytes;
    ASSERT_EQ(world.run(registry.disk(name))->reservation_bytes(), bytes);
  }
  EXPECT_GT(swaps, 100);
}

TEST_F(RegistryTest, ErasingSparesALaterVmOfTheSameName) {
  ASSERT_TRUE(world.run(registry.put_vm(vm("a", 1, /*id=*/2))));
  EXPECT_TRUE(world.run(registry.erase_vm(vm("a", 1, /*id=*/1))));
  EXPECT_EQ(count_of(1), 1);
  EXPECT_TRUE(world.run(registry.erase_vm(vm("a", 1, /*id=*/2))));
  for (const auto& [key, value] : world.etcd.keys) EXPECT_TRUE(key.starts_with("removed/")) << key;
}

TEST_F(RegistryTest, AddingOverAnEarlierVmOfTheSameNameLeavesItsTombstone) {
  ASSERT_TRUE(world.run(registry.add_vm(vm("a", 1, /*id=*/1))));
  ASSERT_TRUE(world.run(registry.add_vm(vm("a", 1, /*id=*/2))));
  ASSERT_TRUE(world.run(registry.add_vm(vm("a", 1, /*id=*/2))));
  EXPECT_THAT(*world.run(registry.tombstones(OwnerId{1})), testing::ElementsAre(VmId{1}));
}

TEST_F(RegistryTest, AnOwnerFindsAllItsVmsHoweverTheChangesEnded) {
  world.etcd.flakiness = 0.3;
  for (uint64_t id = 1; id <= 200; ++id) {
    const pb::VmSpec spec = vm(std::to_string(id % 50), 1, id);
    std::ignore = world.run(registry.add_vm(spec));
    if (id % 3 == 0) std::ignore = world.run(registry.erase_vm(spec));
  }
  world.etcd.flakiness = 0;
  world.run_for(60s);
  EXPECT_GT(count_of(1), 0);
  EXPECT_EQ(count_of(1), world.run(registry.vms())->size());
}

TEST_F(RegistryTest, FieldsOfALaterBuildSurviveEveryChange) {
  const std::string later = R"("rack":{"row":4},"version":99})";
  world.etcd.keys = {{"hosts/1", R"({"id":1,"address":"old",)" + later},
                     {"pool/0", "{" + later},
                     {"vms/a", R"({"name":"a","id":"1","owner":1,)" + later},
                     {"disks/host/1", R"({ "issued": 3, )" + later}};
  ASSERT_TRUE(
      world.run(registry.update_host(1, [](pb::HostRecord& host) { host.clear_address(); })));
  ASSERT_TRUE(world.run(registry.put_pool_member({})));
  ASSERT_TRUE(world.run(registry.put_vm(vm("a", 1))));
  const pb::DiskRecord before = *world.run(registry.disk("host/1"));
  pb::DiskRecord after = before;
  after.set_issued(4);
  ASSERT_TRUE(world.run(registry.swap_disk("host/1", before, after)));
  EXPECT_TRUE(failed_with(world.run(registry.swap_disk("host/1", before, after)), Code::conflict));

  EXPECT_EQ(world.run(registry.disk("host/1"))->issued(), 4);
  EXPECT_EQ(world.run(registry.hosts())->front().address(), "");
  for (const char* key : {"hosts/1", "pool/0", "vms/a", "disks/host/1"}) {
    EXPECT_THAT(world.etcd.keys.at(key), testing::HasSubstr(R"("rack":{"row":4})"));
    EXPECT_THAT(world.etcd.keys.at(key), testing::HasSubstr(R"("version":99)"));
  }
}

TEST_F(RegistryTest, ARecordThatNeedsALaterBuildIsRefusedAndLeftAlone) {
  const std::string later = R"({"min_version":99,"version":99})";
  world.etcd.keys = {{"hosts/0", later}, {"pool/0", later}, {"disks/pool/0", later}};
  const auto before = world.etcd.keys;
  EXPECT_THAT(world.run(registry.hosts()).error().message,
              testing::HasSubstr("hosts/0 needs registry version 99"));
  EXPECT_TRUE(
      failed_with(world.run(registry.update_host(0, [](pb::HostRecord&) {})), Code::invalid));
  EXPECT_TRUE(failed_with(world.run(registry.put_pool_member({})), Code::invalid));
  EXPECT_TRUE(failed_with(world.run(registry.swap_disk("pool/0", {}, {})), Code::invalid));
  EXPECT_EQ(world.etcd.keys, before);
}

TEST_F(RegistryTest, TheRecordOfASweepHoldsAnyNumberOfVms) {
  for (uint64_t admissions = 0; const uint64_t vms : {200, 200, 300, 300, 5000, 5000, 3, 0}) {
    pb::SweepRecord sweep;
    *sweep.mutable_last_admission() = encode(Serial{make_epoch(1, 0), ++admissions});
    for (uint64_t i = 0; i < vms; ++i) sweep.add_vms(UINT64_MAX - admissions - 1024 * i);
    ASSERT_TRUE(world.run(registry.put_sweep(OwnerId{1}, sweep)));
    const pb::SweepRecord read = *world.run(registry.last_sweep(OwnerId{1}));
    EXPECT_EQ(decode(read.last_admission()), decode(sweep.last_admission()));
    EXPECT_EQ(std::set(read.vms().begin(), read.vms().end()),
              std::set(sweep.vms().begin(), sweep.vms().end()));
  }
  EXPECT_THAT(*world.run(registry.tombstones(OwnerId{1})), testing::IsEmpty());
}

// Each admission adds one VM, and none is removed.
TEST_F(RegistryTest, AnInterruptedSweepLeavesNoLivingVmOut) {
  pb::SweepRecord sweep;
  for (uint64_t vms = 150, recorded = 0; vms < 2000; vms += 50) {
    while (std::cmp_less(sweep.vms_size(), vms)) sweep.add_vms(sweep.vms_size() + 1);
    *sweep.mutable_last_admission() = encode(Serial{make_epoch(1, 0), vms});
    const sim::Etcd::Keys before = world.etcd.keys;
    ASSERT_TRUE(world.run(registry.put_sweep(OwnerId{1}, sweep)));
    if (vms % 150 != 0) {  // One part is not written.
      std::string key;
      for (const auto& [name, value] : world.etcd.keys) {
        if (!before.contains(name) || before.at(name) != value) key = name;
      }
      world.etcd.keys.erase(key);
      if (before.contains(key)) world.etcd.keys[key] = before.at(key);
    }
    const pb::SweepRecord read = *world.run(registry.last_sweep(OwnerId{1}));
    const std::set listed(read.vms().begin(), read.vms().end());
    recorded = vms % 150 == 0 ? vms : recorded;
    ASSERT_EQ(decode(read.last_admission()), (Serial{make_epoch(1, 0), recorded}));
    for (uint64_t id = 1; id <= recorded; ++id) ASSERT_TRUE(listed.contains(id));
  }
}

}  // namespace
}  // namespace tierswap
