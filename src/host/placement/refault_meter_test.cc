#include "host/placement/refault_meter.h"

#include <gmock/gmock.h>

namespace tierswap {
namespace {

constexpr uint32_t kPages = 16384;
constexpr uint32_t kAbsent = 4096;

// The first pages are absent, and have left in order.
struct Refaults : testing::Test {
  Refaults() {
    for (PageNo page = 0; page < kAbsent; ++page) meter.on_eviction(page);
  }
  void miss(PageRange pages, Need need = Need::read) {
    for (PageNo page = pages.first; page < pages.end(); ++page) meter.on_arrival(page, need, 100us);
  }

  RefaultMeter meter{kPages};
};

TEST_F(Refaults, OnPagesThatHaveJustLeftShowTheLargestGain) {
  miss({kAbsent - 100, 100});
  RefaultMeter far(kPages);
  for (PageNo page = 0; page < kAbsent; ++page) far.on_eviction(page);
  for (PageNo page = 0; page < 100; ++page) far.on_arrival(page, Need::read, 100us);
  const double far_gain = far.read(1s, 0).gain;
  EXPECT_NEAR(far_gain, 100 * 100e-6 / kAbsent, far_gain / 10);
  EXPECT_GT(meter.read(1s, 0).gain, 3 * far_gain);
}

TEST_F(Refaults, HarmAGuestOnlyIfItsEntitlementWouldHaveKeptThePages) {
  miss({0, 100});
  EXPECT_EQ(meter.read(1s, kAbsent / 2).harm, 0);
  miss({kAbsent - 100, 100});
  EXPECT_GT(meter.read(1s, kAbsent / 2).harm, 0.005);
}

TEST_F(Refaults, OfALenderThatWakesUpRecallItsPagesButASlowOneRecallsNone) {
  miss({kAbsent - 5, 5});
  EXPECT_EQ(meter.read(100ms, kAbsent).recalled_pages, 0);
  miss({kAbsent - 105, 100});
  EXPECT_GT(meter.read(100ms, kAbsent).recalled_pages, 2000);
  miss({kAbsent - 205, 100});
  EXPECT_EQ(meter.read(100ms, 0).recalled_pages, 0);  // It has lent nothing.
}

TEST_F(Refaults, AreNotTheOnlyHarmSinceALenderIsScannedMore) {
  meter.on_scan(1000);
  EXPECT_EQ(meter.read(1s, 0).harm, 0);
  meter.on_scan(1000);
  EXPECT_GT(meter.read(1s, 100).harm, 0.002);
}

TEST_F(Refaults, LeavePagesMappedThatHaveCostNoMinorFault) {
  miss({0, 1000});
  meter.on_scan(1000);
  EXPECT_EQ(meter.read(1s, 100).harm, 0);
}

TEST_F(Refaults, WithoutEvictionsShowThatAGuestIsGrowing) {
  miss({0, 1000});
  EXPECT_TRUE(meter.is_growing());
  meter.on_eviction(0);
  EXPECT_FALSE(meter.is_growing());
}

TEST_F(Refaults, OfABusyGuestAreSoonForgottenOnceItRests) {
  miss({kAbsent - 500, 500});
  const RefaultMeter::Reading busy = meter.read(100ms, 0);
  EXPECT_GT(busy.refaults_per_second, 0);
  EXPECT_GT(busy.missing_pages, 500);
  for (int round = 0; round < 10; ++round) meter.read(100ms, 0);
  EXPECT_LT(meter.read(100ms, 0).gain, busy.gain / 20);
}

TEST_F(Refaults, CallForPrepagingOnlyOnceTheyHaveLasted) {
  const auto pace_after_a_second = [&] {
    miss({kAbsent - 150, 150});
    for (PageNo page = kAbsent - 150; page < kAbsent; ++page) meter.on_eviction(page);
    return meter.read(1s, 0).prepaging_per_second;
  };
  for (int second = 0; second < 3; ++second) EXPECT_LT(pace_after_a_second(), 150);
  for (int second = 0; second < 10; ++second) pace_after_a_second();
  EXPECT_GT(pace_after_a_second(), 10 * 150);
}

TEST_F(Refaults, AtAQuarterOfAPercentASecondCallForPrepagingWithinAMinute) {
  constexpr PageRange kMissed{kAbsent - 41, 41};
  double pace = 0;
  for (int second = 0; second < 60; ++second) {
    miss(kMissed);
    for (PageNo page = kMissed.first; page < kAbsent; ++page) meter.on_eviction(page);
    pace = meter.read(1s, 0).prepaging_per_second;
  }
  EXPECT_GT(pace, 10 * kMissed.count);
}

TEST_F(Refaults, HarmALenderForAWhileAfterItHasItsFramesBack) {
  meter.read(100ms, kAbsent);
  miss({kAbsent - 100, 100});
  EXPECT_GT(meter.read(1s, 0).harm, 0.005);
  meter.read(60s, 0);
  miss({kAbsent - 200, 100});
  EXPECT_LT(meter.read(1s, 0).harm, 1e-6);
}

TEST_F(Refaults, PrepagingTakesThePagesThatLeftLastAndIsNoDemand) {
  const std::vector<PageNo> chosen = meter.choose_for_prepaging(200);
  ASSERT_EQ(chosen.size(), 200);
  EXPECT_THAT(chosen, testing::Each(testing::Ge(kAbsent - kPages / 16)));
  for (const PageNo page : chosen) meter.on_arrival(page, Need::prefetch, 5us);
  const RefaultMeter::Reading reading = meter.read(100ms, kAbsent);
  EXPECT_EQ(reading.gain + reading.harm + reading.arrivals_per_second, 0);
}

}  // namespace
}  // namespace tierswap
