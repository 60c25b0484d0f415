#include "bench/report/report.h"

#include <fmt/format.h>

namespace tierswap {
namespace {

GuestReport report_guest(const GuestSpec& guest, const Tally& tally, const RunClock& clock) {
  GuestReport report{.host = guest.host,
                     .group = guest.group_index,
                     .wall_time = clock.measured(tally.started, tally.trace_ended),
                     .faults = tally.faults.to_histogram(),
                     .peak_resident_bytes = tally.peak_resident_bytes};
  if (report.wall_time > 0s) report.stall = seconds(tally.stalled) / seconds(report.wall_time);
  if (report.wall_time > tally.stalled) {
    report.pace = seconds(tally.trace_replayed) / seconds(report.wall_time - tally.stalled);
  }
  return report;
}

std::string label_of(const GuestGroup& group) {
  const std::string file = group.trace.filename();
  const std::string trace = file.substr(0, file.find('.'));
  if (group.turn > 0s) return trace + " in turns";
  return group.speed == 0 ? trace + " flat out" : fmt::format("{} x{}", trace, group.speed);
}

// A guest that manages its own frames does not give them back, so the peaks of such guests add up.
std::vector<HostReport> report_hosts(const Scenario& scenario, const GuestProcesses& guests,
                                     const ServiceRecord& service) {
  std::vector<HostReport> hosts(scenario.cluster.hosts, {scenario.cluster.host_dram});
  for (const auto& [id, peaks] : service.hosts) {
    if (id < hosts.size())
      hosts[id] = {hosts[id].budget_bytes, peaks.held_bytes, peaks.daemon_bytes};
  }
  for (const GuestSpec& guest : guests.specs()) {
    HostReport& host = hosts[guest.host];
    host.budget_bytes += guest.group->resident;
    if (!service.measures_guests) host.peak_bytes += guests.tally(guest).peak_resident_bytes;
  }
  return hosts;
}

// A wrong or lost page counts if either the guest's own check or the history check finds it.
void judge(const GuestSpec& guest, const GuestProcesses& guests, Report& report) {
  const Tally& tally = guests.tally(guest);
  const auto report_broken = [&](const std::string& what) {
    report.broken_promises.push_back(
        fmt::format("{} on host/{}: {}", guest.name(), guest.host, what));
  };
  const std::span events = guests.events(guest);
  const HistoryVerdict verdict = check_history(events, report.service.losses[guest.name()]);
  const uint64_t wrong = std::max(verdict.wrong, tally.wrong.load());
  const uint64_t lost =
      std::max(verdict.lost + verdict.lost_with_disk, tally.lost.load()) - verdict.lost_with_disk;
  report.swap_ins_judged += verdict.swap_ins;
  report.wrong += wrong;
  report.lost += lost;
  report.lost_with_disk += verdict.lost_with_disk;

  if (wrong + lost > 0) report_broken(fmt::format("{} pages wrong and {} lost", wrong, lost));
  for (const std::string& example : verdict.examples) report_broken(example);
  if (tally.events > events.size()) report_broken("its record overflowed; shorten the run");
  if (tally.phase < Tally::Phase::verified) {
    report.lost += tally.unverified_pages;
    report_broken(fmt::format("it hung with {} pages still to check", tally.unverified_pages));
  }
}

}  // namespace

// A guest that never ran while measuring has no stall, not a stall of zero.
void GroupReport::add(const GuestReport& guest) {
  if (guest.wall_time == 0s) return;
  ++guests;
  mean_stall += (guest.stall - mean_stall) / guests;
  worst_stall = std::max(worst_stall, guest.stall);
  faults += guest.faults;
}

Report compile_report(const Scenario& scenario, const GuestProcesses& guests,
                      ServiceRecord service) {
  const RunClock& clock = guests.clock();
  Report report{.scenario = scenario.name,
                .measured_from = clock.measured_from() - clock.origin(),
                .measured_for = clock.end() - clock.measured_from(),
                .limits = scenario.limits,
                .all = {.label = "all"},
                .service = std::move(service),
                .origin = clock.origin()};
  report.broken_promises = report.service.overruns;
  report.hosts = report_hosts(scenario, guests, report.service);
  for (const GuestGroup& group : scenario.groups) report.groups.push_back({label_of(group)});

  uint64_t all_refusals = 0;
  for (const GuestSpec& guest : guests.specs()) {
    const Tally& tally = guests.tally(guest);
    report.guests.push_back(report_guest(guest, tally, clock));
    report.groups[guest.group_index].add(report.guests.back());
    report.all.add(report.guests.back());
    report.swap_outs += tally.swap_outs.to_histogram();
    report.late_wake_ups += tally.late_wake_ups.to_histogram();
    report.dirty_bytes += tally.dirty_pages * kPageSize;
    report.used_prefetches += tally.used_prefetches;
    report.refused += tally.refusals;
    all_refusals += tally.all_refusals;
    judge(guest, guests, report);
  }

  report.all.causes = split_stall(guests, report.guests, [](const GuestSpec&) { return true; });
  for (uint32_t group = 0; group < report.groups.size(); ++group) {
    report.groups[group].causes = split_stall(
        guests, report.guests, [&](const GuestSpec& guest) { return guest.group_index == group; });
  }
  report.storm = report_storm(guests, report.guests);
  for (size_t tier = 0; tier < kTierNames.size(); ++tier) {
    report.prefetched_pages += report.service.measured.prefetches_from(tier);
  }
  // Only the daemon sees a memory guest's swap-outs, and their refusals.
  if (report.swap_outs.count() == 0) {
    report.swap_outs = report.service.measured.latencies[Counters::swap_out];
  }
  report.refused = std::max(report.refused, report.count(Counters::refused));
  report.refused_unmeasured = std::max(all_refusals, report.service.all_refusals) - report.refused;
  for (const AppliedFault& applied : report.service.faults) {
    report.faults.push_back(report_fault(applied, guests, report.service));
  }
  return report;
}

void check_resident_limits(const Scenario& scenario, const std::vector<GuestSpec>& guests,
                           Report& report) {
  const bool are_paged = report.service.measures_guests;
  for (const GuestSpec& guest : guests) {
    const uint64_t peak = report.guests[guest.index].peak_resident_bytes;
    uint64_t limit = guest.group->resident + (are_paged ? scenario.cluster.host_dram : 0);
    if (are_paged && scenario.shares_memory()) limit = report.hosts[guest.host].budget_bytes;
    if (peak <= limit) continue;
    report.broken_promises.push_back(
        fmt::format("{} held {} bytes, over the {} that it may hold", guest.name(), peak, limit));
  }
}

std::vector<std::pair<std::string, uint64_t>> writes_by_cause(const Report& report) {
  std::vector<std::pair<std::string, uint64_t>> causes{
      {"cleaning", report.count(Counters::cleaned)},
      {"demotion", report.count(Counters::demoted)},
      {"promotion", report.count(Counters::promoted)},
      {"compaction", report.count(Counters::compacted)},
      {"repair", report.count(Counters::repaired)}};
  uint64_t rest = report.count(Counters::nvm_written);
  for (const auto& [cause, bytes] : causes) rest -= std::min(rest, bytes);
  causes.insert(causes.begin(), {"swap-outs and metadata", rest});
  return causes;
}

}  // namespace tierswap
