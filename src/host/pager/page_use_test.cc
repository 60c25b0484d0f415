#include "host/pager/page_use.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <linux/kernel-page-flags.h>
#include <linux/mman.h>
#include <sys/mman.h>
#include <sys/resource.h>

#include "attach/memfd.h"
#include "host/pager/numa.h"
#include "host/pager/reference_counter.h"

namespace tierswap {
namespace {

using Bits = std::vector<bool>;

// Ordinary files stand in for the kernel's.
class PageUseOnFiles : public testing::Test {
 protected:
  static constexpr uint64_t kFirstEntry = 1024;

  static void put(const Fd& file, uint64_t index, uint64_t word) {
    ASSERT_EQ(::pwrite(file.get(), &word, 8, static_cast<off_t>(index * 8)), 8);
  }
  static Fd copy(const Fd& file) { return Fd(::dup(file.get())); }

  void map(PageNo page, uint64_t frame) const {
    put(page_table_, kFirstEntry + page, uint64_t{1} << 63 | uint64_t{1} << 61 | frame);
  }
  PageUse use(bool has_bitmap = true) const {
    return {{copy(page_table_), has_bitmap ? copy(bitmap_) : Fd(), copy(flags_)},
            kFirstEntry * kPageSize,
            2 * kPagesPerHugePage};
  }

  const Fd page_table_ = create_memfd("pagemap", kMiB).value();
  const Fd bitmap_ = create_memfd("bitmap", kMiB).value();
  const Fd flags_ = create_memfd("kpageflags", kMiB).value();
};

TEST_F(PageUseOnFiles, WithoutAccessedBitsEachMappedPageIsTouched) {
  map(1, 700);
  EXPECT_FALSE(use(false).has_accessed_bits());
  EXPECT_EQ(use(false).touched({0, 3}), (Bits{false, true, false}));
}

TEST_F(PageUseOnFiles, OnlyTheChosenPagesAreMarked) {
  for (const auto [page, frame] : {std::pair{5, 700}, {6, 701}, {7, 703}, {8, 90}})
    map(page, frame);
  PageUse marking = use();
  ASSERT_TRUE(marking.mark_idle({4, 5}, {true, true, false, true, true}));
  EXPECT_EQ(marking.touched({4, 5}), (Bits{false, false, true, false, false}));
}

TEST_F(PageUseOnFiles, TheBitsOfARangeThatWasNeverMarkedAreNotRead) {
  map(0, 700);
  map(kPagesPerHugePage, 900);
  put(bitmap_, 900 / 64, UINT64_MAX);
  PageUse marking = use();
  ASSERT_TRUE(marking.mark_idle({0, 1}, {true}));
  EXPECT_EQ(marking.touched({kPagesPerHugePage, 1}), Bits{true});
}

// As for a daemon without CAP_SYS_ADMIN. Its guests must then be unmapped.
TEST_F(PageUseOnFiles, HiddenFramesCannotBeMarked) {
  map(0, 0);
  EXPECT_FALSE(use().mark_idle({0, 1}, {true}));
  EXPECT_EQ(use().touched({0, 1}), Bits{true});
}

TEST_F(PageUseOnFiles, AHugePageHasOneMarkAndItsSplitPartsHaveTheirOwn) {
  constexpr uint64_t kHead = 2 * kPagesPerHugePage;
  for (PageNo page = 0; page < kPagesPerHugePage; ++page) map(page, kHead + page);
  PageUse marking = use();
  ASSERT_TRUE(marking.mark_idle({0, 1}, {true}));
  EXPECT_EQ(marking.touched({100, 2}), Bits(2, true));
  put(flags_, kHead + 100, uint64_t{1} << KPF_THP);
  EXPECT_EQ(marking.touched({100, 2}), Bits(2, false));
}

// `make test-page-idle` has a kernel for these.
class PageUseOnLinux : public testing::Test {
 protected:
  static constexpr PageRange kAll{0, kPagesPerHugePage};

  void SetUp() override {
    if (!use_.has_accessed_bits()) GTEST_SKIP() << "it takes root, and idle page tracking";
    for (PageNo page = 0; page < kAll.count; ++page) byte(page) = 1;
    drain_every_core();  // The kernel marks only pages that are on its lists.
  }

  volatile char& byte(PageNo page) const { return *ram_.as<char>(page * kPageSize); }

  // The kernel leaves the TLB alone when it clears accessed bits.
  void mark_all_idle() {
    ASSERT_TRUE(use_.mark_idle(kAll, Bits(kAll.count, true)));
    ASSERT_EQ(::mprotect(ram_.as<char>(), kHugePageSize, PROT_NONE), 0);
    ASSERT_EQ(::mprotect(ram_.as<char>(), kHugePageSize, PROT_READ | PROT_WRITE), 0);
  }

  static int64_t minor_faults() {
    rusage usage{};
    ::getrusage(RUSAGE_THREAD, &usage);
    return usage.ru_minflt;
  }

  const Fd file_ = create_memfd("ram", kHugePageSize).value();
  const Mapping ram_ = Mapping::aligned(file_, kHugePageSize).value();
  PageUse use_{PageUse::Files::of(Fd(::open("/proc/self", O_PATH | O_CLOEXEC))), ram_.address(),
               kAll.count};
};

TEST_F(PageUseOnLinux, EachTouchShowsUntilTheNextMarkAndTakesNoFault) {
  for (const uint32_t step : {3, 7}) {
    mark_all_idle();
    Bits expected(kAll.count);
    const int64_t before = minor_faults();
    for (PageNo page = 0; page < kAll.count; page += step) expected[page] = byte(page) == 1;
    EXPECT_LT(minor_faults() - before, 8);
    EXPECT_EQ(use_.touched(kAll), expected);
    EXPECT_EQ(use_.touched(kAll), expected);
  }
}

TEST_F(PageUseOnLinux, NoPageSeemsPinnedAfterwards) {
  const Result<const ReferenceCounter*> counter = ReferenceCounter::get();
  if (!counter) GTEST_SKIP() << counter.error().message;
  mark_all_idle();
  EXPECT_EQ(use_.touched(kAll), Bits(kAll.count, false));
  for (PageNo page = 0; page < kAll.count; ++page) ASSERT_EQ((*counter)->others(file_, page), 0);
}

TEST_F(PageUseOnLinux, AHugePageIsIdleOrTouchedAsAWhole) {
  if (::madvise(ram_.as<char>(), kHugePageSize, MADV_COLLAPSE) != 0)
    GTEST_SKIP() << "the kernel has made no huge page";
  byte(0) = 2;
  drain_every_core();
  mark_all_idle();
  EXPECT_EQ(use_.touched(kAll), Bits(kAll.count, false));
  byte(300) = 2;
  EXPECT_EQ(use_.touched(kAll), Bits(kAll.count, true));
}

}  // namespace
}  // namespace tierswap
