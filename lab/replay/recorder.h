// Writes one guest's Tally and its history of events, and leaves out of the figures whatever falls
// outside the measured period. It owns neither. Only the guest's thread calls it, except for
// stop().
#pragma once

#include <span>

#include "base/result.h"
#include "replay/event.h"
#include "replay/run_clock.h"
#include "replay/tally.h"

namespace tierswap {

class Recorder {
 public:
  static constexpr Duration kShortestFault = 2us;
  static constexpr Duration kLongWait = 1ms;

  // With no room for `events`, none are recorded.
  Recorder(const RunClock& clock, Tally& tally, std::span<Event> events)
      : clock_(clock), tally_(tally), events_(events) {}

  const RunClock& clock() const { return clock_; }
  Tally& tally() { return tally_; }

  bool keeps_events() const { return !events_.empty(); }
  void append(const Event& event);
  void note(Event::Kind kind, PageRange pages, WriteNo write_no = kZeros);

  void count_wait(const WaitSteps& steps, Time until);
  // For a guest that has died in mid-wait.
  void count_open_wait(Time from) { count_stall({{WaitCause::unfinished, from}}, clock_.end()); }
  void count_swap_out(Time chosen);
  void count_wake_up(Time due);
  void count_dirty_pages(uint64_t pages);
  void count_used_prefetch();
  void count_refusal();
  void count_resident(uint64_t bytes);

  // Says why the guest cannot go on. Another thread may call this while the guest is blocked.
  void stop(const Error& why);

 private:
  void count_stall(const WaitSteps& steps, Time until);
  void count_causes(const WaitSteps& steps, Time until);

  const RunClock& clock_;
  Tally& tally_;
  std::span<Event> events_;
};

}  // namespace tierswap
