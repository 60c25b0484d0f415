#include "registry/registry.h"

#include <gmock/gmock.h>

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

}  // namespace
}  // namespace tierswap
