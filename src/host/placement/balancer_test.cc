// lab/sim/run/sharing_test.cc tests the balancer together with real pagers.
#include "host/placement/balancer.h"

#include <gtest/gtest.h>

namespace tierswap {
namespace {

constexpr int64_t kEntitlement = 100'000;
constexpr MemoryShare kGuest{.entitlement = kEntitlement,
                             .minimum = kEntitlement / 8,
                             .maximum = 2 * kEntitlement,
                             .limit = kEntitlement,
                             .target = kEntitlement};

// One guest always wants more. Each reaches its target within a round.
struct Balancing : testing::Test {
  Balancing() {
    greedy.gain = 1e-3;
    greedy.unmet = kEntitlement;
  }
  void round() {
    rebalance(shares, 2 * kEntitlement, 100ms);
    for (MemoryShare* share : shares) share->limit = share->target;
    ASSERT_LE(greedy.limit + lender.limit, 2 * kEntitlement);
  }

  MemoryShare greedy = kGuest;
  MemoryShare lender = kGuest;
  std::array<MemoryShare*, 2> shares{&greedy, &lender};
};

// Once a minute it needs all of its entitlement, and waits 50 us for each page that it has lent.
TEST_F(Balancing, AGuestThatWorksInBurstsLosesUnderHalfAPointInTheLongRun) {
  constexpr int kMinutes = 600;
  double waited = 0;
  for (int minute = 0; minute < kMinutes; ++minute) {
    for (int i = 0; i < 599; ++i) round();
    lender.unmet = kEntitlement - lender.limit;
    const double wait = static_cast<double>(lender.unmet) * 50e-6;
    lender.harm = wait / seconds(100ms);
    waited += wait;
    round();
    ASSERT_EQ(lender.limit, kEntitlement);
    lender.harm = 0;
    lender.unmet = 0;
  }
  EXPECT_GT(waited, 0);
  EXPECT_LT(waited / (kMinutes * 60), 0.005);
}

TEST_F(Balancing, ALenderThatGrowsGetsItsFramesBackAndLendsAgainAfterwards) {
  for (int i = 0; i < 100; ++i) round();
  lender.growth_stall = 1;
  lender.unmet = kEntitlement / 100;
  for (int i = 0; i < 200; ++i) round();
  EXPECT_GT(lender.limit, kEntitlement * 0.99);
  lender.growth_stall = 0;
  lender.unmet = 0;
  for (int i = 0; i < 200; ++i) round();
  EXPECT_LT(lender.limit, kEntitlement * 0.7);
}

TEST_F(Balancing, EqualGuestsShareALoanEvenIfOneSeemsToGainALittleMore) {
  MemoryShare rival = greedy;
  rival.gain *= 0.95;
  const std::array all{&greedy, &rival, &lender};
  for (int i = 0; i < 600; ++i) {
    rebalance(all, 3 * kEntitlement, 100ms);
    for (MemoryShare* share : all) share->limit = share->target;
  }
  EXPECT_GT(rival.limit, kEntitlement * 1.3);
}

TEST_F(Balancing, ALenderBearsALittleMoreHarmOnlyWhereMostGuestsStall) {
  const auto lends = [&](double stall, double harm) {
    lender.stall = stall;
    lender.harm = harm;
    for (int i = 0; i < 10; ++i) round();
    const int64_t before = lender.limit;
    for (int i = 0; i < 10; ++i) round();
    return lender.limit < before;
  };
  greedy.stall = 0.9;
  lender.protected_level = kEntitlement;
  EXPECT_FALSE(lends(0.002, 0.0015));
  EXPECT_TRUE(lends(0.02, 0.0015));
  EXPECT_FALSE(lends(0.9, 0.0025));
}

TEST_F(Balancing, ALenderThatCannotEvictIsNotAskedForMore) {
  for (int i = 0; i < 100; ++i) rebalance(shares, 2 * kEntitlement, 100ms);
  EXPECT_GT(lender.target, kEntitlement * 0.99);
}

TEST_F(Balancing, ASmallerBudgetSparesTheMinimums) {
  lender.minimum = kEntitlement;
  scale_entitlements(shares, kEntitlement * 3 / 2);
  fit_to_budget(shares, kEntitlement * 3 / 2);
  EXPECT_EQ(lender.target, kEntitlement);
  EXPECT_EQ(greedy.target, kEntitlement / 2);
}

}  // namespace
}  // namespace tierswap
