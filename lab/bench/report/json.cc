#include "bench/report/json.h"

#include "bench/report/report.h"

namespace tierswap {
namespace {

double micros(Duration time) { return static_cast<double>(time.count()) / 1e3; }

Json seconds_or_null(std::optional<Duration> time) { return time ? Json(seconds(*time)) : Json(); }

Json tiers(const Counters& counters) {
  Json all;
  for (size_t tier = 0; tier < kTierNames.size(); ++tier) {
    const Histogram& demand = counters.latencies[tier];
    all[kTierNames[tier]] = {{"swap_ins", counters.counts[tier]},
                             {"demand_swap_ins", demand.count()},
                             {"p50_us", micros(demand.quantile(0.5))},
                             {"p99_us", micros(demand.quantile(0.99))}};
  }
  return all;
}

Json bytes(const Report& report) {
  Json all{{"dirty", report.dirty_bytes},
           {"nvm_written", report.count(Counters::nvm_written)},
           {"moved", report.moved_bytes()},
           {"pingpong", report.count(Counters::pingpong)}};
  for (const auto& [cause, written] : writes_by_cause(report)) all["by_cause"][cause] = written;
  return all;
}

// From the last sample of the warm-up on.
Json local_fullness(const Report& report) {
  double start = 0;
  double peak = 0;
  for (const StatusSample& sample : report.service.samples) {
    const Duration time = sample.time - report.origin;
    const double fullness = sample.fullness[std::to_underlying(Tier::local)];
    if (time <= report.measured_from) start = peak = fullness;
    if (time <= report.measured_from + report.measured_for) peak = std::max(peak, fullness);
  }
  return {{"start", start}, {"peak", peak}};
}

Json stall_by_cause(const GroupReport& group) {
  Json all = Json::object();
  for (const StallCauseReport& cause : group.causes) {
    all[cause.name.key] = {{"stall", cause.stall},
                           {"waits", cause.total.waits},
                           {"seconds", seconds(cause.total.stalled)},
                           {"seconds_in_long_waits", seconds(cause.total.in_long_waits)}};
  }
  return all;
}

Json entry(const HostReport& host) {
  return {{"budget_bytes", host.budget_bytes},
          {"peak_bytes", host.peak_bytes},
          {"daemon_peak_bytes", host.daemon_peak_bytes}};
}

Json entry(const GuestReport& guest) {
  return {{"host", guest.host},
          {"group", guest.group},
          {"stall", guest.stall},
          {"fault_p99_us", micros(guest.faults.quantile(0.99))},
          {"peak_resident_bytes", guest.peak_resident_bytes},
          {"fault_max_us", micros(guest.faults.max)},
          {"wall_seconds", seconds(guest.wall_time)},
          {"pace", guest.pace}};
}

Json entry(const GroupReport& group) {
  return {{"label", group.label},
          {"guests", group.guests},
          {"stall", {{"mean", group.mean_stall}, {"worst", group.worst_stall}}},
          {"stall_by_cause", stall_by_cause(group)},
          {"fault_us", percentiles(group.faults)}};
}

Json entry(const FaultReport& fault) {
  return {{"do", name_of(fault.fault.kind)},
          {"target", fault.fault.target},
          {"at_s", seconds(fault.began)},
          {"for_s", seconds(fault.lasted)},
          {"longest_wait_s", seconds(fault.longest_wait)},
          {"resumed_after_s", seconds(fault.resumed_after)},
          {"serving_after_s", seconds_or_null(fault.serving_after)},
          {"two_copies_after_s", seconds_or_null(fault.two_copies_after)},
          {"refused", fault.refused}};
}

Json entry(const DriveUse& drive) {
  return {{"busy", drive.busy},
          {"read_bytes_per_second", drive.read_bytes_per_second},
          {"written_bytes_per_second", drive.written_bytes_per_second},
          {"requests_per_second", drive.requests_per_second}};
}

Json entry(const StormLoad& load) {
  Json all{{"seconds", seconds(load.length)},
           {"host_threads", Json::object()},
           {"pool_cores", load.pool_cores},
           {"drives", Json::object()}};
  for (const auto& [name, threads] : load.host_threads)
    all["host_threads"][name] = {{"cores", threads.cores}, {"busiest", threads.busiest}};
  for (const auto& [name, drive] : load.drives) all["drives"][name] = entry(drive);
  return all;
}

Json storm(const Report& report) {
  if (!report.storm) return {};
  const StormReport& storm = *report.storm;
  Json all = entry(storm.guests);
  all["stall"]["first_second"] = storm.onset_stall;
  all["stall"]["rest"] = storm.later_stall;
  all["stall"]["tenths"] = storm.tenths;
  all["took_s"] = {{"p50", seconds(storm.half_took)},
                   {"p90", seconds(storm.nine_tenths_took)},
                   {"max", seconds(storm.last_took)}};
  all["unfinished"] = storm.unfinished;
  all["bystanders"] = entry(storm.bystanders);
  all["load"] = report.service.storm_load ? entry(*report.service.storm_load) : Json();
  return all;
}

template <class Item>
Json entries(const std::vector<Item>& items) {
  Json list = Json::array();
  for (const Item& item : items) list.push_back(entry(item));
  return list;
}

}  // namespace

Json percentiles(const Histogram& times) {
  return {{"count", times.count()},
          {"p50", micros(times.quantile(0.5))},
          {"p99", micros(times.quantile(0.99))},
          {"p999", micros(times.quantile(0.999))},
          {"max", micros(times.max)}};
}

std::string as_json(const Report& report) {
  const Json json{{"scenario", report.scenario},
                  {"contender", report.tested},
                  {"limits", name_of(report.limits)},
                  {"stall", {{"mean", report.all.mean_stall}, {"worst", report.all.worst_stall}}},
                  {"stall_by_cause", stall_by_cause(report.all)},
                  {"storm", storm(report)},
                  {"fault_us", percentiles(report.all.faults)},
                  {"swap_out_us", percentiles(report.swap_outs)},
                  {"late_wake_up_us", percentiles(report.late_wake_ups)},
                  {"late_wake_up_seconds", seconds(report.late_wake_ups.sum)},
                  {"grant_us", percentiles(report.service.measured.latencies[Counters::grant])},
                  {"tiers", tiers(report.service.measured)},
                  {"local_fullness", local_fullness(report)},
                  {"wrong", report.wrong},
                  {"lost", report.lost},
                  {"refused", report.refused},
                  {"cpu_seconds", seconds(Duration(report.count(Counters::cpu_ns)))},
                  {"pool_cpu_seconds", seconds(Duration(report.count(Counters::pool_cpu_ns)))},
                  {"busiest_pool_thread", report.service.busiest_pool_thread},
                  {"bytes", bytes(report)},
                  {"prefetch",
                   {{"fetched", report.count(Counters::prefetched)},
                    {"used", report.count(Counters::prefetches_used)},
                    {"stored_pages_fetched", report.prefetched_pages},
                    {"stored_pages_used", report.used_prefetches}}},
                  {"lost_with_disk", report.lost_with_disk},
                  {"refused_unmeasured", report.refused_unmeasured},
                  {"swap_ins_judged", report.swap_ins_judged},
                  {"broken_promises", report.broken_promises},
                  {"measured_seconds", seconds(report.measured_for)},
                  {"admission_seconds", seconds(report.service.admission)},
                  {"rested_disk_bytes_per_second", report.rested_disk_bytes_per_second},
                  {"overbook", report.service.overbook},
                  {"faults", entries(report.faults)},
                  {"hosts", entries(report.hosts)},
                  {"groups", entries(report.groups)},
                  {"guests", entries(report.guests)}};
  return json.dump(2) + "\n";
}

}  // namespace tierswap
