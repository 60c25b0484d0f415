// These overwrite the device that SCRATCH_DEVICE names. tests/kernels/drives.py gives them some.
#include "io/linux/block_device.h"

#include <fcntl.h>
#include <gmock/gmock.h>

#include <random>

#include "base/limits.h"
#include "io/linux/nvm_file.h"
#include "io/linux/scratch_folder.h"

namespace tierswap {
namespace {

using testing::HasSubstr;

struct BlockDeviceTest : testing::Test {
  void SetUp() override {
    const char* device = std::getenv("SCRATCH_DEVICE");
    if (device == nullptr) GTEST_SKIP() << "`make test-kernels` runs this";
    options.device = device;
    overwrite(0, Bytes(2 * kMiB, '\0'));
  }

  void overwrite(off_t offset, ByteView bytes) const {
    const Fd device(::open(options.device.c_str(), O_WRONLY | O_SYNC | O_CLOEXEC));
    ASSERT_EQ(::pwrite(device.get(), bytes.data(), bytes.size(), offset), bytes.size());
  }
  std::unique_ptr<Nvm> open() { return open_nvm_file(loop, options).value(); }
  std::string refusal() {
    const auto nvm = open_nvm_file(loop, options);
    return nvm ? "" : nvm.error().message;
  }

  ScratchFolder folder;
  LinuxLoop loop;
  NvmFileOptions options{.path = folder / "data/nvm", .size = kMiB};
};

TEST_F(BlockDeviceTest, EveryWayOfReadingReturnsWhatWasWritten) {
  for (const bool io_uring : {true, false}) {
    options.io_uring = io_uring;
    const std::unique_ptr<Nvm> nvm = open();
    Bytes expected = loop.run(nvm->read(0, 8 * kPageSize)).value();
    std::mt19937 random(io_uring ? 1 : 2);
    for (int round = 0; round < 30; ++round) {
      NvmWrite write{random() % 6 * kPageSize, Bytes((1 + random() % 3) * kPageSize, '\0')};
      std::ranges::generate(write.data.edit(), std::ref(random));
      expected.replace(write.offset, write.data.size(), write.data);
      ASSERT_TRUE(loop.run(nvm->persist({write})));
      ASSERT_TRUE(loop.run(nvm->read(0, expected.size())) == expected);

      const ByteRange range{write.offset + random() % kPageSize, 1 + random() % 5000};
      const Bytes part = expected.substr(range.offset, range.length);
      EXPECT_TRUE(loop.run(nvm->read(range.offset, range.length)) == part);
      EXPECT_TRUE(loop.run(nvm->read_uncached(range.offset, range.length)) == part);
      NvmRead here{range.offset, range.length, {}};
      nvm->read_here({&here, 1}, [] {});
      EXPECT_TRUE(here.data == part);
      if (io_uring)
        EXPECT_TRUE(loop.run(nvm->reader_for(loop)(range, Nvm::Cache::may_answer)) == part);
    }
  }
}

TEST_F(BlockDeviceTest, IsNewUntilItsFirstWriteAndZeroesWhatItGrowsInto) {
  EXPECT_TRUE(open()->is_new());
  const Bytes block(kPageSize, 'x');
  ASSERT_TRUE(loop.run(open()->persist({{0, block}})));
  EXPECT_FALSE(open()->is_new());
  overwrite(kMiB + 7, "left by an earlier volume");
  options.size = 2 * kMiB;
  EXPECT_EQ(open()->found_size(), kMiB);
  ASSERT_TRUE(loop.run(open()->persist({{kPageSize, block}})));
  EXPECT_EQ(open()->found_size(), 2 * kMiB);
  EXPECT_TRUE(loop.run(open()->read(0, 2 * kMiB)) ==
              block + block + Bytes(2 * kMiB - 2 * kPageSize, '\0'));
  options.size = kMiB;
  EXPECT_THAT(refusal(), HasSubstr("cannot shrink"));
  options.device.clear();
  EXPECT_THAT(refusal(), HasSubstr("set `nvm_device` again"));
}

TEST_F(BlockDeviceTest, IsRefusedUnlessItIsBlankFreeAndLargeEnough) {
  if (const std::unique_ptr<Nvm> first = open()) EXPECT_THAT(refusal(), HasSubstr("is in use"));
  overwrite(kMiB - 1, "x");
  EXPECT_THAT(refusal(), HasSubstr("holds something else"));
  options.size = kGiB;
  EXPECT_THAT(refusal(), HasSubstr("has only"));
  EXPECT_FALSE(std::filesystem::exists(options.path));
}

TEST_F(BlockDeviceTest, DoesNotTakeThePlaceOfAFile) {
  ASSERT_TRUE(open_nvm_file(loop, {.path = options.path, .size = kMiB}));
  EXPECT_THAT(refusal(), HasSubstr("is still " + options.path.native()));
}

}  // namespace
}  // namespace tierswap
