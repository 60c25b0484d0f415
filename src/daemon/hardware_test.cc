#include "daemon/hardware.h"

#include <gtest/gtest.h>

#include <fstream>

#include "io/linux/scratch_folder.h"

namespace tierswap {
namespace {

struct Hardware : testing::Test {
  void put(const std::string& file, const std::string& text) {
    const std::filesystem::path path = sysfs / ("class/" + file);
    create_directories(path.parent_path());
    std::ofstream(path) << text << "\n";
  }
  void add_interface(const std::string& name, const std::string& address, bool is_card = true) {
    put("net/" + name + "/address", address);
    put("net/" + name + "/addr_assign_type", "0");
    if (is_card) put("net/" + name + "/device/vendor", "0x8086");
  }
  HardwareId id() const { return read_hardware_id(sysfs / ""); }

  ScratchFolder sysfs;
};

TEST_F(Hardware, IsUnknownWithoutABoardOrACard) {
  EXPECT_EQ(id(), HardwareId::unknown);
  add_interface("lo", "00:00:00:00:00:00", /*is_card=*/false);
  EXPECT_EQ(id(), HardwareId::unknown);
}

TEST_F(Hardware, VouchesOnlyForAPhysicalMachineWithAnId) {
  const auto vouches_with = [this](const std::string& cpuinfo) {
    put("cpuinfo", "processor\t: 0\n" + cpuinfo);
    return !looks_like_its_clones(sysfs / "", sysfs / "class/cpuinfo");
  };
  EXPECT_FALSE(vouches_with("flags\t\t: fpu vmx"));
  put("dmi/id/product_uuid", "one");
  EXPECT_TRUE(vouches_with("flags\t\t: fpu vmx"));
  EXPECT_FALSE(vouches_with("flags\t\t: fpu hypervisor vmx"));
  EXPECT_FALSE(vouches_with("flags\t\t: fpu hypervisor"));
  EXPECT_FALSE(vouches_with("Features\t: fp asimd"));
}

TEST_F(Hardware, DiffersWithEither) {
  std::set<HardwareId> ids = {HardwareId::unknown};
  for (const char* board : {"", "one", "another"}) {
    for (const char* address : {"3c:00:00:00:00:01", "3c:00:00:00:00:02"}) {
      put("dmi/id/product_uuid", board);
      add_interface("eth0", address);
      EXPECT_TRUE(ids.insert(id()).second);
    }
  }
}

TEST_F(Hardware, IsAnotherMachinesOnlyIfSomePartContradicts) {
  put("dmi/id/product_uuid", "one");
  add_interface("eth0", "3c:00:00:00:00:01");
  add_interface("eth1", "3c:00:00:00:00:02");
  const HardwareId whole = id();
  remove_all(sysfs / "class/net/eth0");
  for (const std::string board : {"one", "", "another"}) {
    put("dmi/id/product_uuid", board);
    EXPECT_EQ(are_different(id(), whole), board == "another");
    EXPECT_EQ(are_different(whole, id()), board == "another");
  }
  put("dmi/id/product_uuid", "one");
  add_interface("eth1", "3c:00:00:00:00:03");
  EXPECT_TRUE(are_different(id(), whole));
}

TEST_F(Hardware, StaysTheSameWhileTheNetworkIsSetUp) {
  add_interface("eth0", "3c:00:00:00:00:01");
  const HardwareId first = id();
  rename(sysfs / "class/net/eth0", sysfs / "class/net/eno1");
  put("net/bonding_masters", "bond0");
  put("net/eno1/bonding_slave/perm_hwaddr", "3c:00:00:00:00:01");
  put("net/eno1/address", "02:00:00:00:00:01");
  add_interface("tap0", "02:00:00:00:00:02", /*is_card=*/false);
  add_interface("eno1v0", "02:00:00:00:00:03");
  put("net/eno1v0/device/physfn/vendor", "0x8086");
  add_interface("usb0", "02:00:00:00:00:04");
  put("net/usb0/addr_assign_type", "1");
  EXPECT_EQ(id(), first);
}

}  // namespace
}  // namespace tierswap
