#include "replay/wait_cause.h"

#include <algorithm>

namespace tierswap {
namespace {

// The kernel serves a minor fault by itself. In a longer one the guest lost its core or waited for
// a lock, or a prefetch woke it before the fault thread had run.
constexpr Duration kLongestMinorFault = 50us;

// `before` is the cause of the last step, other than a handoff.
WaitCause cause_of(FaultStep step, WaitCause before) {
  switch (step) {
    case FaultStep::received:
      return WaitCause::lookup;
    case FaultStep::dram_read:
      return WaitCause::dram_read;
    case FaultStep::local_read:
      return WaitCause::local_read;
    case FaultStep::pool_read:
      return WaitCause::pool_read;
    case FaultStep::handoff:
      return WaitCause::handoff;
    case FaultStep::handoff_ended:
      return before;
    case FaultStep::loop:
      return WaitCause::loop;
    case FaultStep::prefetch:
      return WaitCause::prefetch;
    case FaultStep::eviction:
      return WaitCause::eviction;
    case FaultStep::write_protect:
      return WaitCause::write_protect;
    case FaultStep::frame:
      return WaitCause::frame;
    case FaultStep::room:
      return WaitCause::room;
    case FaultStep::unpack:
      return WaitCause::unpack;
    case FaultStep::install:
      return WaitCause::install;
    case FaultStep::installed:
      return WaitCause::bookkeeping;
    case FaultStep::woken:
      return WaitCause::wake_up;
    case FaultStep::served:
      return before == WaitCause::bookkeeping ? WaitCause::wake_up : before;
  }
  return before;
}

bool is_part_of_every_fault(WaitCause cause) { return cause <= WaitCause::wake_up; }

}  // namespace

WaitSteps steps_of_fault(const FaultStamps& stamps, Time from, Time until, bool is_first_touch) {
  boost::container::small_vector<std::pair<Time, FaultStep>, sizeof stamps / sizeof(Time)> stamped;
  for (size_t step = 0; step < stamps.size(); ++step) {
    const Time began = stamps[step].load(std::memory_order_relaxed);
    if (began >= from && began <= until) stamped.emplace_back(began, static_cast<FaultStep>(step));
  }
  if (stamped.empty())
    return {{until - from > kLongestMinorFault ? WaitCause::unseen_fault : WaitCause::minor_fault,
             from}};
  std::ranges::sort(stamped);

  WaitSteps steps{{WaitCause::delivery, from}};
  WaitCause before = WaitCause::lookup;
  for (const auto& [began, step] : stamped) {
    steps.push_back({cause_of(step, before), began});
    if (step != FaultStep::handoff) before = steps.back().cause;
  }
  for (WaitStep& step : steps) {
    if (is_first_touch && is_part_of_every_fault(step.cause)) step.cause = WaitCause::first_touch;
  }
  return steps;
}

}  // namespace tierswap
