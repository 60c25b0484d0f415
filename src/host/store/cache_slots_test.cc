#include "host/store/cache_slots.h"

#include <gtest/gtest.h>
#include <malloc.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <random>
#include <set>

namespace tierswap {
namespace {

Bytes contents_of(Version version) {
  const uint64_t number = std::to_underlying(version);
  return Bytes(number * 61 % kPageSize + 1, static_cast<char>(number));
}

TEST(CacheSlots, KeepsEveryOtherPageWhenHolesAreFilled) {
  CacheSlots slots;
  std::set<Version> expected;
  std::minstd_rand random;
  for (uint64_t number = 1; number <= 6000; ++number) {
    const Bytes packed = contents_of(Version{number});
    slots.push({Version{number}, nullptr, {}, static_cast<uint32_t>(packed.size())}, packed);
    expected.insert(Version{number});
  }
  while (slots.count() > 500) {
    CachedPage& hole = slots.at(random() % slots.count());
    expected.erase(hole.version);
    const uint32_t length = hole.length;
    if (&hole != &slots.last_of(length)) CacheSlots::copy(slots.last_of(length), hole);
    slots.pop(length);
  }
  for (uint64_t index = 0; index < slots.count(); ++index) {
    const CachedPage& page = slots.at(index);
    ASSERT_EQ(expected.erase(page.version), 1U);
    ASSERT_EQ(page.packed(), contents_of(page.version));
  }
}

// The sanitizers make mlock() do nothing, hence the bare system calls.
TEST(CacheSlots, GivesBackMemoryThatIsLocked) {
  // The daemon's allocator keeps its mappings, and this program's is to do the same.
  ::mallopt(M_MMAP_THRESHOLD, 4 * kMiB);
  ::mallopt(M_TRIM_THRESHOLD, 64 * kMiB);
  CacheSlots slots;
  const Bytes packed(kPageSize, 'x');
  CachedPage& first = slots.push({Version{1}, nullptr, {}, kPageSize}, packed);
  slots.push({Version{2}, nullptr, {}, kPageSize}, packed);
  char* second_page = reinterpret_cast<char*>(&first) + kPageSize;
  if (::madvise(second_page, 0, MADV_DONTNEED_LOCKED) != 0) GTEST_SKIP() << "it takes Linux 5.18";
  if (::syscall(SYS_mlock, second_page, kPageSize) != 0) GTEST_SKIP() << "it may lock no memory";
  slots.pop(kPageSize);
  slots.pop(kPageSize);
  unsigned char is_resident = 0;
  ::mincore(second_page, kPageSize, &is_resident);
  ::syscall(SYS_munlock, second_page, kPageSize);
  EXPECT_EQ(is_resident & 1, 0);
}

}  // namespace
}  // namespace tierswap
