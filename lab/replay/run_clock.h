// The clock that a benchmark and all its guests share. It lives in shared memory; only the
// benchmark advances it. Scenario time stands still at the warm-up's end until measuring begins.
#pragma once

#include <atomic>

#include "base/units.h"

namespace tierswap {

inline Time real_now() { return std::chrono::steady_clock::now(); }

class RunClock {
 public:
  enum class Stage : uint32_t { preparing, warming_up, measuring, verifying };

  RunClock(Duration warmup, Duration duration) : warmup_(warmup), duration_(duration) {}

  void enter(Stage stage, Time now = real_now());
  // Sleeps until this stage or a later one.
  void await(Stage stage) const;

  Duration warmup() const { return warmup_; }
  Duration measured_period() const { return duration_ - warmup_; }
  Duration scenario_time(Time time) const;

  // Each is kNever until it is known.
  Time origin() const { return origin_; }
  Time measured_from() const { return measured_from_; }
  Time end() const;

  bool measures(Time time) const { return time >= measured_from() && time < end(); }
  // How much of an interval is measured.
  Duration measured(Time from, Time until) const;

 private:
  const Duration warmup_;
  const Duration duration_;
  std::atomic<Stage> stage_ = Stage::preparing;
  std::atomic<Time> origin_ = kNever;
  std::atomic<Time> measured_from_ = kNever;
};

}  // namespace tierswap
