#include "bench/report/tables.h"

#include <fmt/format.h>

#include <algorithm>

namespace tierswap {
namespace {

std::string or_dash(std::optional<Duration> time) { return time ? format_duration(*time) : "-"; }

std::vector<std::string> latency_row(const std::string& name, const Histogram& times) {
  std::vector<std::string> row{name, std::to_string(times.count())};
  for (const double share : {0.5, 0.99, 0.999, 1.0}) {
    row.push_back(times.count() == 0 ? "-" : format_duration(times.quantile(share)));
  }
  return row;
}

// A cell's width is in characters, and "µ" takes two bytes.
size_t width_of(const std::string& cell) { return cell.size() - std::ranges::count(cell, '\xb5'); }

}  // namespace

std::string laid_out(const Table& table) {
  std::vector<size_t> widths(table[0].size());
  for (const auto& row : table) {
    for (size_t i = 0; i < row.size(); ++i) widths[i] = std::max(widths[i], width_of(row[i]));
  }
  std::string text;
  for (const auto& row : table) {
    text += fmt::format("\n  {:<{}}", row[0], widths[0]);
    for (size_t i = 1; i < row.size(); ++i) text += fmt::format("{:>{}}", row[i], widths[i] + 3);
  }
  return text + "\n";
}

Table latency_table(const Report& report) {
  Table table{{"Latency", "count", "p50", "p99", "p99.9", "max"},
              latency_row("Waits in guests", report.all.faults),
              latency_row("Swap-outs", report.swap_outs)};
  if (!report.has_tiers) return table;
  const Counters& counters = report.service.measured;
  table.push_back(latency_row("Grants", counters.latencies[Counters::grant]));
  table[0].emplace_back("prefetched");
  for (size_t tier = 0; tier < kTierNames.size(); ++tier) {
    const Histogram& demand = counters.latencies[tier];
    table.push_back(latency_row(fmt::format("Swap-ins, {}", kTierNames[tier]), demand));
    table.back().push_back(std::to_string(counters.prefetches_from(tier)));
  }
  return table;
}

Table stall_table(const Report& report) {
  Table table{{"Stall by cause", "stall", "share", "waits/s", "mean", "in waits of 1 ms+"}};
  for (const auto& [name, stall, total] : report.all.causes) {
    table.push_back(
        {name.meaning, format_stall(stall),
         fmt::format("{:.1f}%", 100 * stall / report.all.mean_stall),
         fmt::format("{:.1f}", static_cast<double>(total.waits) / seconds(report.measured_for)),
         format_duration(total.stalled / static_cast<int64_t>(total.waits)),
         fmt::format("{:.0f}%", 100 * seconds(total.in_long_waits) / seconds(total.stalled))});
  }
  return table;
}

Table group_table(const Report& report) {
  Table table{{"Group", "guests", "stall", "worst", "waits", "p50", "p99", "max", "main cause"}};
  for (const GroupReport& group : report.groups) {
    table.push_back(
        {group.label, std::to_string(group.guests), format_stall(group.mean_stall),
         format_stall(group.worst_stall), std::to_string(group.faults.count()),
         format_duration(group.faults.quantile(0.5)), format_duration(group.faults.quantile(0.99)),
         format_duration(group.faults.max), group.causes.empty() ? "-" : group.causes[0].name.key});
  }
  return table;
}

Table fault_table(const Report& report) {
  Table table{
      {"Fault", "at", "for", "longest wait", "resumed", "serving", "two copies", "refused"}};
  for (const FaultReport& fault : report.faults) {
    table.push_back({fmt::format("{} {}", name_of(fault.fault.kind), fault.fault.target),
                     fmt::format("{:.1f} s", seconds(fault.began)),
                     fmt::format("{:.1f} s", seconds(fault.lasted)),
                     format_duration(fault.longest_wait), format_duration(fault.resumed_after),
                     or_dash(fault.serving_after), or_dash(fault.two_copies_after),
                     std::to_string(fault.refused)});
  }
  return table;
}

std::string format_duration(Duration time) {
  if (time == 0s) return "0";
  if (time < 999us) return fmt::format("{:.3g} µs", seconds(time) * 1e6);
  if (time < 999ms) return fmt::format("{:.3g} ms", seconds(time) * 1e3);
  return fmt::format("{:.2f} s", seconds(time));
}

std::string format_stall(double share) {
  return fmt::format("{:.{}f}%", 100 * share, share < 0.01 ? 3 : share < 0.1 ? 2 : 1);
}

}  // namespace tierswap
