#include "assess/report.h"

#include <fmt/core.h>

#include <cmath>
#include <nlohmann/json.hpp>
#include <numeric>

#include "base/limits.h"
#include "base/size.h"

namespace tierswap {
namespace {

using Json = nlohmann::ordered_json;

// Ratios go from 1 to 4, in twentieths.
constexpr int kStepsPerUnit = 20;
constexpr int kRatios = 3 * kStepsPerUnit + 1;
constexpr std::array kShownRatios = {1.3, 1.6, 2.0, 3.0};
constexpr std::array kShownSeconds = {60, 600, 3600};
// On a host that meets its target for the mean, one guest may stall this many times as much.
constexpr double kWorstOverTarget = 5;
// A guest can pause for longer than a shorter window.
constexpr Duration kShortestUsefulWindow = 4s;

double ratio_at(int step) { return static_cast<double>(kStepsPerUnit + step) / kStepsPerUnit; }
size_t step_of(double ratio) { return std::lround((ratio - 1) * kStepsPerUnit); }

// Empty if its stall can be worked out.
std::string why_no_stall(const WatchedGuest& guest, const Assumptions& assumed) {
  const size_t steps = guest.curve.touched_pages().size();
  if (steps == 0 || TouchCurve::kAges.at(steps - 1) < kShortestUsefulWindow)
    return guest.obstacle.empty() ? "it was watched too briefly" : guest.obstacle;
  if (guest.curve.frames_for(assumed.stall_target, assumed.read_time)) return {};
  return "it was still touching more memory fast when the longest window ended; watch for longer";
}

Json guest_json(const WatchedGuest& guest, const Assumptions& assumed) {
  const TouchCurve& curve = guest.curve;
  const std::string why = why_no_stall(guest, assumed);
  Json json = {{"name", guest.name},
               {"uuid", guest.uuid},
               {"pid", guest.pid},
               {"ram_bytes", guest.ram_bytes},
               {"resident_bytes", guest.resident_bytes},
               {"watched_seconds", guest.watched / 1s},
               {"needed_bytes", nullptr},
               {"safe_ratio", nullptr},
               {"why_no_estimate", why},
               {"obstacle", guest.obstacle},
               {"touched", Json::array()},
               {"stall", Json::array()}};
  for (size_t step = 0; const double pages : curve.touched_pages()) {
    json["touched"].push_back({{"seconds", seconds(TouchCurve::kAges.at(step++))},
                               {"bytes", std::llround(pages) * kPageSize}});
  }
  if (!why.empty()) return json;
  for (int step = 0; step < kRatios; ++step) {
    const double frames = curve.pages() / ratio_at(step);
    const double stall = curve.stall(frames, assumed.read_time);
    json["stall"].push_back(
        {{"ratio", ratio_at(step)}, {"stall", stall}, {"is_bound", curve.is_bound(frames)}});
    if (stall <= assumed.stall_target && !guest.is_cut_short) json["safe_ratio"] = ratio_at(step);
  }
  if (guest.is_cut_short) {
    json["why_no_estimate"] =
        fmt::format("its watch was cut short after {} s, and its figures hold only for that time",
                    guest.watched / 1s);
  } else {
    const double needed = curve.frames_for(assumed.stall_target, assumed.read_time).value_or(0);
    json["needed_bytes"] = std::llround(needed) * kPageSize;
  }
  return json;
}

// With the same ratio for each guest that has an estimate.
void add_totals(Json& json, double stall_target) {
  for (int step = 0; step < kRatios; ++step) {
    std::vector<double> stalls;
    for (const Json& guest : json["guests"]) {
      if (guest["why_no_estimate"] == "") stalls.push_back(guest["stall"][step]["stall"]);
    }
    if (stalls.empty()) return;
    const double mean =
        std::reduce(stalls.begin(), stalls.end()) / static_cast<double>(stalls.size());
    const double worst = std::ranges::max(stalls);
    json["estimated_guests"] = stalls.size();
    json["stall"].push_back({{"ratio", ratio_at(step)}, {"mean", mean}, {"worst", worst}});
    if (mean <= stall_target && worst <= kWorstOverTarget * stall_target)
      json["safe_ratio"] = ratio_at(step);
  }
}

std::string touched_in(const Json& guest, int seconds) {
  for (const Json& point : guest["touched"]) {
    if (point["seconds"] == seconds) return format_size(point["bytes"]);
  }
  return "-";
}

std::string stall_at(const Json& guest, double ratio) {
  if (guest["stall"].empty()) return "-";
  const Json& point = guest["stall"][step_of(ratio)];
  const double percent = 100 * point.value("stall", 0.0);
  if (percent < 0.1) return "<0.1%";
  return point["is_bound"] ? fmt::format("<{:.1f}%", std::ceil(10 * percent) / 10)
                           : fmt::format("{:.1f}%", percent);
}

std::string safe_ratio_of(const Json& json) {
  if (json["safe_ratio"].is_null()) return "-";
  const double ratio = json["safe_ratio"];
  return fmt::format("{:g}x{}", ratio, step_of(ratio) == kRatios - 1 ? "+" : "");
}

std::string table(const Json& guests) {
  std::string text = fmt::format("{:<40}{:>30}{:>32}\n", "", "TOUCHED IN", "STALL AT");
  text += fmt::format("{:<20}{:>10}{:>10}", "GUEST", "RAM", "HOLDS");
  for (const int seconds : kShownSeconds) text += fmt::format("{:>6} MIN", seconds / 60);
  for (const double ratio : kShownRatios) text += fmt::format("{:>7g}x", ratio);
  text += "    SAFE\n";
  for (const Json& guest : guests) {
    text += fmt::format("{:<20}{:>10}{:>10}", guest.value("name", ""),
                        format_size(guest["ram_bytes"]), format_size(guest["resident_bytes"]));
    for (const int seconds : kShownSeconds)
      text += fmt::format("{:>10}", touched_in(guest, seconds));
    for (const double ratio : kShownRatios) text += fmt::format("{:>8}", stall_at(guest, ratio));
    text += fmt::format("{:>8}\n", safe_ratio_of(guest));
  }
  return text;
}

// Stall against the ratio, with three rows for each power of ten.
std::string plot(const Json& stalls, double stall_target) {
  static constexpr std::array kLabels = {"<0.1%", "0.2%", "0.5%", "1%",  "2%",
                                         "5%",    "10%",  "20%",  ">50%"};
  const auto row_of = [](double stall) {
    return std::min<size_t>(std::lround(3 * std::log10(std::max(stall / 0.001, 1.0))),
                            kLabels.size() - 1);
  };
  std::vector rows(kLabels.size(), std::string(kRatios, ' '));
  rows[row_of(stall_target)].assign(kRatios, '-');
  for (int step = 0; step < kRatios; ++step) {
    rows[row_of(stalls[step]["worst"])][step] = 'o';
    rows[row_of(stalls[step]["mean"])][step] = '#';
  }
  std::string text = "Stall: # is the mean, o the worst guest, and - the target.\n";
  for (size_t row = rows.size(); row-- > 0;)
    text += fmt::format("{:>6} |{}|\n", kLabels.at(row), rows[row]);
  text += "        1x";
  for (int step = kStepsPerUnit / 2; step < kRatios; step += kStepsPerUnit / 2)
    text += fmt::format("{:>{}g}x", ratio_at(step), kStepsPerUnit / 2 - 1);
  return text + '\n';
}

}  // namespace

Json assessment_json(std::span<const WatchedGuest> guests, const Assumptions& assumed) {
  Json json = {{"stall_target", assumed.stall_target},
               {"nvm_read_us", assumed.read_time / 1us},
               {"estimated_guests", 0},
               {"safe_ratio", nullptr},
               {"stall", Json::array()},
               {"guests", Json::array()}};
  for (const WatchedGuest& guest : guests) json["guests"].push_back(guest_json(guest, assumed));
  add_totals(json, assumed.stall_target);
  return json;
}

std::string assessment_text(const Json& assessment) {
  const Json& guests = assessment["guests"];
  std::string text = table(guests);
  for (const Json& guest : guests) {
    const std::string why = guest["why_no_estimate"];
    const std::string obstacle = guest["obstacle"];
    if (!why.empty())
      text += fmt::format("{} has no estimate: {}.\n", guest.value("name", ""), why);
    if (!obstacle.empty() && obstacle != why)
      text += fmt::format("A window of {} ended early: {}.\n", guest.value("name", ""), obstacle);
  }
  const size_t estimated = assessment["estimated_guests"];
  if (estimated == 0) return text;
  const double target = assessment["stall_target"];
  return fmt::format(
      "{}\n{}\n{} is safe for {}, if a read takes {} µs and the work stays as it was.\n"
      "The mean stall is then within {:g}%, and the worst within {:g}%.\n",
      text, plot(assessment["stall"], target), safe_ratio_of(assessment),
      estimated == guests.size()
          ? "these guests"
          : fmt::format("the {} of {} guests with an estimate", estimated, guests.size()),
      assessment.value("nvm_read_us", 0), 100 * target, 100 * kWorstOverTarget * target);
}

}  // namespace tierswap
