#include "host/placement/prefetch_price.h"

#include <gtest/gtest.h>

#include <random>

#include "host/placement/policy.h"

namespace tierswap {
namespace {

struct PrefetchPriceTest : testing::Test {
  void load(int pages, Duration each) {
    for (int page = 0; page < pages; ++page) price.note_work(1, each);
  }

  // The guest reads runs of pages that start anywhere.
  PrefetchCounts read_runs(uint32_t shortest, uint32_t longest) {
    constexpr uint32_t kPages = 1 << 24;
    std::vector<bool> present(kPages);
    const auto policy = make_policy("heat");
    const auto prefetcher =
        policy->make_prefetcher(kPages, [&](PageNo page) { return !present[page]; });
    std::minstd_rand random;
    PrefetchCounts counts;
    for (int run = 0; run < 500; ++run) {
      const PageNo first = random() % (kPages - longest);
      const PageNo end = first + shortest + random() % (longest - shortest + 1);
      for (PageNo page = first; page < end; ++page) {
        std::vector<PageNo> wanted;
        if (!present[page]) prefetcher->on_miss(page, price.get(), wanted);
        present[page] = true;
        for (const PageNo ahead : wanted) {
          present[ahead] = true;
          counts += {.fetched = 1, .used = ahead < end ? 1U : 0U};
        }
      }
    }
    return counts;
  }

  PrefetchPrice price;
};

TEST_F(PrefetchPriceTest, RisesWhileLoadsAreSlowAndFallsAgainWithFaultsAlone) {
  load(20'000, 400us);
  price.note_work(1, 10s);
  EXPECT_EQ(price.get(), PrefetchPrice::kLowest);
  for (int scan = 0; scan < 8; ++scan) price.note_work(512, 10ms);
  EXPECT_GT(price.get(), 0.8);
  load(20'000, 50us);
  EXPECT_EQ(price.get(), PrefetchPrice::kLowest);
}

TEST_F(PrefetchPriceTest, DoubtfulPrefetchesStopUnderLoad) {
  const PrefetchCounts idle = read_runs(3, 12);
  load(20'000, 10ms);
  EXPECT_LT(read_runs(3, 12).fetched, idle.fetched / 20);
}

TEST_F(PrefetchPriceTest, MostPrefetchesAreUsedWhateverTheLengthOfTheRuns) {
  for (const uint32_t shortest : {5, 20, 80, 300}) {
    const PrefetchCounts counts = read_runs(shortest, 3 * shortest);
    EXPECT_GT(counts.used, 0.8 * counts.fetched) << shortest;
  }
}

TEST_F(PrefetchPriceTest, ALongScanIsStillPrefetchedUnderLoadWithLessWaste) {
  const PrefetchCounts idle = read_runs(300, 900);
  load(20'000, 10ms);
  const PrefetchCounts loaded = read_runs(300, 900);
  EXPECT_GT(loaded.used, 0.75 * idle.used);
  EXPECT_LT(loaded.fetched - loaded.used, (idle.fetched - idle.used) / 2);
}

}  // namespace
}  // namespace tierswap
