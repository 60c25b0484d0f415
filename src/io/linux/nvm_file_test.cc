#include "io/linux/nvm_file.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <linux/magic.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/statfs.h>

#include <fstream>
#include <random>
#include <thread>

#include "base/limits.h"
#include "io/linux/disk_calls.h"
#include "io/linux/fd.h"
#include "io/linux/read_ring.h"
#include "io/linux/scratch_folder.h"

namespace tierswap {
namespace {

using testing::HasSubstr;

struct NvmFileTest : testing::Test {
  Result<std::unique_ptr<Nvm>> open() { return open_nvm_file(loop, options); }
  Result<> open_and_write() {
    const auto nvm = open();
    if (!nvm) return fail(nvm);
    return loop.run((*nvm)->persist({{0, Bytes(kPageSize, 'x')}}));
  }
  Bytes read(Nvm& nvm, uint64_t offset, uint64_t length) {
    return loop.run(nvm.read(offset, length)).value();
  }

  ScratchFolder folder;
  LinuxLoop loop;
  NvmFileOptions options{.path = folder / "data/nvm", .size = 4 * kMiB};
};

struct NvmModeTest : NvmFileTest, testing::WithParamInterface<std::tuple<bool, bool>> {
  void SetUp() override {
    std::tie(options.direct, options.io_uring) = GetParam();
    if (const auto nvm = open(); failed_with(nvm, Code::invalid)) {
      GTEST_SKIP() << nvm.error().message;
    }
  }
};

INSTANTIATE_TEST_SUITE_P(DirectAndUring, NvmModeTest,
                         testing::Combine(testing::Bool(), testing::Bool()));

// A read through the cache would leave its page there.
TEST_P(NvmModeTest, ReadsUnalignedRangesPastTheCacheEvenWithoutSpareDescriptors) {
  const auto nvm = open().value();
  ASSERT_TRUE(loop.run(nvm->persist({{0, Bytes(kPageSize, 'a') + Bytes(kPageSize, 'b')}})));
  const Fd file(::open(options.path.c_str(), O_RDONLY | O_CLOEXEC));
  const auto is_cached = [&] {
    void* page = ::mmap(nullptr, kPageSize, PROT_READ, MAP_SHARED, file.get(), 0);
    unsigned char flags = 0;
    EXPECT_EQ(::mincore(page, kPageSize, &flags), 0);
    ::munmap(page, kPageSize);
    return (flags & 1) != 0;
  };
  ::posix_fadvise(file.get(), 0, 0, POSIX_FADV_DONTNEED);
  if (is_cached()) GTEST_SKIP() << "this file system keeps its files in memory";

  rlimit limit{};
  ASSERT_EQ(::getrlimit(RLIMIT_NOFILE, &limit), 0);
  std::array reads = {NvmRead{kPageSize - 3, 5}, NvmRead{1, 1}};
  nvm->read_here_uncached(reads);
  EXPECT_EQ(reads[0].data + reads[1].data, "aaabba");
  // The sanitizer needs a descriptor the first time that it meets a type, so both calls come first.
  EXPECT_EQ(loop.run(nvm->read_uncached(0, 2)).value(), "aa");
  reads = {NvmRead{kPageSize - 1, 2}, NvmRead{options.size - 1, 1}};
  const rlimit none{0, limit.rlim_max};
  ASSERT_EQ(::setrlimit(RLIMIT_NOFILE, &none), 0);
  nvm->read_here_uncached(reads);
  const Result<Bytes> single = loop.run(nvm->read_uncached(kPageSize - 2, 3));
  ASSERT_EQ(::setrlimit(RLIMIT_NOFILE, &limit), 0);
  EXPECT_EQ(reads[0].data + reads[1].data, Bytes("ab\0", 3));
  EXPECT_EQ(single.value(), "aab");
  EXPECT_FALSE(is_cached());
}

TEST_P(NvmModeTest, ReadsAShortLastPagePastTheCacheEvenBeforeItsFirstWrite) {
  options.may_grow = true;
  const uint64_t last_page = std::exchange(options.size, options.size + kSectorSize);
  ASSERT_TRUE(loop.run(open().value()->persist({{0, Bytes(kPageSize, '\0')}})));
  const NvmWrite end{last_page, Bytes(kSectorSize, 'z')};
  ASSERT_EQ(write_and_sync(Fd(::open(options.path.c_str(), O_WRONLY | O_CLOEXEC)).get(), {&end, 1},
                           false),
            0);
  const auto nvm = open().value();
  const auto reaches_device = [&](uint64_t offset, const Bytes& expected) {
    EXPECT_EQ(read(*nvm, offset, 1), expected);  // Now the cache has it, if there is one.
    rusage before{}, after{};
    ::getrusage(RUSAGE_SELF, &before);
    EXPECT_EQ(loop.run(nvm->read_uncached(offset, 1)).value(), expected);
    ::getrusage(RUSAGE_SELF, &after);
    return after.ru_inblock > before.ru_inblock;
  };
  struct statfs system{};
  ASSERT_EQ(::statfs(options.path.c_str(), &system), 0);
  const bool has_device = system.f_type != TMPFS_MAGIC;
  EXPECT_EQ(reaches_device(0, Bytes(1, '\0')), has_device);
  ASSERT_TRUE(loop.run(nvm->persist({{0, Bytes(kPageSize, 'x')}})));
  EXPECT_EQ(reaches_device(options.size - 1, "z"), has_device);
}

TEST_P(NvmModeTest, WritesSlicesOfASharedBufferWhetherOrNotTheyAreAligned) {
  const SharedBytes buffer = SharedBytes::aligned(4 * kPageSize);
  for (size_t i = 0; char& byte : buffer.span()) byte = static_cast<char>(i++ % 251);
  const SharedBytes aligned = buffer.slice(kPageSize, 2 * kPageSize);
  const SharedBytes unaligned = buffer.slice(3, kPageSize);
  const auto nvm = open().value();
  ASSERT_TRUE(loop.run(nvm->persist({{0, aligned}, {2 * kPageSize, unaligned}})));
  EXPECT_EQ(read(*nvm, 0, 3 * kPageSize), Bytes(aligned) + Bytes(unaligned));
}

TEST_P(NvmModeTest, KeepsManyRunsAndReadsAnyRange) {
  Bytes expected(options.size, '\0');
  std::vector<NvmWrite> writes;
  for (uint64_t i = 0; i < 300; ++i) {
    writes.push_back({i * 3 * kPageSize, Bytes(2 * kPageSize, static_cast<char>(i + 1))});
    expected.replace(writes.back().offset, 2 * kPageSize, writes.back().data);
  }
  auto nvm = open().value();
  ASSERT_TRUE(loop.run(nvm->persist(std::move(writes))));
  nvm.reset();
  nvm = open().value();

  std::vector<Future<Result<Bytes>>> reads;
  for (uint64_t i = 0; i < 1000; ++i) reads.push_back(nvm->read(i * 777, i * 5));
  for (uint64_t i = 0; i < 1000; ++i)
    ASSERT_EQ(loop.run(std::move(reads[i])).value(), expected.substr(i * 777, i * 5));
  EXPECT_TRUE(read(*nvm, 1, options.size - 1) == expected.substr(1));
  EXPECT_FALSE(loop.run(nvm->read(options.size - 1, 2)));
}

TEST_P(NvmModeTest, ReadsOnTheCallersThreadAndLeavesOutWhatItCannot) {
  Bytes written(kMiB, '\0');
  std::ranges::generate(written, std::minstd_rand());
  auto nvm = open().value();
  ASSERT_TRUE(loop.run(nvm->persist({{0, written}})));
  std::vector<NvmRead> reads{{options.size - 1, 2}};
  for (uint64_t i = 1; i <= 100; ++i) reads.push_back({i * 7777, i * 40});
  int calls = 0;
  nvm->read_here(reads, [&] { ++calls; });
  EXPECT_EQ(calls, 1);
  EXPECT_TRUE(reads[0].data.empty());
  EXPECT_FALSE(reads[1].data.empty());
  for (const NvmRead& read : reads) {
    EXPECT_TRUE(read.data.empty() || read.data == written.substr(read.offset, read.length));
  }
}

TEST_P(NvmModeTest, GathersRangesAndReadsForAnotherLoop) {
  Bytes written(kMiB, '\0');
  std::ranges::generate(written, std::minstd_rand());
  const auto nvm = open().value();
  ASSERT_TRUE(loop.run(nvm->persist({{0, written}})));
  const Fd file(::open(options.path.c_str(), O_RDONLY | O_CLOEXEC));
  const bool has_ring = options.io_uring && ReadRing::make(loop, file.get());
  for (const Nvm::Cache cache : {Nvm::Cache::may_answer, Nvm::Cache::bypassed}) {
    for (const uint64_t length : {100, 100'000}) {
      EXPECT_TRUE(loop.run(nvm->read_ranges({{500'001, length}, {7, 9}}, cache)) ==
                  written.substr(500'001, length) + written.substr(7, 9));
      EXPECT_FALSE(loop.run(nvm->read_ranges({{0, 1}, {options.size - 1, length}}, cache)));
    }
    ::posix_fadvise(file.get(), 0, 0, POSIX_FADV_DONTNEED);
    std::jthread([&] {
      LinuxLoop other;
      const Nvm::Reader reader = nvm->reader_for(other);
      const Result<Bytes> got = other.run(reader({4000, 5000}, cache));
      EXPECT_TRUE(got ? *got == written.substr(4000, 5000) : !has_ring);
    }).join();
  }
}

TEST_P(NvmModeTest, MayBeClosedInMidWrite) {
  auto nvm = open().value();
  const auto written = nvm->persist({{0, Bytes(kMiB, 'x')}});
  const auto read_back = nvm->read(0, kMiB);
  nvm.reset();
  loop.run(loop.sleep(1ms));
  EXPECT_TRUE(open());
}

TEST_F(NvmFileTest, ChargesLatencyWithoutHoldingUpOthers) {
  options.read_latency = 20ms;
  options.write_latency = 1h;
  const auto nvm = open().value();
  const auto written = nvm->persist({{0, Bytes(kPageSize, 'x')}});
  const Time start = loop.now();
  read(*nvm, kMiB, 100);
  EXPECT_GE(loop.now() - start, 20ms);
  EXPECT_FALSE(written.await_ready());
}

TEST_F(NvmFileTest, RefusesAFileInUse) {
  const auto first = open().value();
  EXPECT_THAT(open().error().message, HasSubstr("in use"));
}

TEST_F(NvmFileTest, RefusesAnotherSizeAndLeavesTheFile) {
  ASSERT_TRUE(open());
  options.size *= 2;
  EXPECT_THAT(open().error().message, HasSubstr("set the NVM size back"));
  EXPECT_EQ(std::filesystem::file_size(options.path), 4 * kMiB);
}

TEST_F(NvmFileTest, GrowsOnlyIfThereIsRoomAndNeverShrinks) {
  options.may_grow = true;
  ASSERT_TRUE(open());
  options.size = uint64_t{1} << 60;
  EXPECT_EQ(open_and_write().error().code, Code::no_space);
  EXPECT_EQ(std::filesystem::file_size(options.path), 4 * kMiB);
  options.size = 8 * kMiB;
  ASSERT_TRUE(open_and_write());
  options.size = 4 * kMiB;
  EXPECT_THAT(open().error().message, HasSubstr("cannot shrink"));
  EXPECT_EQ(std::filesystem::file_size(options.path), 8 * kMiB);
}

TEST_F(NvmFileTest, IsNewUntilItsFirstWriteWhateverItHolds) {
  EXPECT_TRUE(open().value()->is_new());
  EXPECT_TRUE(open().value()->is_new());
  ASSERT_TRUE(loop.run(open().value()->persist({{0, Bytes(kPageSize, '\0')}})));
  EXPECT_FALSE(open().value()->is_new());
}

TEST_F(NvmFileTest, LeavesNothingOnAFullDisk) {
  options.size = uint64_t{1} << 60;
  EXPECT_EQ(open().error().code, Code::no_space);
  EXPECT_TRUE(std::filesystem::is_empty(folder / "data"));
}

TEST_F(NvmFileTest, StartsOverAfterACrashInWritingOut) {
  std::filesystem::create_directory(folder / "data");
  std::ofstream(folder / "data/nvm.new") << "half done";
  EXPECT_EQ(read(*open().value(), 0, 9), Bytes(9, '\0'));
}

}  // namespace
}  // namespace tierswap
