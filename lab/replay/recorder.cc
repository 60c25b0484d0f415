#include "replay/recorder.h"

#include <algorithm>
#include <bitset>
#include <ranges>

namespace tierswap {

void Recorder::append(const Event& event) {
  if (!keeps_events()) return;
  if (tally_.events < events_.size()) events_[tally_.events] = event;
  ++tally_.events;
}

void Recorder::note(Event::Kind kind, PageRange pages, WriteNo write_no) {
  append({.kind = kind, .write_no = write_no, .pages = pages, .time = real_now()});
}

void Recorder::count_wait(const WaitSteps& steps, Time until) {
  const Time from = steps[0].began;
  tally_.waited = tally_.waited.load() + (until - from);
  if (until - from >= kLongWait) {
    append({.kind = Event::Kind::waited, .time = until, .length = until - from});
  }
  count_stall(steps, until);
}

void Recorder::count_stall(const WaitSteps& steps, Time until) {
  const Time from = steps[0].began;
  const Duration measured = clock_.measured(from, until);
  tally_.stalled += measured;
  if (const Time origin = clock_.measured_from(); measured > 0s)
    tally_.timeline.record(clock_.measured_period(), from - origin, until - origin);
  if (measured > kShortestFault) tally_.faults.record(measured);
  count_causes(steps, until);
}

void Recorder::count_causes(const WaitSteps& steps, Time until) {
  const bool is_long = until - steps[0].began >= kLongWait;
  std::bitset<kWaitCauses.size()> counted;
  for (const WaitStep& step : steps | std::views::reverse) {
    const Duration measured = clock_.measured(step.began, std::exchange(until, step.began));
    if (measured == 0s) continue;
    const size_t cause = std::to_underlying(step.cause);
    tally_.causes[cause] += {measured, is_long ? measured : 0s, counted[cause] ? 0U : 1U};
    counted.set(cause);
  }
}

void Recorder::count_swap_out(Time chosen) {
  const Duration measured = clock_.measured(chosen, real_now());
  if (measured > 0s) tally_.swap_outs.record(measured);
}

void Recorder::count_wake_up(Time due) {
  if (clock_.measures(due)) tally_.late_wake_ups.record(real_now() - due);
}

void Recorder::count_dirty_pages(uint64_t pages) {
  if (clock_.measures(real_now())) tally_.dirty_pages += pages;
}

void Recorder::count_used_prefetch() {
  if (clock_.measures(real_now())) ++tally_.used_prefetches;
}

void Recorder::count_refusal() {
  ++tally_.all_refusals;
  if (clock_.measures(real_now())) ++tally_.refusals;
}

void Recorder::count_resident(uint64_t bytes) {
  tally_.peak_resident_bytes = std::max(tally_.peak_resident_bytes, bytes);
}

void Recorder::stop(const Error& why) {
  why.message.copy(tally_.why_stopped.data(), tally_.why_stopped.size() - 1);
  if (why.code == Code::lost) {
    ++tally_.lost;
    note(Event::Kind::stopped, {});
  }
  tally_.phase = why.code == Code::lost ? Tally::Phase::stopped_at_lost_page : Tally::Phase::failed;
}

}  // namespace tierswap
