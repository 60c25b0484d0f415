#include <fmt/format.h>

#include <algorithm>

#include "base/size.h"
#include "bench/report/tables.h"

namespace tierswap {
namespace {

constexpr size_t kMaxBrokenPromises = 10;

std::string verdict(const Report& report) {
  std::string text = fmt::format(
      "{}: {}, {} guests, {:.0f} s measured\n\n"
      "  Stall    {} on average, {} for the worst guest\n"
      "  Pages    {} wrong, {} lost, {} refused\n",
      report.scenario, report.tested, report.guests.size(), seconds(report.measured_for),
      format_stall(report.all.mean_stall), format_stall(report.all.worst_stall), report.wrong,
      report.lost, report.refused);
  if (report.lost_with_disk > 0) {
    text += fmt::format("           {} read as errors, rightly: their only disk was lost\n",
                        report.lost_with_disk);
  }
  if (report.refused_unmeasured > 0) {
    text += fmt::format("           {} more refused in the warm-up or the final check\n",
                        report.refused_unmeasured);
  }
  if (const Histogram& late = report.late_wake_ups; late.count() > 0) {
    text += fmt::format("  Wake-ups {} late on average, {} at p99, after {} sleeps; not stall\n",
                        format_duration(late.sum / static_cast<int64_t>(late.count())),
                        format_duration(late.quantile(0.99)), late.count());
  }
  const double cpu = seconds(Duration(report.count(Counters::cpu_ns)));
  text += fmt::format("  CPU      {:.1f} s in the daemons, or {:.2f} cores\n", cpu,
                      cpu / seconds(report.measured_for));
  const Duration in_pool(report.count(Counters::pool_cpu_ns));
  if (in_pool == 0s) return text;
  return text + fmt::format(
                    "           {:.1f} s of it in the pool, whose busiest thread used "
                    "{:.0f}% of a core\n",
                    seconds(in_pool), 100 * report.service.busiest_pool_thread);
}

std::string storm(const StormReport& storm) {
  std::vector<std::string> tenths;
  for (const double stall : storm.tenths) tenths.push_back(fmt::format("{:.1f}", 100 * stall));
  std::string text = fmt::format(
      "  Storm    {} guests stalled {}: {} in their first second, and {} after it\n"
      "           by tenths, {}%\n"
      "           half took {}, nine tenths {} and the last {}; {} did not finish\n",
      storm.guests.guests, format_stall(storm.guests.mean_stall), format_stall(storm.onset_stall),
      format_stall(storm.later_stall), fmt::join(tenths, " "), format_duration(storm.half_took),
      format_duration(storm.nine_tenths_took), format_duration(storm.last_took), storm.unfinished);
  if (storm.bystanders.guests == 0) return text;
  return text + fmt::format("           {} bystanders stalled {}, with a fault p99 of {}\n",
                            storm.bystanders.guests, format_stall(storm.bystanders.mean_stall),
                            format_duration(storm.bystanders.faults.quantile(0.99)));
}

std::string load(const StormLoad& load) {
  std::vector<std::string> threads;
  for (const auto& [name, used] : load.host_threads) {
    threads.push_back(
        fmt::format("{} {:.2f} (busiest {:.0f}%)", name, used.cores, 100 * used.busiest));
  }
  std::string text =
      fmt::format("           cores of a host, by thread: {}\n", fmt::join(threads, ", "));
  for (const auto& [name, drive] : load.drives) {
    text += fmt::format(
        "           {} drive {:.0f}% busy, writing {:.0f} MB/s and reading {:.0f}\n", name,
        100 * drive.busy, drive.written_bytes_per_second / 1e6, drive.read_bytes_per_second / 1e6);
  }
  return text;
}

std::string memory(const Report& report) {
  const auto share = [](const HostReport& host) {
    return ratio(host.peak_bytes, host.budget_bytes);
  };
  const HostReport fullest = std::ranges::max(report.hosts, {}, share);
  return fmt::format(
      "  Memory   {} at most on the fullest host, of a budget of {}, with {} limits\n",
      format_size(fullest.peak_bytes), format_size(fullest.budget_bytes), name_of(report.limits));
}

std::string writes(const Report& report) {
  const uint64_t written = report.count(Counters::nvm_written);
  std::vector<std::string> causes;
  for (const auto& [cause, bytes] : writes_by_cause(report)) {
    if (bytes > 0) causes.push_back(fmt::format("{:.0f}% {}", 100 * ratio(bytes, written), cause));
  }
  return fmt::format(
      "  NVM      {} written, {:.2f}x the {} that guests dirtied; {:.1f}% of it ping-pong\n"
      "           {}\n",
      format_size(written), ratio(written, report.dirty_bytes), format_size(report.dirty_bytes),
      100 * ratio(report.count(Counters::pingpong), written), fmt::join(causes, ", "));
}

std::string prefetches(const Report& report) {
  return fmt::format("  Prefetch {} stored pages, of which guests used at least {:.0f}%\n",
                     report.prefetched_pages,
                     100 * ratio(report.used_prefetches, report.prefetched_pages));
}

std::string faults(const Report& report) {
  return fmt::format("{}  {}\n  Checked against the promises: {} swap-ins and {} status samples.\n",
                     laid_out(fault_table(report)), kFaultTableNote, report.swap_ins_judged,
                     report.service.samples.size());
}

std::string broken_promises_text(const std::vector<std::string>& all) {
  const std::span shown = std::span(all).first(std::min(all.size(), kMaxBrokenPromises));
  std::string text = fmt::format("\n  BROKEN: {}\n", fmt::join(shown, "\n  BROKEN: "));
  if (all.size() > shown.size()) text += fmt::format("  and {} more\n", all.size() - shown.size());
  return text;
}

}  // namespace

std::string as_text(const Report& report) {
  std::string text = verdict(report);
  if (report.storm) text += storm(*report.storm);
  if (report.service.storm_load) text += load(*report.service.storm_load);
  if (const double rate = report.rested_disk_bytes_per_second; rate > 0)
    text += fmt::format("  Disk     took {:.0f} MB/s at the end of its rest\n", rate / 1e6);
  text += memory(report);
  if (report.has_tiers) text += writes(report);
  if (report.has_tiers && report.used_prefetches > 0) text += prefetches(report);
  text += laid_out(stall_table(report)) + laid_out(latency_table(report)) +
          laid_out(group_table(report));
  if (!report.faults.empty()) text += faults(report);
  if (!report.broken_promises.empty()) text += broken_promises_text(report.broken_promises);
  return text;
}

}  // namespace tierswap
