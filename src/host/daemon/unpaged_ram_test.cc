#include "host/daemon/unpaged_ram.h"

#include <fmt/core.h>
#include <gtest/gtest.h>

#include <fstream>

#include "base/limits.h"
#include "host/daemon/qemu_census.h"
#include "io/linux/scratch_folder.h"

namespace tierswap {
namespace {

namespace fs = std::filesystem;

class UnpagedRamTest : public testing::Test {
 protected:
  UnpagedRamTest() {
    fs::create_directories(process_);
    write_command("-m", "64");
    std::ofstream(process_ / "status") << "RssAnon:\t 1024 kB\nRssShmem:\t 2048 kB\n";
    std::ofstream(process_ / "numa_maps") << "55d000000000 default file=/usr/bin/qemu\n";
    std::ofstream(process_ / "cgroup") << "0::/machine.slice/web\n";
    std::ofstream(process_ / "mountinfo")
        << "20 1 259:2 / / rw shared:1 - ext4 /dev/nvme0n1p2 rw\n"
        << "21 20 0:250 / /dev/shm rw - tmpfs tmpfs rw\n"
        << "22 20 0:251 / /dev/hugepages rw shared:3 master:1 - hugetlbfs none rw\n";
  }

  void write_command(const std::string& option, const std::string& value) {
    std::ofstream(process_ / "cmdline") << "kvm" << '\0' << option << '\0' << value << '\0';
  }

  // For a process with one such mapping, without the 3 MiB that it has touched.
  int64_t untouched_mib(uint64_t mib, const char* access, const char* device,
                        uint64_t announced_mib = 0) {
    std::ofstream(process_ / "maps") << fmt::format("{:x}-{:x} {} 00000000 {} 0 \n", 1024 * kMiB,
                                                    (1024 + mib) * kMiB, access, device);
    return measure(announced_mib).value().pages * int64_t{kPageSize} / int64_t{kMiB};
  }
  Result<UntouchedRam> measure(uint64_t announced_mib = 0) {
    KnownBindings known;
    return measure_unpaged_ram(7, announced_mib * kMiB, known, root_ / "");
  }

  ScratchFolder root_;
  const fs::path process_ = root_ / "proc/7";
};

TEST_F(UnpagedRamTest, CountsWhatLinuxCannotDropAgain) {
  EXPECT_EQ(untouched_mib(64, "rw-p", "00:00"), 61) << "the RAM of its options";
  EXPECT_EQ(untouched_mib(512, "rw-p", "00:00"), 509) << "a plugged DIMM";
  EXPECT_EQ(untouched_mib(512, "rw-s", "00:fa"), 509) << "a file on tmpfs";
  EXPECT_EQ(untouched_mib(512, "rw-p", "103:02"), 509) << "a private copy of a file";
  EXPECT_EQ(untouched_mib(8, "rw-p", "00:00", 256), 253) << "what has yet to be mapped";
  EXPECT_EQ(measure().value().cgroup, root_ / "sys/fs/cgroup/machine.slice/web");
}

TEST_F(UnpagedRamTest, LeavesOutWhatTakesNoFreeMemory) {
  EXPECT_EQ(untouched_mib(512, "rw-s", "103:02"), 0) << "a file on a disk";
  EXPECT_EQ(untouched_mib(512, "rw-p", "00:fb"), 0) << "huge pages";
  EXPECT_EQ(untouched_mib(512, "rw-s", "00:fc"), 0) << "a device's memory";
  EXPECT_EQ(untouched_mib(512, "rwxp", "00:00"), 0) << "translated code";
  EXPECT_EQ(untouched_mib(512, "---p", "00:00"), 0) << "mere addresses";
}

TEST_F(UnpagedRamTest, LeavesOutTheRoomThatVirtioMemKeepsForLater) {
  write_command("-object", "memory-backend-ram,id=later,size=512M");
  EXPECT_EQ(untouched_mib(512, "rw-p", "00:00"), 509);
  std::ofstream(process_ / "cmdline", std::ios::app)
      << "-device" << '\0' << "virtio-mem-pci,memdev=later" << '\0';
  EXPECT_EQ(untouched_mib(512, "rw-p", "00:00"), 0);
  EXPECT_EQ(untouched_mib(256, "rw-p", "00:00"), 253);
}

TEST_F(UnpagedRamTest, AFailedReadIsNotTheEndOfTheGuest) {
  EXPECT_TRUE(failed_with(measure(), Code::not_found));
  fs::create_directory(process_ / "maps");
  EXPECT_TRUE(failed_with(measure(), Code::io));
}

TEST_F(UnpagedRamTest, AnyUsersOptionMayBeNestedToAnyDepth) {
  constexpr size_t kDepth = 1'000'000;
  write_command("-name", R"({"guest":"web","x":)" + std::string(kDepth, '[') +
                             std::string(kDepth, ']') + "}");
  EXPECT_EQ(command_of(process_).value().guest_name(), "web");
}

TEST(ParseNodesTest, ReadsEachWayToNameThem) {
  EXPECT_EQ(parse_nodes("bind=static:0-2,5"), NodeSet(0b100111));
  EXPECT_EQ(parse_nodes("[1,3]"), NodeSet(0b1010));
  EXPECT_EQ(parse_nodes("1022-18446744073709551615").count(), 2);
  EXPECT_TRUE(parse_nodes("-99999999999999999999999,").none());
}

}  // namespace
}  // namespace tierswap
