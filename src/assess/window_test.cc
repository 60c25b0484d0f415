#include "assess/window.h"

#include <gmock/gmock.h>

namespace tierswap {
namespace {

using testing::HasSubstr;

// Of 10,000 pages, 2,000 are absent and 500 lie where no sample can be taken.
struct WindowTest : testing::Test {
  SampledRam::Reading reading{.sampled = 1000, .idle = 1000, .represented = 7500, .resident = 8000};
  Window window = Window::begin(10'000, reading).value();

  double idle_with(uint64_t idle) {
    reading.idle = idle;
    window.note(reading).value();
    return window.idle_pages();
  }
};

TEST_F(WindowTest, ScalesTheSampleAndCountsNewAndUnseenPagesAsTouched) {
  EXPECT_DOUBLE_EQ(idle_with(800), 2000 + 6000);
  reading.resident += 300;
  EXPECT_DOUBLE_EQ(idle_with(800), 1700 + 6000);
}

TEST_F(WindowTest, APageThatWasTouchedNeverBecomesIdleAgain) {
  const double before = idle_with(800);
  reading.resident -= 300;
  EXPECT_DOUBLE_EQ(idle_with(900), before);
}

TEST_F(WindowTest, RangesThatKhugepagedRejoinsAreNotTakenForTouches) {
  idle_with(800);
  const double before = idle_with(800);
  reading.rejoined = 200;
  EXPECT_DOUBLE_EQ(idle_with(640), before);
  EXPECT_DOUBLE_EQ(idle_with(320), 2000 + 3000);
  reading.rejoined = 300;
  EXPECT_THAT(window.note(reading).error().message, HasSubstr("khugepaged"));
}

TEST_F(WindowTest, EndsOnceLinuxSwapsTheGuest) {
  reading.swapped = 1;
  EXPECT_THAT(window.note(reading).error().message, HasSubstr("swapping"));
}

TEST_F(WindowTest, DoesNotBeginIfTheSampleStandsForTooLittle) {
  reading.represented = 6000;
  EXPECT_THAT(Window::begin(10'000, reading).error().message, HasSubstr("KSM"));
}

}  // namespace
}  // namespace tierswap
