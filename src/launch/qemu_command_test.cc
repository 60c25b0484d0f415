#include "launch/qemu_command.h"

#include <gmock/gmock.h>

#include "attach/swap_disk.h"
#include "base/units.h"
#include "io/linux/scratch_folder.h"

namespace tierswap::launch {
namespace {

using preload::Block;
using testing::ElementsAre;
using testing::HasSubstr;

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

TEST(QemuCommand, FindsTheGuestsName) {
  EXPECT_EQ(qemu({"-name", "guest=a,,b,debug-threads=on"}).guest_name(), "a,b");
  EXPECT_EQ(qemu({"-name", "web"}).guest_name(), "web");
  EXPECT_EQ(qemu({"-machine", "none"}).guest_name(), std::nullopt);
}

TEST(QemuCommand, CompletesOnlyTierswapsDisks) {
  const ScratchFolder folder;
  const std::string ours = folder / "ours";
  ASSERT_TRUE(attach::write_blocker(ours));
  const auto disk_at = [](const std::string& socket) {
    return qemu({"-blockdev", R"({"driver":"nbd","server":{"path":")" + socket + "\"}}"});
  };
  QemuCommand other = disk_at(folder / "other");
  EXPECT_FALSE(other.complete_swap_disks());
  EXPECT_EQ(other.words(), disk_at(folder / "other").words());

  QemuCommand command = disk_at(ours);
  EXPECT_TRUE(command.complete_swap_disks());
  EXPECT_THAT(std::vector(command.words().end() - 3, command.words().end()),
              ElementsAre(HasSubstr("reconnect-delay"), "-blockdev", attach::blocker_option(ours)));
}

}  // namespace
}  // namespace tierswap::launch
