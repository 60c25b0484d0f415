#include "host/pager/working_set_meter.h"

#include <gtest/gtest.h>

namespace tierswap {
namespace {

constexpr uint32_t kPages = 1 << 20;
constexpr size_t kStepOfAMinute = 8;

void end_steps(WorkingSetMeter& meter, size_t last) {
  for (size_t step = 0; step <= last; ++step) meter.end_step(step);
}

TEST(WorkingSetMeter, RemembersWhatAnotherScanHasSeenAndReset) {
  WorkingSetMeter meter(kPages);
  meter.begin_window();
  for (PageNo first = 0; first < kPages / 4; first += 512)
    meter.on_scan({first, 512}, std::vector(512, true));
  for (const PageRange piece : meter.pieces())
    meter.on_scan(piece, std::vector(piece.count, false));
  end_steps(meter, kStepOfAMinute - 1);
  EXPECT_EQ(meter.needed_pages(), std::nullopt);
  meter.end_step(kStepOfAMinute);
  EXPECT_NEAR(meter.needed_pages().value_or(0), 0.25 * kPages, 0.02 * kPages);
}

TEST(WorkingSetMeter, GivesNoEstimateIfItCannotSeeTouches) {
  WorkingSetMeter meter(kPages);
  meter.begin_window();
  end_steps(meter, kStepOfAMinute);
  EXPECT_EQ(meter.needed_pages(), std::nullopt);
}

}  // namespace
}  // namespace tierswap
