#include "io/linux/disk_calls.h"

#include <fcntl.h>
#include <gtest/gtest.h>

#include <random>

#include "io/linux/fd.h"
#include "io/linux/scratch_folder.h"

namespace tierswap {
namespace {

struct LargeSectors : testing::Test {
  ScratchFolder folder;
  Fd file{::open((folder / "disk").c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600)};
};

TEST_F(LargeSectors, OverlappingWritesChangeOnlyTheirOwnBytesAndInOrder) {
  Bytes expected(8 * kPageSize, '.');
  ASSERT_EQ(write_all(file.get(), std::vector<NvmWrite>{{0, expected}}, false), 0);
  std::mt19937 random(1);
  for (int commit = 0; commit < 300; ++commit) {
    std::vector<NvmWrite> writes(1 + random() % 4);
    for (NvmWrite& write : writes) {
      write.offset = random() % 44 * kSectorSize;
      write.data.resize((1 + random() % 20) * kSectorSize);
      std::ranges::generate(write.data, std::ref(random));
      expected.replace(write.offset, write.data.size(), write.data);
    }
    const std::vector<NvmWrite> whole = in_large_sectors(file.get(), writes).value();
    for (const NvmWrite& write : whole)
      ASSERT_EQ((write.offset | write.data.size()) % kPageSize, 0);
    ASSERT_EQ(write_all(file.get(), whole, false), 0);
    Bytes found(expected.size(), '\0');
    ASSERT_EQ(read_fully(file.get(), 0, found), 0);
    ASSERT_TRUE(found == expected);
  }
}

// The file is empty, so every read fails.
TEST_F(LargeSectors, ASectorIsReadOnlyIfItsOtherBytesMatter) {
  const auto works = [&](const NvmWrite& write) {
    return in_large_sectors(file.get(), {&write, 1}).has_value();
  };
  EXPECT_TRUE(works({0, Bytes(kPageSize, 'x')}));
  EXPECT_FALSE(works({0, Bytes(kSectorSize, 'x')}));
}

}  // namespace
}  // namespace tierswap
