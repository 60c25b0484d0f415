#include "bench/faults/disk_image.h"

#include <gtest/gtest.h>

#include <fstream>

#include "io/linux/scratch_folder.h"
#include "replay/input_file.h"

namespace tierswap {
namespace {

TEST(DiskImage, BringsBackTheDiskAsOfTheLastUpdate) {
  const ScratchFolder folder;
  const auto disk = folder / "disk";
  std::filesystem::create_directories(disk / "member");
  Bytes contents(3 * kMiB + 5, 'a');
  std::ofstream(disk / "member" / "log") << contents << "a tail that goes";
  std::ofstream(disk / "early") << "gone before the second pass";
  ASSERT_TRUE(update_image(disk, folder / "image"));

  contents[2 * kMiB] = 'b';
  std::ofstream(disk / "member" / "log") << contents;
  std::filesystem::remove(disk / "early");
  ASSERT_TRUE(update_image(disk, folder / "image"));

  std::ofstream(disk / "member" / "log") << "later";
  std::ofstream(disk / "late") << "later";
  ASSERT_TRUE(restore_disk(disk, folder / "image"));
  EXPECT_TRUE(*read_input_file(disk / "member" / "log") == contents);
  EXPECT_FALSE(exists(disk / "early") || exists(disk / "late"));

  ASSERT_TRUE(empty_disk(disk));
  EXPECT_TRUE(is_empty(disk));
}

}  // namespace
}  // namespace tierswap
