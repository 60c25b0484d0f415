#include "bench/workload.h"

#include <fmt/format.h>

#include <random>

#include "base/size.h"
#include "replay/trace_variants.h"

namespace tierswap {
namespace {

Replay draw_replay(const GuestGroup& group, uint32_t place, const Trace& trace,
                   std::mt19937_64& random) {
  const auto within = [&](Duration span) { return Duration(random() % (span.count() + 1)); };
  const Duration last_entry =
      group.warm ? std::min(group.enter_before.value_or(Duration::max()), trace.length()) : 0s;
  const Duration first_entry = std::min(group.enter_after, last_entry);
  return {.trace = &trace,
          .pages = static_cast<uint32_t>(group.memory / kPageSize),
          .old_pages = static_cast<uint32_t>(group.old_data / kPageSize),
          .start = group.start + within(group.stagger),
          .speed = group.speed,
          .turns = {group.turn, group.per_host, place, group.busy_speed},
          .loop = group.loop,
          .warm = group.warm,
          .warm_by_recency = group.warm_by_recency,
          .enter_at = first_entry + within(last_entry - first_entry)};
}

}  // namespace

Result<Workload> Workload::load(const Scenario& scenario) {
  Workload workload;
  std::mt19937_64 random(scenario.seed);
  for (uint32_t number = 0; number < scenario.groups.size(); ++number) {
    const GuestGroup& group = scenario.groups[number];
    if (const auto loaded = workload.load_inputs(group); !loaded) return fail(loaded);
    const Trace& trace = workload.trace_for(group);
    for (size_t nth = 0; nth < group.hosts.size() * group.per_host; ++nth) {
      const auto index = static_cast<uint32_t>(workload.guests_.size());
      workload.guests_.push_back(
          {.index = index,
           .number = index,
           .host = group.hosts[nth / group.per_host],
           .group_index = number,
           .shares_memory = scenario.shares_memory(),
           .group = &group,
           .sample = &workload.samples_.at(group.contents),
           .replay = draw_replay(group, nth % group.per_host, trace, random)});
    }
  }
  return workload;
}

const Trace& Workload::trace_for(const GuestGroup& group) {
  const Trace& recorded = traces_.at(group.trace);
  if (group.backup_period == 0s && group.scatter_seed == 0) return recorded;
  const auto in_trace_time = [&](Duration time) {
    return std::chrono::round<Duration>(time * group.speed);
  };
  Trace& trace = variants_.emplace_back(
      group.backup_period == 0s ? recorded
                                : with_backups(recorded, in_trace_time(group.backup_period),
                                               in_trace_time(group.backup_length)));
  if (group.scatter_seed != 0) {
    trace = scattered(std::move(trace), group.memory / kPageSize, group.scatter_seed);
  }
  return trace;
}

Result<> Workload::load_inputs(const GuestGroup& group) {
  if (!traces_.contains(group.trace)) {
    auto trace = load_trace(group.trace);
    if (!trace) return fail(trace);
    traces_.emplace(group.trace, std::move(*trace));
  }
  if (!samples_.contains(group.contents)) {
    auto sample = group.contents.empty() ? PageSample::random() : PageSample::load(group.contents);
    if (!sample) return fail(sample);
    samples_.emplace(group.contents, std::move(*sample));
  }
  const uint64_t pages = traces_.at(group.trace).pages;
  if (pages * kPageSize <= group.memory) return {};
  return fail(Code::invalid,
              fmt::format("{} touches page {}, beyond a guest's {}; set memory to at least {}KiB",
                          group.trace.string(), pages - 1, format_size(group.memory),
                          pages * kPageSize / kKiB));
}

}  // namespace tierswap
