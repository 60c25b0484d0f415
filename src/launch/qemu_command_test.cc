#include "launch/qemu_command.h"

#include <gmock/gmock.h>

#include <fstream>

#include "attach/swap_disk.h"
#include "base/units.h"
#include "io/linux/scratch_folder.h"

namespace tierswap::launch {
namespace {

using preload::Block;
using testing::AllOf;
using testing::ElementsAre;
using testing::FieldsAre;
using testing::HasSubstr;
using testing::IsEmpty;

QemuCommand qemu(std::vector<std::string> options) {
  options.insert(options.begin(), {"numactl", "-m", "0", "/usr/bin/qemu-system-x86_64"});
  return QemuCommand(std::move(options));
}

TEST(QemuCommand, ReadsTheSizeOfTheRamAsQemuDoes) {
  EXPECT_EQ(qemu({}).ram_bytes(), 128 * kMiB);
  EXPECT_EQ(qemu({"-m", "64", "--m", "1.5G"}).ram_bytes(), 1536 * kMiB);
  EXPECT_EQ(qemu({"-m", "slots=2,size=262145k,maxmem=4G"}).ram_bytes(), 256 * kMiB + 8 * kKiB);
  EXPECT_EQ(QemuCommand({"redis-server", "-m", "64"}).ram_bytes(), 0);
}

TEST(QemuCommand, TellsRamFromTheMemoryOfDevices) {
  const QemuCommand command =
      qemu({"-m", "size=1048576k", "-machine", "pc,memory-backend=pc.ram",                      //
            "-object", R"({"qom-type":"memory-backend-ram","id":"pc.ram","size":1073741824})",  //
            "-object", "memory-backend-file,mem-path=/a,,b,id=shm,size=4M,share",               //
            "-object", "rng-builtin,id=rng",                                                    //
            "-object", "memory-backend-memfd,id=dimm,size=512M",                                //
            "-device", R"({"driver":"pc-dimm","memdev":"dimm"})"});
  EXPECT_THAT(command.memory_blocks(),
              ElementsAre(Block{kGiB, true}, Block{4 * kMiB, false}, Block{512 * kMiB, true}));
  EXPECT_EQ(preload::parse_blocks(format_blocks(command.memory_blocks())), command.memory_blocks());
}

TEST(QemuCommand, FindsABackEndByAnyPathThatQemuTakes) {
  for (const std::string path : {"/objects/d", "/objects/d/", "//objects//d//", "d/"}) {
    const auto with = [&](const char* option, const char* key) {
      const QemuCommand command =
          qemu({"-m", "16", "-object", "memory-backend-ram,id=d,size=16M", option, key + path});
      EXPECT_TRUE(command.check_pageable());
      return command.memory_blocks();
    };
    const Block ram{16 * kMiB, true};
    EXPECT_THAT(with("-device", "pc-dimm,memdev="), ElementsAre(ram, ram)) << path;
    EXPECT_THAT(with("-numa", "node,memdev="), ElementsAre(ram)) << path;
    EXPECT_THAT(with("-M", "memory-backend="), ElementsAre(ram)) << path;
    EXPECT_THAT(with("-M", "memory_backend="), ElementsAre(ram)) << path;
  }
}

TEST(QemuCommand, RefusesABackEndThatItCannotFind) {
  EXPECT_FALSE(qemu({"-object", "memory-backend-ram,id=d,size=16M", "-device",
                     "pc-dimm,memdev=/machine/peripheral/other/memdev"})
                   .check_pageable());
}

TEST(QemuCommand, RefusesLockedMemoryInEverySpelling) {
  for (const char* locks : {"mem-lock=on", "mem-lock", "mem-lock,cpu-pm=on", "cpu-pm,mem-lock"})
    EXPECT_FALSE(qemu({"-overcommit", locks}).check_pageable()) << locks;
  EXPECT_TRUE(qemu({"-overcommit", "mem-lock=off"}).check_pageable());
}

TEST(QemuCommand, RefusesToBootAGuestWhoseRamIsToBeInCoreDumps) {
  const auto refusal = [](const QemuCommand& command) {
    const Result<> checked = command.check_pageable();
    return checked ? "" : checked.error().message;
  };
  for (const char* asks : {"q35,dump-guest-core=on", "q35,dump_guest_core=yes"}) {
    EXPECT_THAT(refusal(qemu({"-machine", asks})), HasSubstr("dump-guest-core=on cannot"));
    EXPECT_EQ(refusal(qemu({"-machine", asks, "-incoming", "defer"})), "");
  }
  EXPECT_EQ(refusal(qemu({"-M", "dump-guest-core=on", "-M", "dump-guest-core=off"})), "");
  const char* back_end = "memory-backend-ram,id=m,size=1G,dump=on";
  EXPECT_THAT(refusal(qemu({"-object", back_end, "-M", "memory-backend=m"})),
              HasSubstr("dump=on cannot"));
  EXPECT_EQ(refusal(qemu({"-object", back_end})), "") << "it is a device's memory";
}

TEST(QemuCommand, FindsTheGuestsName) {
  EXPECT_EQ(qemu({"-name", "guest=a,,b,debug-threads=on"}).guest_name(), "a,b");
  EXPECT_EQ(qemu({"-name", "web"}).guest_name(), "web");
  EXPECT_EQ(qemu({"-machine", "none"}).guest_name(), std::nullopt);
}

TEST(QemuCommand, ReadsAnArgumentOrALineOfAnyLength) {
  const std::string long_text(kMiB, 'a');
  EXPECT_FALSE(qemu({"-fw_cfg", "name=opt/a,string=" + long_text}).has_no_guest());
  EXPECT_TRUE(qemu({"-device", long_text + ",help"}).has_no_guest());
  EXPECT_FALSE(qemu({"-name", "a", "-device", "virtio-gpu-gl" + long_text}).check_pageable());

  const ScratchFolder folder;
  std::ofstream(folder / "config") << "[name]\n  guest = \"" << long_text << "\"\n"
                                   << "[memory]\n size = \"64\"\n# size = \"32\"\n";
  const QemuCommand command = qemu({"-readconfig", folder / "config"});
  EXPECT_TRUE(command.guest_name() == long_text);
  EXPECT_EQ(command.ram_bytes(), 64 * kMiB);
}

std::string nbd_node(const std::string& socket, const std::string& name) {
  return R"({"driver":"nbd","server":{"path":")" + socket + R"("},"export":")" + name + "\"}";
}

TEST(QemuCommand, FindsOnlyTierswapsDisks) {
  const ScratchFolder folder;
  const std::string ours = folder / "ours";
  ASSERT_TRUE(attach::write_blocker(ours));
  EXPECT_THAT(qemu({"-blockdev", nbd_node(folder / "other", "swap")}).swap_disks().value(),
              IsEmpty());
  EXPECT_THAT(qemu({"-blockdev", nbd_node(ours, "swap")}).swap_disks().error().message,
              HasSubstr("vm show"));

  const std::string name = export_name_for_libvirt({"swap", kGiB, kMiB});
  EXPECT_THAT(qemu({"-blockdev", nbd_node("/elsewhere", name)}).swap_disks().value(),
              ElementsAre(FieldsAre("swap", kGiB, kMiB, "/elsewhere", 5)));
}

TEST(QemuCommand, OpensTheGuardOfAnIncomingDiskBeforeTheDisk) {
  const std::string name = export_name_for_libvirt({"swap", kGiB, kMiB});
  QemuCommand command({"kvm", "-blockdev", nbd_node("/old", name), "-incoming", "defer"});
  std::vector<SwapDisk> disks = command.swap_disks().value();
  disks.at(0).socket = "/new";
  command.complete_swap_disks(disks);
  EXPECT_THAT(command.words(),
              ElementsAre("kvm", "-blockdev", attach::blocker_option("/new"), "-blockdev",
                          HasSubstr("/new.qcow2"), "-blockdev",
                          AllOf(HasSubstr("/new"), HasSubstr("reconnect-delay")), "-incoming",
                          "defer", "-blockdev", HasSubstr("file=tierswap-guard")));
}

}  // namespace
}  // namespace tierswap::launch
