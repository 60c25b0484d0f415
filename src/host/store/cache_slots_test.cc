#include "host/store/cache_slots.h"

#include <gtest/gtest.h>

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

}  // namespace
}  // namespace tierswap
