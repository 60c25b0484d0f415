// Huge pages on the real kernel, and the ways in which they could lose data.
#include <fcntl.h>
#include <linux/mman.h>
#include <sys/mman.h>
#include <sys/syscall.h>

#include <fstream>

#include "attach/kernel_check.h"
#include "host/pager/linux_huge_pages.h"
#include "host/pager/raw_guest_test.h"

namespace tierswap {
namespace {

constexpr uint32_t kRanges = 4;
constexpr PageRange kAll{0, kRanges* kPagesPerHugePage};
constexpr uint32_t kFewPages = kPagesPerHugePage / 2;

uint64_t ranges_mapped_huge() {
  std::ifstream totals("/proc/self/smaps_rollup");
  for (std::string word; totals >> word && word != "ShmemPmdMapped:";) {
  }
  uint64_t kib = 0;
  totals >> kib;
  return kib * kKiB / kHugePageSize;
}

// Holds a reference to a page, as a direct write from it does. Its huge page cannot be split then.
class Pin {
 public:
  explicit Pin(char* byte) {
    std::array<int, 2> ends{};
    EXPECT_EQ(::pipe2(ends.data(), O_CLOEXEC), 0);
    ends_ = {Fd(ends[0]), Fd(ends[1])};
    const iovec part{byte, 1};
    EXPECT_EQ(::vmsplice(ends[1], &part, 1, 0), 1);
  }

 private:
  std::array<Fd, 2> ends_;
};

class WholeGuestTest : public EndpointFixture {
 protected:
  WholeGuestTest() : EndpointFixture(kAll.count) {}

  void SetUp() override {
    EndpointFixture::SetUp();
    if (IsSkipped()) return;
    guest_ = try_attach(kAll.count, kAll.count).value();
    fill(kAll, 100);
  }

  pb::GuestMemoryStatus status() {
    return in_daemon([&] { return endpoint_->status(); });
  }

  void set_limit(uint32_t pages) {
    pb::VmLimits limits;
    limits.set_quota_bytes(kAll.count * kPageSize);
    limits.set_resident_bytes(pages * kPageSize);
    in_daemon([&] { Scope().spawn(change(limits)); });
  }

  bool shrinks_to(uint32_t pages) {
    return eventually([&] { return guest_->resident_bytes() <= pages * kPageSize; });
  }

  // As khugepaged may at any time.
  void collapse_behind_the_pagers_back() {
    for (uint32_t range = 0; range < kRanges; ++range)
      ::madvise(&guest_->bytes()[range * kHugePageSize], kHugePageSize, MADV_COLLAPSE);
  }

  void expect_right(PageRange freed = {}) {
    for (PageNo page = 0; page < kAll.count; ++page)
      ASSERT_EQ(uint64_t{word(page)}, freed.contains(page) ? 0 : 100 + page) << "page " << page;
  }

 private:
  static Task<Result<>> keep_quota() { co_return {}; }
  Task<> change(pb::VmLimits limits) {
    EXPECT_TRUE(co_await endpoint_->set_limits(limits, keep_quota()));
  }
};

TEST_F(WholeGuestTest, ACollapseFillsNoHole) {
  set_limit(kFewPages);
  ASSERT_TRUE(shrinks_to(kFewPages));
  collapse_behind_the_pagers_back();
  ASSERT_LE(guest_->resident_bytes(), kFewPages * kPageSize);
  expect_right();
}

// tests/memory/khugepaged_test.py runs this beside a khugepaged that never pauses.
TEST_F(WholeGuestTest, RangesAreEvictedAndBecomeWholeAgainAndAgain) {
  for (int round = 0; round < 3; ++round) {
    set_limit(kAll.count - kFewPages);
    ASSERT_TRUE(shrinks_to(kAll.count - kFewPages));
    expect_right();
    set_limit(kAll.count);
    expect_right();
  }
}

TEST_F(WholeGuestTest, TheStatusBlamesOnlyAnOldKernel) {
  ASSERT_TRUE(eventually([&] {
    return endpoint_->status().huge_bytes() > 0 || !endpoint_->status().why_no_huge_pages().empty();
  }));
  EXPECT_EQ(status().why_no_huge_pages().contains("Linux 6.6"),
            !check_collapse(running_kernel().release));
}

class HugePageTest : public WholeGuestTest {
 protected:
  void SetUp() override {
    WholeGuestTest::SetUp();
    if (IsSkipped()) return;
    if (::geteuid() != 0 || !check_collapse(running_kernel().release))
      GTEST_SKIP() << "huge pages need root and Linux 6.6";
    await_all_huge();
  }

  void await_all_huge() {
    ASSERT_TRUE(eventually([&] {
      return endpoint_->status().huge_bytes() == kRanges * kHugePageSize;
    })) << status().why_no_huge_pages();
    ASSERT_EQ(ranges_mapped_huge(), kRanges);
  }
};

TEST_F(HugePageTest, RangesAreSplitForEvictionAndCollapsedOnceTheyAreBack) {
  set_limit(kFewPages);
  ASSERT_TRUE(shrinks_to(kFewPages));
  EXPECT_EQ(status().huge_bytes(), 0);
  expect_right();
  set_limit(kAll.count);
  expect_right();
  await_all_huge();
  expect_right();
}

TEST_F(HugePageTest, APinnedHugePageStaysUnsavedUntilItCanBeSplit) {
  std::optional<Pin> pin(guest_->bytes().data());
  stop_daemon();  // The next one does not know which ranges are huge.
  start_daemon();
  ASSERT_TRUE(eventually([&] { return endpoint_->status().held_bytes() > 0; }));
  set_limit(kFewPages);
  ASSERT_TRUE(shrinks_to(kPagesPerHugePage));
  for (PageNo page = 0; page < kPagesPerHugePage; ++page) {
    ASSERT_EQ(uint64_t{word(page)}, 100 + page);
    ASSERT_TRUE(in_daemon([&] { return space_.is_zero(page); }));
  }
  pin.reset();
  ASSERT_TRUE(shrinks_to(kFewPages));
  expect_right();
}

TEST_F(HugePageTest, AVictimThatJoinsAPinnedHugePageWhileItIsSavedStays) {
  in_daemon([&] { space_.writes.closed = true; });
  set_limit(kAll.count - kFewPages);
  ASSERT_TRUE(eventually([&] { return !space_.writes.held.empty(); }));
  const PageNo victim = in_daemon([&] { return *space_.writes.held.begin(); });
  std::this_thread::sleep_for(1s);  // For the evictor to choose all the victims that it may.
  collapse_behind_the_pagers_back();
  // A touch through the guest's mapping would cancel the eviction.
  void* alias = ::mremap(&guest_->bytes()[victim * kPageSize], 0, kPageSize, MREMAP_MAYMOVE);
  ASSERT_NE(alias, MAP_FAILED);
  const Pin pin(static_cast<char*>(alias));
  ::munmap(alias, kPageSize);
  in_daemon([&] { space_.writes.open(); });
  ASSERT_TRUE(shrinks_to(kAll.count - kFewPages));
  ASSERT_EQ(uint64_t{word(victim)}, 100 + victim);
  word(victim) = 100 + victim;
  expect_right();
}

TEST_F(HugePageTest, NoCollapseComesBetweenASplitAndItsPunch) {
  const RawGuest guest(kPagesPerHugePage);
  const Mapping other = Mapping::aligned(guest.memory, kHugePageSize).value();
  std::ranges::fill(other.bytes(), 'x');
  LinuxHugePages::Note note{};
  const Fd process(static_cast<int>(::syscall(SYS_pidfd_open, ::getpid(), 0)));
  const LinuxHugePages huge_pages(guest.memory, guest.faults, note, process);
  EXPECT_TRUE(huge_pages.while_split({0, kPagesPerHugePage}, 7, [&] {
    ::madvise(other.bytes().data(), kHugePageSize, MADV_COLLAPSE);
    const Pin pin(other.bytes().data());
    ::fallocate(guest.memory.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 7 * kPageSize,
                kPageSize);
  }));
  EXPECT_FALSE(has_page(guest.memory, 7));
}

TEST_F(HugePageTest, AFreeClearsItsPartOfAPinnedHugePage) {
  const PageRange freed{kFewPages, 2 * kPagesPerHugePage};
  {
    const Pin in_part(guest_->bytes().data());
    const Pin in_whole(&guest_->bytes()[kHugePageSize]);
    guest_->free(freed);
    EXPECT_EQ(guest_->resident_bytes(), (kAll.count - freed.count + kFewPages) * kPageSize);
    ASSERT_EQ(status().held_bytes(), guest_->resident_bytes());
    expect_right(freed);
    fill(freed, 100);
  }
  set_limit(kFewPages);
  ASSERT_TRUE(shrinks_to(kFewPages));
  expect_right();
}

}  // namespace
}  // namespace tierswap
