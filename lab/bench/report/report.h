// A finished run's figures, and the three forms in which they are shown.
#pragma once

#include <optional>

#include "bench/run_controller.h"

namespace tierswap {

struct GuestReport {
  uint32_t host = 0;
  uint32_t group = 0;
  Duration wall_time{};  // Zero if none of it was measured.
  double stall = 0;
  double pace = 0;  // Trace replayed against the wall time that was not stalled; 1 if it kept up.
  Histogram faults;
  uint64_t peak_resident_bytes = 0;
};

struct HostReport {
  uint64_t budget_bytes = 0;
  uint64_t peak_bytes = 0;
  uint64_t daemon_peak_bytes = 0;
};

struct StallCauseReport {
  WaitCauseName name;
  double stall = 0;  // Its part of the mean stall.
  CauseTally total{};
};

// Several guests' figures together.
struct GroupReport {
  void add(const GuestReport& guest);

  std::string label;
  uint32_t guests = 0;
  double mean_stall = 0;
  double worst_stall = 0;
  Histogram faults;
  std::vector<StallCauseReport> causes;  // The largest first.
};

// The guests that storm, and those that loop beside them. Each stall is a mean over the former.
struct StormReport {
  static constexpr Duration kOnset = 1s;

  GroupReport guests{"storm"};
  GroupReport bystanders{"bystanders"};
  double onset_stall = 0;
  double later_stall = 0;
  std::array<double, 10> tenths{};
  // From a guest's own start to its trace's end, or to the run's if that came first.
  Duration half_took{};
  Duration nine_tenths_took{};
  Duration last_took{};
  uint32_t unfinished = 0;
};

// What guests and status showed of one fault. Times after it count from its end; one that is
// missing never came, or does not apply.
struct FaultReport {
  PlannedFault fault;
  Duration began{};  // In scenario time.
  Duration lasted{};
  Duration
      longest_wait{};  // Of those open at any time from its start to two seconds after its end.
  Duration resumed_after{};  // When the last wait that it left open was over.
  std::optional<Duration> serving_after;
  std::optional<Duration> two_copies_after;
  uint64_t refused = 0;
};

struct Report {
  std::string scenario;
  std::string tested;  // Such as "tierswap, memory guests".
  bool has_tiers = false;
  Duration measured_from{};  // Since the start, as on the charts.
  Duration measured_for{};
  double rested_disk_bytes_per_second = 0;  // Zero unless the disk was rested.
  Limits limits = Limits::fixed;

  std::vector<HostReport> hosts;
  std::vector<GuestReport> guests;
  std::vector<GroupReport> groups;
  GroupReport all;
  std::optional<StormReport> storm;
  Histogram swap_outs;
  Histogram late_wake_ups;  // Of guests with mapped RAM.
  ServiceRecord service;
  uint64_t dirty_bytes = 0;
  // The stored pages that were read ahead of need, and those that memory guests then found ready.
  uint64_t prefetched_pages = 0;
  uint64_t used_prefetches = 0;

  uint64_t wrong = 0;
  uint64_t lost = 0;  // With a copy that should have survived, or never verified.
  uint64_t lost_with_disk = 0;
  uint64_t refused = 0;
  uint64_t refused_unmeasured = 0;  // In the warm-up or the final check.
  uint64_t swap_ins_judged = 0;     // From the record of events.
  std::vector<std::string> broken_promises;

  Time origin;
  std::vector<StallSample> stall;
  std::vector<FaultReport> faults;

  uint64_t count(Counters::Count which) const { return service.measured.counts[which]; }
  uint64_t moved_bytes() const { return count(Counters::demoted) + count(Counters::promoted); }
};

inline constexpr std::array kTierNames{"dram", "local", "pool"};

// The guests must have been stopped.
Report compile_report(const Scenario& scenario, const GuestProcesses& guests,
                      ServiceRecord service);
// Guests note their peaks at every fault, so this sees what a sample of the host may miss.
void check_resident_limits(const Scenario& scenario, const std::vector<GuestSpec>& guests,
                           Report& report);
std::vector<StallCauseReport> split_stall(const GuestProcesses& guests,
                                          const std::vector<GuestReport>& reports,
                                          const std::function<bool(const GuestSpec&)>& counts);
// Nothing if no guest stormed.
std::optional<StormReport> report_storm(const GuestProcesses& guests,
                                        const std::vector<GuestReport>& reports);
FaultReport report_fault(const AppliedFault& applied, const GuestProcesses& guests,
                         const ServiceRecord& service);

// NVM bytes written, by cause. They add up to all that was written.
std::vector<std::pair<std::string, uint64_t>> writes_by_cause(const Report& report);

std::string as_text(const Report& report);
std::string as_json(const Report& report);
std::string as_html(const Report& report);

}  // namespace tierswap
