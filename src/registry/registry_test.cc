#include "registry/registry.h"

#include <gtest/gtest.h>

#include "sim/computer.h"

namespace tierswap {
namespace {

pb::VmSpec vm(const std::string& name, uint32_t host, uint64_t id = 1) {
  pb::VmSpec spec;
  spec.set_name(name);
  spec.set_id(id);
  spec.set_owner(std::to_underlying(owner_id(host, 0)));
  return spec;
}

struct RegistryTest : testing::Test {
  size_t count_of(uint32_t host) { return world.run(registry.vms_of(owner_id(host, 0)))->size(); }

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
  EXPECT_TRUE(world.etcd.keys.empty());
}

TEST_F(RegistryTest, AnOwnerFindsAllItsVmsHoweverTheChangesEnded) {
  world.etcd.flakiness = 0.3;
  for (uint64_t id = 1; id <= 200; ++id) {
    const pb::VmSpec spec = vm(std::to_string(id % 50), 1, id);
    std::ignore = world.run(registry.put_vm(spec));
    if (id % 3 == 0) std::ignore = world.run(registry.erase_vm(spec));
  }
  world.etcd.flakiness = 0;
  world.run_for(60s);
  EXPECT_GT(count_of(1), 0);
  EXPECT_EQ(count_of(1), world.run(registry.vms())->size());
}

}  // namespace
}  // namespace tierswap
