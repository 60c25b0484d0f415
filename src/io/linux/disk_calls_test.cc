#include "io/linux/disk_calls.h"

#include <fcntl.h>
#include <gtest/gtest.h>

#include <fstream>
#include <future>
#include <map>
#include <random>

#include "io/linux/fd.h"
#include "io/linux/scratch_folder.h"
#include "io/linux/tuning.h"

namespace tierswap {
namespace {

// The requests that the kernel has taken from this process's rings, and whose ends have not been
// collected. It reads the second count later, so the difference is never too high.
int64_t requests_in_flight() {
  int64_t requests = 0;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fdinfo")) {
    std::ifstream info(entry.path());
    std::map<std::string, int64_t> counts;
    for (std::string word; info >> word;) {
      if (word == "SqHead:" || word == "CqHead:") info >> counts[word];
    }
    requests += counts["SqHead:"] - counts["CqHead:"];
  }
  return requests;
}

struct DiskCallsTest : testing::Test {
  static constexpr uint64_t kFileBytes = 4 * kMiB;

  void SetUp() override {
    if (!file) GTEST_SKIP() << "this file system has no direct I/O";
    if (!read_together(file.get(), {}, kPageSize, [] {})) GTEST_SKIP() << "there is no io_uring";
    ASSERT_EQ(::posix_fallocate(file.get(), 0, kFileBytes), 0);
    std::ranges::generate(contents.span(), std::minstd_rand());
  }

  // Repeats them until it has seen them in flight often enough.
  int64_t most_in_flight(const std::vector<NvmWrite>& writes) const {
    const int64_t of_others = requests_in_flight();
    int64_t most = 0;
    for (int sightings = 0, rounds = 0; sightings < 20 && rounds < 50; ++rounds) {
      auto written =
          std::async(std::launch::async, [&] { return write_all(file.get(), writes, true); });
      while (written.wait_for(0s) != std::future_status::ready) {
        const int64_t seen = requests_in_flight() - of_others;
        sightings += seen > 0;
        most = std::max(most, seen);
      }
      EXPECT_EQ(written.get(), 0);
    }
    for (const NvmWrite& write : writes) {
      Bytes found(write.data.size(), '\0');
      EXPECT_EQ(read_direct(file.get(), write.offset, found, kPageSize), 0);
      EXPECT_TRUE(found == write.data.view()) << write.offset;
    }
    return most;
  }

  ScratchFolder folder;
  const Fd file{::open((folder / "file").c_str(), O_RDWR | O_CREAT | O_DIRECT | O_CLOEXEC, 0600)};
  const SharedBytes contents = SharedBytes::aligned(kFileBytes);
};

TEST_F(DiskCallsTest, GivesTheDeviceOnlySoManyScatteredWritesAtOnce) {
  std::vector<NvmWrite> writes;
  for (uint64_t at = 0; at < kFileBytes; at += 2 * kPageSize)
    writes.push_back({at, contents.slice(at, kPageSize)});
  EXPECT_LE(most_in_flight(writes), tuning::kMaxWritesInFlight);
}

TEST_F(DiskCallsTest, GivesTheDeviceOnlySoMuchOfALongWriteAtOnce) {
  EXPECT_LE(most_in_flight({{0, contents}}), tuning::kMaxBytesInFlight / tuning::kMaxTransferBytes);
}

}  // namespace
}  // namespace tierswap
