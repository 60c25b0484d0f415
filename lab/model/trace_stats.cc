#include "model/trace_stats.h"

#include <fmt/format.h>

#include <algorithm>
#include <future>

#include "base/limits.h"
#include "base/size.h"
#include "model/model_guest.h"

namespace tierswap {
namespace {

std::string describe_footprint(const Trace& trace) {
  std::vector<bool> touched(trace.pages);
  std::vector<bool> live(trace.pages);
  int64_t now = 0;
  int64_t peak = 0;
  for (const Access& access : trace.accesses) {
    const bool lives = access.op != Op::free;
    now += (lives ? 1 : 0) - (live[access.page] ? 1 : 0);
    peak = std::max(peak, now);
    live[access.page] = lives;
    touched[access.page] = true;
  }
  const auto count = [&](Op op) { return std::ranges::count(trace.accesses, op, &Access::op); };
  return fmt::format(
      "footprint  {} touched, {} at the peak; it needs memory = \"{}KiB\"\n"
      "accesses   {} reads, {} writes and {} frees in {:.3f} s\n",
      format_size(std::ranges::count(touched, true) * kPageSize), format_size(peak * kPageSize),
      trace.pages * kPageSize / kKiB, count(Op::read), count(Op::write), count(Op::free),
      seconds(trace.length()));
}

std::string describe_faults(const Trace& trace, double overcommit) {
  const AccessSchedule schedule{trace.accesses, trace.pages,
                                std::max(static_cast<uint32_t>(trace.pages / overcommit), 1U)};
  const auto rate = [&](const SwapLog& log) {
    return static_cast<double>(count_faults(log)) /
           seconds(std::max<Duration>(trace.length(), 1us));
  };
  return fmt::format("{:>9.2f}x {:>12} {:>10.0f} {:>10.0f} {:>10.0f}\n", overcommit,
                     format_size(schedule.resident_limit * kPageSize),
                     rate(page_guest(schedule, *make_policy("naive"))),
                     rate(page_guest_optimally(schedule)),
                     rate(page_guest(schedule, *make_policy("heat"))));
}

}  // namespace

std::string describe_trace(const Trace& trace) {
  std::vector<std::future<std::string>> rows;
  for (const double overcommit : {1.0, 1.25, 1.6, 2.0, 3.0, 4.0}) {
    rows.push_back(std::async(describe_faults, std::cref(trace), overcommit));
  }
  std::string text = describe_footprint(trace);
  text += "\nFaults a second, first touches included. Only heat prefetches.\n";
  text += "overcommit     resident      naive    optimum       heat\n";
  for (auto& row : rows) text += row.get();
  return text;
}

}  // namespace tierswap
