#include "host/placement/rate_ranking.h"

#include <gtest/gtest.h>

#include <list>
#include <random>

#include "base/limits.h"

namespace tierswap {
namespace {

struct StoredPages {
  StoredPages(SwapInRate& shard, Time now) : ranking(shard) {
    for (Heat& page : heat) ranking.on_swap_out(page, Change::clean, now);
  }

  // One of the first `among` pages comes in, and goes out again.
  void cycle(Need need, Time now, size_t among = 1000, Change change = Change::clean) {
    Heat& page = heat[random() % among];
    ranking.on_swap_in(page, need, now);
    ranking.on_swap_out(page, change, now);
  }

  float warmth(Time now, PageRange pages = {0, 1000}) {
    float sum = 0;
    for (PageNo page = pages.first; page < pages.end(); ++page) {
      sum += ranking.warmth(heat[page], kPageSize, now);
    }
    return sum / static_cast<float>(pages.count);
  }

  RateRanking ranking;
  std::vector<Heat> heat = std::vector<Heat>(1000);
  std::minstd_rand random;
};

class RateRankingTest : public testing::Test {
 protected:
  void for_a_while(Duration time, Duration step, auto action) {
    for (const Time end = now + time; now < end; now += step) action();
  }

  Time now{(1U << kTickBits) * RateRanking::kTick - 10s};  // The clock wraps during each test.
  SwapInRate shard;
  StoredPages first{shard, now};
  StoredPages second{shard, now};
};

TEST_F(RateRankingTest, AScanIsColderThanFewerFaults) {
  for_a_while(20s, 10ms, [&] {
    first.cycle(Need::read, now);
    for (int page = 0; page < 5; ++page) second.cycle(Need::prefetch, now);
  });
  EXPECT_GT(first.warmth(now), 2 * second.warmth(now));
}

TEST_F(RateRankingTest, FollowsAChangeOfPhaseWithinSeconds) {
  for_a_while(60s, 5ms, [&] { first.cycle(Need::read, now); });
  EXPECT_GT(first.warmth(now), 100 * second.warmth(now));
  for_a_while(5s, 5ms, [&] { second.cycle(Need::read, now); });
  EXPECT_GT(second.warmth(now), first.warmth(now));
}

TEST_F(RateRankingTest, ASmallIdleVmsSmallestPageBecomesColderThanABusyVmsLargest) {
  RateRanking small(shard);
  std::array<Heat, 100> pages{};
  for (Heat& page : pages) small.on_swap_out(page, Change::dirty, now);
  for_a_while(90s, 20ms, [&] { first.cycle(Need::read, now); });
  EXPECT_LT(small.warmth(pages[0], 256, now), first.warmth(now));
}

TEST_F(RateRankingTest, ADiskThatIsOnlyOverwrittenIsWarmerThanOneThatIsSeldomRead) {
  for_a_while(20s, 1s, [&] {
    for (Heat& page : first.heat) first.ranking.on_swap_out(page, Change::dirty, now);
    second.cycle(Need::read, now);
  });
  EXPECT_GT(first.warmth(now), second.warmth(now));
}

TEST_F(RateRankingTest, TellsOneVmsHotPagesFromItsColdOnes) {
  for_a_while(20s, 5ms, [&] { first.cycle(Need::read, now, 100); });
  EXPECT_GT(first.warmth(now, {0, 100}), 10 * first.warmth(now, {100, 900}));
}

TEST_F(RateRankingTest, ALoopsYoungestPagesAreWarmerThanAnIdleVms) {
  PageNo next = 0;
  for_a_while(30s, 5ms, [&] {
    next = (next + 1) % 1000;
    first.ranking.on_swap_in(first.heat[next], Need::read, now);
    first.ranking.on_swap_out(first.heat[next], Change::clean, now);
  });
  EXPECT_GT(first.warmth(now, {next, 1}), 10 * second.warmth(now));
}

TEST_F(RateRankingTest, VmsThatHaveOnlyFilledTheirMemoryAreAlike) {
  first.warmth(now += 5s);
  StoredPages third(shard, now);
  const float ratio = third.warmth(now + 100ms) / first.warmth(now + 100ms);
  EXPECT_GT(ratio, 0.5);
  EXPECT_LT(ratio, 2);
}

TEST_F(RateRankingTest, AScanThatChangesItsPagesIsWarmerThanOneThatReadsThem) {
  for_a_while(20s, 5ms, [&] {
    first.cycle(Need::prefetch, now, 1000, Change::dirty);
    second.cycle(Need::prefetch, now);
  });
  EXPECT_GT(first.warmth(now), 5 * second.warmth(now));
}

TEST_F(RateRankingTest, PromotesTheUnchangedPagesOfAVmThatIsFarBusierThanTheRest) {
  const auto promotes_a_fresh_page = [&] {
    Heat page;
    first.ranking.on_swap_out(page, Change::clean, now);
    return first.ranking.promotes(page, now);
  };
  for_a_while(20s, 5ms, [&] { first.cycle(Need::read, now); });
  EXPECT_FALSE(promotes_a_fresh_page());
  std::list<StoredPages> idle;
  while (idle.size() < 20) idle.emplace_back(shard, now);
  for_a_while(20s, 5ms, [&] { first.cycle(Need::read, now); });
  EXPECT_TRUE(promotes_a_fresh_page());
}

// Each of its pages is read once in 200 s, as those of a large guest are.
TEST_F(RateRankingTest, PromotesThemHoweverSeldomEachIsRead) {
  std::list<StoredPages> idle;
  while (idle.size() < 20) idle.emplace_back(shard, now);
  for_a_while(60s, 200ms, [&] { first.cycle(Need::read, now); });
  for (StoredPages* vm : {&first, &second}) {
    Heat page;
    vm->ranking.on_swap_out(page, Change::clean, now);
    EXPECT_EQ(vm->ranking.promotes(page, now), vm == &first);
  }
}

TEST_F(RateRankingTest, PromotesOnlyAPageThatKeepsBeingRead) {
  const auto promotes_after = [&](Duration pause) {
    first.ranking.on_swap_in(first.heat[0], Need::prefetch, now += pause);
    first.ranking.on_swap_in(first.heat[0], Need::read, now);
    return first.ranking.promotes(first.heat[0], now);
  };
  for (int read = 0; read < 5; ++read) EXPECT_FALSE(promotes_after(20s));
  EXPECT_FALSE(promotes_after(3s));
  EXPECT_TRUE(promotes_after(3s));
}

TEST_F(RateRankingTest, APageWithNoHistoryIsColdestAndGainsOne) {
  Heat restarted;
  EXPECT_LT(first.ranking.warmth(restarted, kPageSize, now + 1s), first.warmth(now + 1s));
  first.ranking.on_swap_in(restarted, Need::read, now + 1s);
  EXPECT_GT(first.ranking.warmth(restarted, kPageSize, now + 1s), 0);
}

}  // namespace
}  // namespace tierswap
