#include "io/linux/spare_cores.h"

#include <gtest/gtest.h>

#include "io/linux/tuning.h"

namespace tierswap {
namespace {

class IdleCoresTest : public testing::Test {
 protected:
  static constexpr Duration kPeriod = tuning::kIdleCoreSampleInterval;

  bool is_idle_after(Duration passed, Duration idled) {
    times_[3] += idled;
    return cores_.contains(3, now_ += passed);
  }

  std::map<int, Duration> times_{{2, 0s}, {3, 0s}};
  Time now_;
  IdleCores cores_{[this] { return times_; }};
};

TEST_F(IdleCoresTest, EachCoreIsJudgedByItsLastPeriod) {
  EXPECT_TRUE(is_idle_after(kPeriod, kPeriod));
  EXPECT_FALSE(cores_.contains(2, now_));
  EXPECT_FALSE(cores_.contains(4, now_));
  EXPECT_FALSE(is_idle_after(kPeriod, kPeriod / 4));
}

TEST_F(IdleCoresTest, ALongMeanIsNotTrusted) {
  EXPECT_FALSE(is_idle_after(100s, 99s));
  EXPECT_TRUE(is_idle_after(kPeriod, kPeriod));
}

}  // namespace
}  // namespace tierswap
