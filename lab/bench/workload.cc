#include "bench/workload.h"

#include <fmt/format.h>

#include <random>

#include "base/size.h"

namespace tierswap {
namespace {

Replay draw_replay(const GuestGroup& group, const Trace& trace, std::mt19937_64& random) {
  const auto within = [&](Duration span) { return Duration(random() % (span.count() + 1)); };
  return {.trace = &trace,
          .pages = static_cast<uint32_t>(group.memory / kPageSize),
          .start = group.start + within(group.stagger),
          .speed = group.speed,
          .loop = group.loop,
          .warm = group.warm,
          .enter_at = within(group.warm ? trace.length() : 0s)};
}

}  // namespace

Result<Workload> Workload::load(const Scenario& scenario) {
  Workload workload;
  std::mt19937_64 random(scenario.seed);
  for (uint32_t number = 0; number < scenario.groups.size(); ++number) {
    const GuestGroup& group = scenario.groups[number];
    if (const auto loaded = workload.load_inputs(group); !loaded) return fail(loaded);
    for (size_t nth = 0; nth < group.hosts.size() * group.per_host; ++nth) {
      const auto index = static_cast<uint32_t>(workload.guests_.size());
      workload.guests_.push_back(
          {.index = index,
           .number = index,
           .host = group.hosts[nth / group.per_host],
           .group_index = number,
           .group = &group,
           .sample = &workload.samples_.at(group.contents),
           .replay = draw_replay(group, workload.traces_.at(group.trace), random)});
    }
  }
  return workload;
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
