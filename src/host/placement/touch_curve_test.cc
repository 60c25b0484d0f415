#include "host/placement/touch_curve.h"

#include <gtest/gtest.h>

#include <cmath>
#include <functional>

namespace tierswap {
namespace {

constexpr uint32_t kPages = 100'000;
constexpr Duration kRead = 80us;

void add_window(TouchCurve& curve, Duration length, const std::function<double(double)>& touched) {
  double idle = kPages;
  for (size_t step = 0; step < TouchCurve::kAges.size() && TouchCurve::kAges.at(step) <= length;
       ++step) {
    const double after = kPages - touched(seconds(TouchCurve::kAges.at(step)));
    curve.add(step, std::exchange(idle, after), after);
  }
}

// 1,000 accesses a second, at random among half of the pages.
double uniform(double time) { return -50'000 * std::expm1(-time / 50); }

TEST(TouchCurve, StallIsInProportionToTheMissesOfRandomAccesses) {
  TouchCurve curve(kPages);
  add_window(curve, 60min, uniform);
  const auto waiting = [&](double frames) { return 1 / (1 / curve.stall(frames, kRead) - 1); };
  EXPECT_NEAR(waiting(10'000) / waiting(30'000), 2, 0.15);  // Four in five miss, and two in five.
  EXPECT_LT(curve.stall(55'000, kRead), 1e-6);
  EXPECT_GT(curve.stall(30'000, 2 * kRead), curve.stall(30'000, kRead));
  const double frames = curve.frames_for(0.01, kRead).value_or(0);
  EXPECT_NEAR(curve.stall(frames, kRead), 0.01, 1e-4);
  EXPECT_NEAR(frames, 48'000, 2'500);
}

TEST(TouchCurve, AShortWindowGivesOnlyABoundAndNoSize) {
  TouchCurve whole(kPages);
  TouchCurve part(kPages);
  add_window(whole, 60min, uniform);
  add_window(part, 30s, uniform);
  EXPECT_FALSE(part.is_bound(10'000));
  EXPECT_TRUE(part.is_bound(40'000));
  EXPECT_GT(part.stall(40'000, kRead), whole.stall(40'000, kRead));
  EXPECT_EQ(part.frames_for(0.01, kRead), std::nullopt);
}

TEST(TouchCurve, APauseBeforeABurstIsNotTakenForASmallWorkingSet) {
  TouchCurve curve(kPages);
  add_window(curve, 10min, [](double time) { return time < 100 ? 1'000 : 60'000; });
  EXPECT_GT(curve.stall(2'000, kRead), 0.05);
  EXPECT_GT(curve.frames_for(0.01, kRead), 55'000);
}

TEST(TouchCurve, ShortWindowsRefineALongOneAndNeverMakeItFall) {
  TouchCurve curve(kPages);
  add_window(curve, 10min, [](double) { return 10'000; });
  add_window(curve, 1min, [](double) { return 30'000; });
  EXPECT_DOUBLE_EQ(curve.touched_pages().front(), 20'000);
  EXPECT_DOUBLE_EQ(curve.touched_pages().back(), 20'000);
}

}  // namespace
}  // namespace tierswap
