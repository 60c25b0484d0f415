// How the daemon learns that a range is in small pages, which it must before a range's first hole.
#include <fcntl.h>
#include <linux/mman.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/syscall.h>

#include "attach/kernel_check.h"
#include "host/pager/linux_huge_pages.h"
#include "host/pager/pin_search.h"
#include "host/pager/raw_guest_test.h"

namespace tierswap {
namespace {

constexpr PageRange kRange{0, kPagesPerHugePage};

class SmallRangeTest : public testing::Test {
 protected:
  void SetUp() override {
    if (::geteuid() != 0 || !check_collapse(running_kernel().release) ||
        PinSearch::of_this_process().way() != pb::PinSearchStatus::COUNTING)
      GTEST_SKIP() << "it needs root, Linux 6.6 and BPF";
    guest_ = std::make_unique<RawGuest>(kRange.count);
    other_ = Mapping::aligned(guest_->memory, kHugePageSize).value();
    ::madvise(other_.bytes().data(), kHugePageSize, MADV_NOHUGEPAGE);
    std::ranges::fill(other_.bytes(), 'x');
    pages_ = std::make_unique<LinuxHugePages>(guest_->memory, guest_->faults, note_, process_);
    const std::string path = "/proc/self/fd/" + std::to_string(guest_->memory.get());
    unmappable_ = Fd(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  }

  // A sanitizer takes faults of its own, so none are counted there.
  static long page_faults() {
    if (__has_feature(address_sanitizer) || __has_feature(thread_sanitizer)) return 0;
    rusage usage{};
    ::getrusage(RUSAGE_THREAD, &usage);
    return usage.ru_minflt;  // NOLINT(*-union-access)
  }

  const Fd process_{static_cast<int>(::syscall(SYS_pidfd_open, ::getpid(), 0))};
  LinuxHugePages::Note note_{};
  std::unique_ptr<RawGuest> guest_;
  Mapping other_;
  Fd unmappable_;  // It is read-only, and the daemon maps a range for writing.
  std::unique_ptr<LinuxHugePages> pages_;
};

// Each new mapping would show as page faults, and holds up all of the daemon's workers.
TEST_F(SmallRangeTest, IsKnownWithoutMappingIt) {
  for (PageNo held = 0; held < kRange.count; ++held)
    ASSERT_TRUE(pages_->while_split(kRange, held, [] {}));
  const long before = page_faults();
  for (PageNo held = 0; held < kRange.count; ++held)
    ASSERT_TRUE(pages_->while_split(kRange, held, [] {}));
  EXPECT_LT(page_faults() - before, kRange.count);
  const LinuxHugePages unmapped(unmappable_, guest_->faults, note_, process_);
  EXPECT_TRUE(unmapped.while_split(kRange, 0, [] {}));
}

TEST_F(SmallRangeTest, AHugePageThatItsGuestMapsIsSplitWithoutMappingIt) {
  const Mapping huge = Mapping::aligned(guest_->memory, kHugePageSize).value();
  other_ = Mapping();
  const Userfaultfd faults = Userfaultfd::create({huge.address(), kRange.count}, false).value();
  const LinuxHugePages pages(guest_->memory, faults, note_, process_);
  ASSERT_TRUE(faults.set_registered(kRange, false));
  constexpr int kRounds = 32;
  long faulted = 0;
  for (int round = 0; round < kRounds; ++round) {
    ::madvise(huge.bytes().data(), kHugePageSize, MADV_POPULATE_WRITE);
    if (::madvise(huge.bytes().data(), kHugePageSize, MADV_COLLAPSE) != 0)
      GTEST_SKIP() << "the kernel has no huge page to spare";
    ::madvise(huge.bytes().data(), kHugePageSize, MADV_POPULATE_WRITE);
    const long before = page_faults();
    ASSERT_TRUE(pages.while_split(kRange, 0, [] {}));
    faulted += page_faults() - before;
  }
  EXPECT_LT(faulted, kRounds);
  ::madvise(huge.bytes().data(), kHugePageSize, MADV_POPULATE_WRITE);
  ::madvise(huge.bytes().data(), kHugePageSize, MADV_COLLAPSE);
  ::madvise(huge.bytes().data(), kHugePageSize, MADV_POPULATE_WRITE);
  EXPECT_TRUE(LinuxHugePages(unmappable_, faults, note_, process_).while_split(kRange, 0, [] {}));
}

// The pin keeps it from being split.
TEST_F(SmallRangeTest, IsNeverAHugePageWhicheverPartIsHeld) {
  Mapping huge = Mapping::aligned(guest_->memory, kHugePageSize).value();
  ::madvise(huge.bytes().data(), kHugePageSize, MADV_POPULATE_WRITE);
  other_ = Mapping();
  if (::madvise(huge.bytes().data(), kHugePageSize, MADV_COLLAPSE) != 0)
    GTEST_SKIP() << "the kernel has no huge page to spare";
  huge = Mapping();  // On Linux 6.12, any other mapping keeps it from being split too.
  const PageHolder pin(guest_->memory);
  ASSERT_TRUE(pin.while_held(3, [&] {
    for (PageNo held = 0; held < kRange.count; held += kRange.count / 8)
      EXPECT_FALSE(pages_->while_split(kRange, held, [] { ADD_FAILURE(); }));
  }));
  EXPECT_TRUE(pages_->while_split(kRange, 0, [] {}));
}

}  // namespace
}  // namespace tierswap
