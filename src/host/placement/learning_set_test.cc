#include "host/placement/learning_set.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

namespace tierswap {
namespace {

// As a hostile guest's may be.
struct AlwaysTouched final : AccessBits {
  bool take(PageNo) override { return true; }
};

void exercise(uint32_t pages, AccessBits* accessed) {
  LearningSet set(pages, accessed);
  std::set<PageNo> resident;
  std::minstd_rand random(pages);
  for (int step = 0; step < 5000; ++step) {
    const PageNo page = random() % pages;
    if (step % 7 == 0) {
      set.erase(page);
      resident.erase(page);
    } else if (resident.insert(page).second) {
      set.insert(page, step % 2 == 0 ? Need::read : Need::prefetch, {});
    }
    ASSERT_EQ(set.presence(page) != Presence::absent, resident.contains(page));
    if (resident.size() > pages / 2) ASSERT_EQ(resident.erase(set.evict({}).value_or(pages)), 1);
  }
  while (const std::optional<PageNo> victim = set.evict({})) ASSERT_EQ(resident.erase(*victim), 1);
  EXPECT_TRUE(resident.empty());
}

TEST(LearningSet, EvictsEachResidentPageOnceAndNoOther) {
  AlwaysTouched touched;
  for (const uint32_t pages : {1, 5, 64, 3000}) {
    exercise(pages, nullptr);
    exercise(pages, &touched);
  }
}

}  // namespace
}  // namespace tierswap
