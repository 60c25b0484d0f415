#include "assess/report.h"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "base/limits.h"

namespace tierswap {
namespace {

using testing::ContainsRegex;
using testing::HasSubstr;

constexpr uint32_t kPages = kGiB / kPageSize;

// It loops over a share of its memory in 8 s.
WatchedGuest looping(const char* name, double share, Duration watched = 10min) {
  WatchedGuest guest{name, "", 1, kGiB, kGiB, TouchCurve(kPages)};
  double idle = kPages;
  for (size_t step = 0; TouchCurve::kAges.at(step) <= watched; ++step) {
    const double after =
        kPages * (1 - share * std::min(seconds(TouchCurve::kAges.at(step)) / 8, 1.0));
    guest.curve.add(step, std::exchange(idle, after), after);
  }
  return guest;
}

TEST(Assessment, TheHostsRatioIsThatOfItsBusiestLoop) {
  const std::vector guests{looping("half", 0.5), looping("idle", 0.125)};
  const auto json = assessment_json(guests, {});
  EXPECT_EQ(json["guests"][0]["safe_ratio"], 1.9);
  EXPECT_EQ(json["guests"][1]["safe_ratio"], 4);
  EXPECT_EQ(json["safe_ratio"], 1.9);
  const std::string text = assessment_text(json);
  EXPECT_THAT(text, ContainsRegex("half +1.0 GiB +1.0 GiB +512 MiB +512 MiB +- +<0.1% +<0.1% "
                                  "+[0-9]{2}.[0-9]% +[0-9]{2}.[0-9]% +1.9x\n"));
  EXPECT_THAT(text, HasSubstr("1.9x is safe for these guests"));
}

TEST(Assessment, AGuestThatCannotBeJudgedHasAReasonAndNoFigure) {
  const std::vector guests{looping("idle", 0.125), looping("brief", 0.5, 4s),
                           WatchedGuest{.name = "pinned", .obstacle = "its RAM is locked"}};
  const auto json = assessment_json(guests, {});
  for (const size_t unknown : {1, 2}) {
    EXPECT_TRUE(json["guests"][unknown]["safe_ratio"].is_null());
    EXPECT_TRUE(json["guests"][unknown]["stall"].empty());
  }
  const std::string text = assessment_text(json);
  EXPECT_THAT(text, ContainsRegex("brief has no estimate: .*watch for longer"));
  EXPECT_THAT(text, HasSubstr("pinned has no estimate: its RAM is locked."));
  EXPECT_THAT(text, HasSubstr("safe for the 1 of 3 guests with an estimate"));
}

}  // namespace
}  // namespace tierswap
