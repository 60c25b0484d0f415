// What the heat policy makes of simple patterns.
#include "model/model_guest.h"

#include <gtest/gtest.h>

#include <numeric>
#include <random>

namespace tierswap {
namespace {

constexpr uint32_t kPages = 8192;
constexpr uint32_t kAccesses = 60'000;

// Every page is written, and then page_at(0), page_at(1)... are read.
AccessSchedule reading(auto page_at, uint32_t accesses = kAccesses) {
  AccessSchedule schedule{.pages = kPages, .resident_limit = kPages * 5 / 8};
  for (uint32_t step = 0; step < kPages + accesses; ++step) {
    const bool filling = step < kPages;
    const PageNo page = filling ? step : page_at(step - kPages) % kPages;
    schedule.accesses.push_back({step * 100us, page, filling ? Op::write : Op::read});
  }
  return schedule;
}

class HeatPatterns : public testing::Test {
 protected:
  static double faults_over_naive(const AccessSchedule& schedule) {
    return static_cast<double>(count_faults(page_guest(schedule, *make_policy("heat")))) /
           static_cast<double>(count_faults(page_guest(schedule, *make_policy("naive"))));
  }

  std::minstd_rand random;
};

TEST_F(HeatPatterns, FollowsRunsInBothDirectionsAndWithStrides) {
  const double most = 0.08;
  EXPECT_LT(faults_over_naive(reading([](uint32_t step) { return step; })), most);
  EXPECT_LT(faults_over_naive(reading([](uint32_t step) { return ~step; })), most);
  EXPECT_LT(faults_over_naive(reading([](uint32_t step) { return 7 * step; })), 3 * most);
}

TEST_F(HeatPatterns, FollowsEightRunsAtOnce) {
  const auto page_at = [](uint32_t step) { return step % 8 * 1021 + step / 8; };
  EXPECT_LT(faults_over_naive(reading(page_at)), 0.15);
}

TEST_F(HeatPatterns, FetchesARegionThatComesBackInNoOrder) {
  const auto page_at = [&](uint32_t step) { return step / 10'000 * 2730 + random() % 2730; };
  EXPECT_LT(faults_over_naive(reading(page_at)), 0.4);
}

TEST_F(HeatPatterns, KeepsAPartOfALoopThatItCannotPredict) {
  std::vector<PageNo> order(kPages);
  for (PageNo page = 0; page < kPages; ++page)
    std::swap(order[page] = page, order[random() % (page + 1)]);
  EXPECT_LT(faults_over_naive(reading([&](uint32_t step) { return order[step % kPages]; })), 0.7);
}

TEST_F(HeatPatterns, FollowsAnOrderThatRepeatsWhereverItsPagesLie) {
  std::vector<PageNo> order(kPages);
  std::iota(order.begin(), order.end(), 0);
  std::ranges::shuffle(order, random);
  EXPECT_LT(faults_over_naive(reading([&](uint32_t step) { return order[step % kPages]; })), 0.3);
}

TEST_F(HeatPatterns, LeavesAnArrayThatFitsInMemory) {
  const AccessSchedule schedule = reading([&](uint32_t step) {
    return step % 16 == 0 ? kPages / 2 + random() % (kPages / 2)
                          : (step - step / 16) % (kPages / 2);
  });
  const auto swap_ins = [&](const char* policy) {
    return std::ranges::count_if(page_guest(schedule, *make_policy(policy)), [](const Swap& swap) {
      return swap.kind == Swap::Kind::demand || swap.kind == Swap::Kind::prefetch;
    });
  };
  EXPECT_LT(swap_ins("heat"), 1.25 * swap_ins("naive"));
}

TEST_F(HeatPatterns, StopsPrefetchingWhereAccessesAreRandom) {
  const AccessSchedule schedule = reading([&](uint32_t) { return random(); });
  const SwapLog log = page_guest(schedule, *make_policy("heat"));
  EXPECT_LT(std::ranges::count(log, Swap::Kind::prefetch, &Swap::kind), count_faults(log) / 10);
  EXPECT_LT(faults_over_naive(schedule), 1);
}

TEST_F(HeatPatterns, KeepsUpWithLruWhereTheWorkingSetMoves) {
  std::vector<PageNo> order(kPages);
  std::iota(order.begin(), order.end(), 0);
  const auto page_at = [&](uint32_t step) {
    if (step % 20'000 == 0) std::ranges::shuffle(order, random);
    return order[random() % (kPages / 2)];
  };
  EXPECT_LT(faults_over_naive(reading(page_at, 10 * kAccesses)), 1.06);
}

TEST_F(HeatPatterns, KeepsThePagesThatStayPopular) {
  std::vector<double> weights;
  for (PageNo rank = 1; rank <= kPages; ++rank) weights.push_back(1.0 / rank);
  std::ranges::shuffle(weights, random);
  std::discrete_distribution<PageNo> zipf(weights.begin(), weights.end());
  EXPECT_LT(faults_over_naive(reading([&](uint32_t) { return zipf(random); }, 10 * kAccesses)),
            0.93);
}

TEST(Optimum, MissesOnlyWhatCannotFitOfALoop) {
  AccessSchedule schedule{.pages = 4, .resident_limit = 3};
  for (PageNo step = 0; step < 16; ++step) schedule.accesses.push_back({{}, step % 4, Op::write});
  EXPECT_EQ(count_faults(page_guest_optimally(schedule)), 4 + 12 / 3);
  EXPECT_EQ(count_faults(page_guest(schedule, *make_policy("naive"))), 16);
}

}  // namespace
}  // namespace tierswap
