#include "replay/run_clock.h"

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <climits>

namespace tierswap {

// std::atomic::wait() does not reach across processes; a futex does.
void RunClock::enter(Stage stage, Time now) {
  if (stage == Stage::warming_up) origin_ = now;
  if (stage == Stage::measuring) measured_from_ = now;
  stage_ = stage;
  syscall(SYS_futex, &stage_, FUTEX_WAKE, INT_MAX);
}

void RunClock::await(Stage stage) const {
  for (Stage seen = stage_; seen < stage; seen = stage_) {
    syscall(SYS_futex, &stage_, FUTEX_WAIT, seen, nullptr);
  }
}

Duration RunClock::scenario_time(Time time) const {
  if (const Time from = measured_from(); time >= from) return warmup_ + (time - from);
  return time < origin() ? Duration{} : std::min(warmup_, time - origin());
}

Time RunClock::end() const {
  const Time from = measured_from();
  return from == kNever ? kNever : from + measured_period();
}

Duration RunClock::measured(Time from, Time until) const {
  from = std::max(from, measured_from());
  until = std::min(until, end());
  return until > from ? until - from : Duration{};
}

}  // namespace tierswap
