#include <gtest/gtest.h>

#include <random>
#include <set>

#include "host/placement/policy.h"
#include "host/placement/prefetch_price.h"

namespace tierswap {
namespace {

constexpr uint32_t kPages = 1 << 16;
constexpr uint32_t kObjects = 4000;

struct Outcome {
  uint32_t second_pages = 0;
  uint32_t second_misses = 0;
  PrefetchCounts prefetches;
};

// Reads objects at random, of which a share continues into the next page. No page stays resident.
Outcome read_objects(double straddling_share, float price) {
  std::set<PageNo> resident;
  const std::unique_ptr<Policy> policy = make_policy("heat");
  const std::unique_ptr<Prefetcher> prefetcher =
      policy->make_prefetcher(kPages, [&](PageNo page) { return !resident.contains(page); });
  std::vector<PageNo> wanted;
  for (PageNo page = 0; page < kPages; ++page) prefetcher->on_miss(page, price, wanted);

  Outcome outcome;
  const auto misses = [&](PageNo page) {
    if (!resident.insert(page).second) return false;
    wanted.clear();
    outcome.prefetches.used += prefetcher->on_miss(page, price, wanted);
    outcome.prefetches.fetched += wanted.size();
    resident.insert(wanted.begin(), wanted.end());
    return true;
  };
  std::mt19937 random(1);
  for (uint32_t i = 0; i < kObjects; ++i, resident.clear()) {
    const PageNo first = random() % (kPages - 1);
    misses(first);
    if (!std::bernoulli_distribution(straddling_share)(random)) continue;
    ++outcome.second_pages;
    outcome.second_misses += misses(first + 1) ? 1 : 0;
  }
  return outcome;
}

TEST(Neighbours, TheSecondPageOfAnObjectComesWithTheFirst) {
  const Outcome outcome = read_objects(0.5, PrefetchPrice::kLowest);
  EXPECT_LT(outcome.second_misses, outcome.second_pages / 8);
  EXPECT_LT(outcome.prefetches.fetched, kObjects);  // None of the other three neighbours.
  const uint32_t used = outcome.second_pages - outcome.second_misses;
  EXPECT_NEAR(outcome.prefetches.used, used, 0.25 * used);
}

TEST(Neighbours, RandomMissesFetchNextToNothing) {
  EXPECT_LT(read_objects(0, PrefetchPrice::kLowest).prefetches.fetched, kObjects / 100);
}

TEST(Neighbours, ABusyHostTakesNoEvenChances) {
  EXPECT_LT(read_objects(0.5, 0.9F).prefetches.fetched, kObjects / 100);
}

}  // namespace
}  // namespace tierswap
