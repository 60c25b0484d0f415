#include <algorithm>

#include "bench/report/report.h"

namespace tierswap {
namespace {

// Each guest's storm has its own start and length, so a slow guest's tenths are longer.
void add_phases(StormReport& storm, const Tally& tally, const RunClock& clock, Duration length) {
  const Duration start = std::max<Duration>(tally.started.load() - clock.measured_from(), 0s);
  const auto add = [&](double& mean, Duration from, Duration until) {
    const Duration stalled =
        tally.timeline.between(clock.measured_period(), start + from, start + until);
    const double stall = until > from ? seconds(stalled) / seconds(until - from) : 0;
    mean += (stall - mean) / storm.guests.guests;
  };
  const Duration onset = std::min(StormReport::kOnset, length);
  add(storm.onset_stall, 0s, onset);
  add(storm.later_stall, onset, length);
  const int64_t parts = std::ssize(storm.tenths);
  for (int64_t part = 0; part < parts; ++part)
    add(storm.tenths[part], length * part / parts, length * (part + 1) / parts);
}

}  // namespace

std::optional<StormReport> report_storm(const GuestProcesses& guests,
                                        const std::vector<GuestReport>& reports) {
  const RunClock& clock = guests.clock();
  const auto storms = [&](const GuestSpec& guest) { return guest.replay.storms(clock.warmup()); };
  StormReport storm;
  std::vector<Duration> lengths;
  for (const GuestSpec& guest : guests.specs()) {
    const GuestReport& report = reports[guest.index];
    if (guest.replay.loop) storm.bystanders.add(report);
    if (!storms(guest) || report.wall_time == 0s) continue;
    storm.guests.add(report);
    add_phases(storm, guests.tally(guest), clock, report.wall_time);
    lengths.push_back(report.wall_time);
    if (guests.tally(guest).trace_ended.load() >= clock.end()) ++storm.unfinished;
  }
  if (lengths.empty()) return std::nullopt;
  storm.guests.causes = split_stall(guests, reports, storms);
  std::ranges::sort(lengths);
  storm.half_took = lengths[(lengths.size() - 1) / 2];
  storm.nine_tenths_took = lengths[(lengths.size() * 9 - 1) / 10];
  storm.last_took = lengths.back();
  return storm;
}

}  // namespace tierswap
