#include <algorithm>

#include "bench/report/report.h"

namespace tierswap {
namespace {

// A wait that begins after this time is not attributed to the fault.
Time attribution_end(const AppliedFault& applied, const ServiceRecord& service) {
  Time until = applied.ended + PlannedFault::kAftermath;
  for (const AppliedFault& next : service.faults) {
    if (next.began > applied.ended) until = std::min(until, next.began);
  }
  return until;
}

void add_event(const Event& event, const AppliedFault& applied, Time until, FaultReport& report) {
  const Time began = event.time - event.length;
  if (event.time < applied.began || began > until) return;
  if (event.kind == Event::Kind::refused) ++report.refused;
  if (event.kind != Event::Kind::waited) return;
  report.longest_wait = std::max(report.longest_wait, event.length);
  if (began < applied.ended) {
    report.resumed_after = std::max(report.resumed_after, event.time - applied.ended);
  }
}

template <class Predicate>
std::optional<Duration> first_after(Time time, const ServiceRecord& service, Predicate holds) {
  const auto found = std::ranges::find_if(service.samples, [&](const StatusSample& sample) {
    return sample.time >= time && holds(sample);
  });
  if (found == service.samples.end()) return std::nullopt;
  return found->time - time;
}

}  // namespace

FaultReport report_fault(const AppliedFault& applied, const GuestProcesses& guests,
                         const ServiceRecord& service) {
  FaultReport report{.fault = applied.fault,
                     .began = guests.clock().scenario_time(applied.began),
                     .lasted = applied.ended - applied.began};
  const Time until = attribution_end(applied, service);
  for (const GuestSpec& guest : guests.specs()) {
    for (const Event& event : guests.events(guest)) add_event(event, applied, until, report);
  }
  const std::vector<std::string>& nodes = applied.fault.nodes;
  report.serving_after = first_after(applied.ended, service, [&](const StatusSample& sample) {
    return std::ranges::none_of(nodes,
                                [&](auto& node) { return sample.not_serving.contains(node); });
  });
  if (nodes[0].starts_with("pool/")) {
    report.two_copies_after =
        first_after(applied.ended, service, std::mem_fn(&StatusSample::two_copies));
  }
  return report;
}

}  // namespace tierswap
