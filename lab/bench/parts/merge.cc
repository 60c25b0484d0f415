#include "bench/parts/merge.h"

#include <fmt/format.h>

#include <algorithm>

#include "bench/parts/part.h"
#include "bench/parts/part_record.h"

namespace tierswap {
namespace {

constexpr Duration kStallInterval = 500ms;

using Parts = std::map<std::string, pb::PartRecord>;

Result<Parts> load_parts(const Scenario& scenario, const std::vector<std::string>& files) {
  Parts parts;
  for (const std::string& file : files) {
    auto record = load_part(file);
    if (!record) return fail(record);
    if (record->scenario() != scenario.name ||
        (!parts.empty() && record->start_at() != parts.begin()->second.start_at())) {
      return fail(Code::invalid, file + " is from another run; leave it out");
    }
    parts[record->part()].Swap(&*record);
  }
  for (const std::string& name : part_names(scenario)) {
    if (!parts.contains(name)) return fail(Code::not_found, "add the record of the part " + name);
  }
  return parts;
}

// Each machine began to measure at much the same moment; here they all do at the very same.
Result<> gather_guests(Parts& parts, GuestProcesses& guests) {
  for (auto& [name, part] : parts) {
    const Duration shift = guests.clock().measured_from() - Time(Duration(part.measured_from_ns()));
    for (const pb::PartRecord::Guest& guest : part.guests()) {
      if (guest.number() >= guests.specs().size()) {
        return fail(Code::invalid, name + " ran other guests; merge with the scenario that it ran");
      }
      Recorder recorder = guests.recorder_of(guests.specs()[guest.number()]);
      if (Result<> decoded = decode_guest(guest, shift, recorder); !decoded) return decoded;
    }
    pb::PartRecord().mutable_guests()->Swap(part.mutable_guests());  // Frees them.
  }
  return {};
}

// Adds what the host last said before the sample. One that had said nothing was not serving.
void add_host(StatusSample& sample, const pb::PartRecord& host, Time start, double hosts) {
  const auto next = std::ranges::upper_bound(host.samples(), (sample.time - start).count(), {},
                                             &pb::PartRecord::Status::time_ns);
  if (next == host.samples().begin()) {
    sample.not_serving.insert(host.part());
    return;
  }
  StatusSample own = decode_sample(*std::prev(next), start);
  for (size_t i = 0; i < own.counts.size(); ++i) sample.counts[i] += own.counts[i];
  for (size_t i = 0; i < own.fullness.size(); ++i) sample.fullness[i] += own.fullness[i] / hosts;
  sample.not_serving.merge(own.not_serving);
}

ServiceRecord merge_services(const Scenario& scenario, const Parts& parts, Time start) {
  ServiceRecord all;
  for (const auto& sample : parts.at(kPoolPart).samples()) {
    all.samples.push_back(decode_sample(sample, start));
  }
  for (const auto& [name, part] : parts) {
    all.measured += decode_counters(part);
    all.all_refusals += part.all_refusals();
    all.overruns.insert(all.overruns.end(), part.overruns().begin(), part.overruns().end());
    all.admission = std::max(all.admission, Duration(part.admission_ns()));
    all.overbook = std::max(all.overbook, part.overbook());
    if (name == kPoolPart) continue;
    all.measures_guests |= part.measures_guests();
    for (const auto& [id, host] : part.hosts()) {
      all.hosts[id] = {host.peak_bytes(), host.daemon_peak_bytes()};
    }
    for (StatusSample& sample : all.samples) add_host(sample, part, start, scenario.cluster.hosts);
  }
  for (const PlannedFault& fault : scenario.faults) {
    all.faults.push_back({fault, start + fault.at, start + fault.at + fault.lasts});
  }
  std::ranges::sort(all.faults, {}, &AppliedFault::began);
  return all;
}

std::vector<StallSample> merge_stall(const Parts& parts, Time start) {
  std::map<int64_t, std::pair<StallSample, int>> intervals;
  for (const auto& [name, part] : parts) {
    if (name == kPoolPart) continue;
    for (const pb::PartRecord::Stall& sample : part.stall()) {
      auto& [all, count] = intervals[Duration(sample.time_ns()) / kStallInterval + 1];
      all.mean += (sample.mean() - all.mean) / ++count;
      all.worst = std::max(all.worst, sample.worst());
    }
  }
  std::vector<StallSample> stall;
  for (const auto& [number, interval] : intervals) {
    stall.push_back({start + number * kStallInterval, interval.first.mean, interval.first.worst});
  }
  return stall;
}

}  // namespace

Result<Report> merge_parts(const Scenario& scenario, const std::vector<std::string>& files) {
  const auto workload = Workload::load(scenario);
  if (!workload) return fail(workload);
  auto parts = load_parts(scenario, files);
  if (!parts) return fail(parts);

  GuestProcesses guests(scenario, workload->guests());
  const Time start = real_now();
  guests.clock().enter(RunClock::Stage::warming_up, start);
  guests.clock().enter(RunClock::Stage::measuring, start + scenario.warmup);
  if (const Result<> gathered = gather_guests(*parts, guests); !gathered) return fail(gathered);

  Report report = compile_report(scenario, guests, merge_services(scenario, *parts, start));
  report.tested = fmt::format("tierswap on {} hosts, {} guests", scenario.cluster.hosts,
                              parts->begin()->second.guest_kind());
  report.has_tiers = true;
  report.stall = merge_stall(*parts, start);
  check_resident_limits(scenario, workload->guests(), report);
  return report;
}

}  // namespace tierswap
