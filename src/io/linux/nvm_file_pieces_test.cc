// Long transfers reach the device in pieces, between which it can serve a fault's read.
#include <gtest/gtest.h>
#include <sys/mman.h>

#include <fstream>
#include <random>

#include "io/linux/nvm_file.h"
#include "io/linux/scratch_folder.h"
#include "io/linux/tuning.h"

namespace tierswap {
namespace {

// One of this process's counts of system calls, as "syscr:".
uint64_t calls_so_far(std::string_view wanted) {
  std::ifstream counts("/proc/self/io");
  std::string name;
  for (uint64_t count = 0; counts >> name >> count;) {
    if (name == wanted) return count;
  }
  ADD_FAILURE() << "/proc/self/io has no " << wanted;
  return 0;
}

Bytes random_bytes(size_t length) {
  Bytes bytes(length, '\0');
  std::ranges::generate(bytes, std::minstd_rand(length));
  return bytes;
}

struct NvmPiecesTest : testing::TestWithParam<bool> {
  static constexpr uint64_t kLong = 2 * kMiB;

  void SetUp() override {
    auto opened =
        open_nvm_file(loop, {.path = folder / "nvm", .size = 2 * kLong, .direct = GetParam()});
    if (failed_with(opened, Code::invalid)) GTEST_SKIP() << opened.error().message;
    nvm = std::move(opened).value();
    ASSERT_TRUE(loop.run(nvm->persist({{0, contents}})));
  }

  void expect_pieces(auto reading, const Bytes& expected, uint64_t calls_before) {
    EXPECT_TRUE(loop.run(std::move(reading)) == expected);
    EXPECT_GE(calls_so_far("syscr:") - calls_before, expected.size() / tuning::kMaxTransferBytes);
  }

  ScratchFolder folder;
  LinuxLoop loop;
  const Bytes contents = random_bytes(2 * kLong);
  std::unique_ptr<Nvm> nvm;
};

INSTANTIATE_TEST_SUITE_P(Direct, NvmPiecesTest, testing::Bool());

TEST_P(NvmPiecesTest, EveryKindOfLongReadGoesInPieces) {
  for (const uint64_t offset : {uint64_t{0}, uint64_t{1}, tuning::kMaxTransferBytes - 1, kLong}) {
    const Bytes expected = contents.substr(offset, kLong);
    for (const auto read : {&Nvm::read, &Nvm::read_uncached}) {
      const uint64_t before = calls_so_far("syscr:");
      expect_pieces((*nvm.*read)(offset, kLong), expected, before);
    }
    for (const Nvm::Cache cache : {Nvm::Cache::may_answer, Nvm::Cache::bypassed}) {
      const uint64_t before = calls_so_far("syscr:");
      expect_pieces(nvm->read_ranges({{offset, kLong}, {5, 0}, {7, 9}}, cache),
                    expected + contents.substr(7, 9), before);
    }
  }
}

TEST_P(NvmPiecesTest, ASharedReadGoesInPiecesIntoTheBufferOfTheLast) {
  const char* last = loop.run(nvm->read_shared({0, kLong})).value().span().data();
  for (const uint64_t offset : {kLong, uint64_t{1}}) {
    const uint64_t before = calls_so_far("syscr:");
    const SharedBytes read = loop.run(nvm->read_shared({offset, kLong})).value();
    EXPECT_GE(calls_so_far("syscr:") - before, kLong / tuning::kMaxTransferBytes);
    EXPECT_TRUE(ByteView(read) == contents.substr(offset, kLong));
    EXPECT_EQ(static_cast<const void*>(read.span().data()), last);
  }
  EXPECT_EQ(ByteView(loop.run(nvm->read_shared({3, 5})).value()), contents.substr(3, 5));
  EXPECT_FALSE(loop.run(nvm->read_shared({kLong + 1, kLong})));
}

TEST_P(NvmPiecesTest, ABufferIsGivenUpOnlyOnceNothingHoldsIt) {
  const auto is_mapped = [](char* start) { return ::msync(start, kPageSize, MS_ASYNC) == 0; };
  const SharedBytes held = loop.run(nvm->read_shared({0, kLong})).value();
  char* dropped = loop.run(nvm->read_shared({kLong, kLong})).value().span().data();
  for (const Time deadline = loop.now() + 60s; is_mapped(dropped) && loop.now() < deadline;)
    loop.run(loop.sleep(10ms));
  EXPECT_FALSE(is_mapped(dropped));
  EXPECT_TRUE(ByteView(held) == contents.substr(0, kLong));
}

TEST_P(NvmPiecesTest, ALongReadFailsIfItsLastPieceIsShort) {
  std::filesystem::resize_file(folder / "nvm", 2 * kLong - kPageSize);
  EXPECT_FALSE(loop.run(nvm->read(kLong, kLong)));
  EXPECT_FALSE(loop.run(nvm->read_uncached(kLong, kLong)));
  EXPECT_FALSE(loop.run(nvm->read_shared({kLong, kLong})));
}

// Writes that overlap go one by one, without io_uring, so the kernel counts them.
TEST_P(NvmPiecesTest, ALongDirectWriteGoesInPiecesAndALaterWriteWins) {
  const Bytes first = random_bytes(kLong);
  const Bytes second = random_bytes(tuning::kMaxTransferBytes + kPageSize);
  const uint64_t before = calls_so_far("syscw:");
  ASSERT_TRUE(loop.run(nvm->persist({{kPageSize, first}, {3 * kPageSize, second}})));
  if (GetParam()) EXPECT_GE(calls_so_far("syscw:") - before, kLong / tuning::kMaxTransferBytes);
  Bytes expected = contents;
  expected.replace(kPageSize, first.size(), first).replace(3 * kPageSize, second.size(), second);
  EXPECT_TRUE(loop.run(nvm->read(0, expected.size())) == expected);
}

}  // namespace
}  // namespace tierswap
