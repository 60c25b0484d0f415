#include <fmt/format.h>

#include "base/size.h"
#include "bench/report/chart.h"
#include "bench/report/tables.h"

namespace tierswap {
namespace {

constexpr double kWide = 1060;
constexpr double kNarrow = 500;

constexpr const char* kStyle = R"css(
:root { --paper:#f6f6f3; --card:#fff; --ink:#1d2430; --faint:#667080; --rule:#e3e5e8; --bad:#c4312b }
@media (prefers-color-scheme:dark) {
  :root { --paper:#14171c; --card:#1d2128; --ink:#e6e9ee; --faint:#99a2b0; --rule:#30363f; --bad:#ff7a70 }
}
body { margin:0 auto; padding:24px; max-width:1100px; background:var(--paper); color:var(--ink);
       font:14px/1.45 system-ui,sans-serif }
h1 { margin:0; font-size:26px } h2 { margin:0 0 6px; font-size:15px }
p { margin:2px 0 0; color:var(--faint) }
main, .figures { display:grid; gap:14px; margin-top:14px }
main { grid-template-columns:1fr 1fr } .wide { grid-column:1/-1 }
.figures { grid-template-columns:repeat(auto-fit,minmax(150px,1fr)) }
section, .figures div { background:var(--card); border:1px solid var(--rule); border-radius:8px;
                        padding:14px 18px; overflow-x:auto }
.figures b { display:block; font-size:24px } .broken, .broken p { color:var(--bad) }
svg { width:100% } svg text { fill:var(--faint); font-size:11px } svg .note { fill:var(--ink) }
.grid { stroke:var(--rule) } .warmup { fill:#8884; opacity:.45 } .fault { fill:#e5484d; opacity:.16 }
.line { fill:none; stroke:currentColor; stroke-width:1.6; stroke-linejoin:round }
.c0 { color:#2a72d4 } .c1 { color:#e08a1e } .c2 { color:#1f9e78 } .c3 { color:#8d63c9 }
.legend { color:var(--faint) } .legend span { margin-right:16px }
i { display:inline-block; background:currentColor; border-radius:2px; vertical-align:middle }
.legend i { width:14px; height:3px; margin-right:6px }
.bars { display:grid; grid-template-columns:auto 1fr auto; gap:10px 12px; margin:14px 0 }
.bars i { height:14px } .bars b { font-weight:400; text-align:right }
table { width:100%; font-size:13px; border-collapse:collapse; font-variant-numeric:tabular-nums; white-space:nowrap }
th, td { padding:3px 0 3px 8px; text-align:right; border-bottom:1px solid var(--rule) }
th { color:var(--faint); font-weight:400 } tr > :first-child { padding-left:0; text-align:left }
@media (max-width:800px) { main { grid-template-columns:1fr } }
)css";

std::string percent(double share) { return fmt::format("{:g}%", 100 * share); }
std::string whole_seconds(double time) { return fmt::format("{:g} s", time); }
std::string short_time(double time) {
  return format_duration(std::chrono::round<Duration>(std::chrono::duration<double>(time)));
}

std::string section(std::string_view title, const std::string& body, std::string_view style = "") {
  return fmt::format("<section class=\"{}\"><h2>{}</h2>{}</section>\n", style, title, body);
}

std::string note(const std::string& text) { return "<p>" + escape_html(text) + "</p>"; }

std::string tabulated(const Table& table) {
  std::string html;
  for (const auto& row : table) {
    html += "<tr>";
    for (size_t i = 0; i < table[0].size(); ++i) {
      html += fmt::format("<{0}>{1}</{0}>", &row == table.data() ? "th" : "td",
                          i < row.size() ? escape_html(row[i]) : "");
    }
    html += "</tr>";
  }
  return "<table>" + html + "</table>";
}

std::string figures(const Report& report) {
  const auto figure = [](const std::string& value, std::string_view meaning, bool bad = false) {
    return fmt::format("<div class=\"{}\"><b>{}</b><p>{}</p></div>", bad ? "broken" : "", value,
                       meaning);
  };
  return R"(<div class="figures">)" + figure(format_stall(report.all.mean_stall), "mean stall") +
         figure(format_stall(report.all.worst_stall), "worst guest's stall") +
         figure(format_duration(report.all.faults.quantile(0.99)), "p99 of waits") +
         figure(std::to_string(report.wrong), "pages wrong", report.wrong > 0) +
         figure(std::to_string(report.lost), "pages lost", report.lost > 0) +
         figure(std::to_string(report.refused), "swap-outs refused") + "</div>";
}

LineChart over_time(const Report& report, double width, Axis y) {
  LineChart chart{
      .width = width,
      .x = {.high = seconds(report.measured_from + report.measured_for), .label = whole_seconds},
      .y = y,
      .bands = {{"warm-up", "warmup", 0, seconds(report.measured_from)}}};
  for (const auto& [fault, began, ended] : report.service.faults) {
    chart.bands.push_back(
        {width == kWide ? fmt::format("{} {}", name_of(fault.kind), fault.target) : "", "fault",
         seconds(began - report.origin), seconds(ended - report.origin)});
  }
  return chart;
}

std::string stall_chart(const Report& report) {
  LineChart chart = over_time(report, kWide, {Axis::Scale::logarithmic, 1e-4, 1, percent});
  chart.series = {{"mean of the guests"}, {"worst guest at the time"}};
  for (const StallSample& sample : report.stall) {
    chart.series[0].points.emplace_back(seconds(sample.time - report.origin), sample.mean);
    chart.series[1].points.emplace_back(seconds(sample.time - report.origin), sample.worst);
  }
  return draw(chart);
}

std::string fullness_chart(const Report& report) {
  LineChart chart = over_time(report, kNarrow, {.label = percent});
  for (size_t tier = 0; tier < kTierNames.size(); ++tier) {
    Series& series = chart.series.emplace_back(kTierNames[tier]);
    for (const StatusSample& sample : report.service.samples) {
      const double time = seconds(sample.time - report.origin);
      if (time <= chart.x.high) series.points.emplace_back(time, sample.fullness[tier]);
    }
  }
  return draw(chart);
}

Series distribution(const std::string& name, const Histogram& times) {
  Series series{name};
  for (int step = 1; times.count() > 0 && step < 200; ++step) {
    series.points.emplace_back(seconds(times.quantile(step / 200.0)), step / 200.0);
  }
  return series;
}

std::string latency_chart(const Report& report) {
  LineChart chart{.width = kNarrow,
                  .x = {Axis::Scale::logarithmic, 1e-6, 1e-1, short_time},
                  .y = {.label = percent}};
  for (size_t tier = 0; report.has_tiers && tier < kTierNames.size(); ++tier) {
    chart.series.push_back(distribution(kTierNames[tier], report.service.measured.latencies[tier]));
  }
  chart.series.push_back(distribution("waits in guests", report.all.faults));
  return draw(chart) +
         note("The share of demand swap-ins done within a time, as the daemon saw them.");
}

std::string writes_chart(const Report& report) {
  std::vector<Bar> bars;
  for (const auto& [cause, bytes] : writes_by_cause(report)) {
    bars.push_back({cause, static_cast<double>(bytes), format_size(bytes)});
  }
  const uint64_t written = report.count(Counters::nvm_written);
  return draw(bars) +
         note(fmt::format(
             "{} in all: {:.2f} bytes for each dirty guest byte. Ping-pong was {:.1f}%.",
             format_size(written), ratio(written, report.dirty_bytes),
             100 * ratio(report.count(Counters::pingpong), written)));
}

std::string causes_chart(const Report& report) {
  std::vector<Bar> bars;
  for (const StallCauseReport& cause : report.all.causes)
    bars.push_back({cause.name.meaning, cause.stall, format_stall(cause.stall)});
  return draw(bars) + tabulated(stall_table(report)) + note("The parts add up to the mean stall.");
}

std::string sections(const Report& report) {
  std::string broken_promises_text;
  for (const std::string& broken : report.broken_promises) broken_promises_text += note(broken);
  std::string html = broken_promises_text.empty()
                         ? ""
                         : section("Broken promises", broken_promises_text, "wide broken");
  html +=
      section("Stall: the share of time that guests waited on swap", stall_chart(report), "wide");
  html += section("What guests waited for", causes_chart(report), "wide");
  if (!report.faults.empty()) {
    html += section("Faults", tabulated(fault_table(report)) + note(kFaultTableNote), "wide");
  }
  html += section("Latency by tier", latency_chart(report));
  if (report.has_tiers) html += section("How full each tier is", fullness_chart(report));
  html += section("Percentiles", tabulated(latency_table(report)));
  if (report.has_tiers) html += section("NVM writes by cause", writes_chart(report));
  return html + section("Guests", tabulated(group_table(report)), "wide");
}

}  // namespace

std::string as_html(const Report& report) {
  return fmt::format(R"(<!doctype html>
<html lang="en"><meta charset="utf-8"><meta name="viewport" content="width=device-width">
<title>tierswap bench: {0}</title><style>{1}</style>
<h1>{0}</h1><p>{2}. {3} guests, measured for {4:.0f} s.</p>
{5}<main>{6}</main></html>
)",
                     escape_html(report.scenario), kStyle, escape_html(report.tested),
                     report.guests.size(), seconds(report.measured_for), figures(report),
                     sections(report));
}

}  // namespace tierswap
