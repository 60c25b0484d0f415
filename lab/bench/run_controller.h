// Takes a run through its stages: starts the guests, holds the clock at the warm-up's end until
// they have warmed, lets the time run out, and has them verify their memory.
#pragma once

#include "bench/console.h"
#include "bench/guest_processes.h"

namespace tierswap {

// The share of the time since the last sample that the running guests spent waiting.
struct StallSample {
  Time time;
  double mean = 0;
  double worst = 0;
};

class RunController {
 public:
  RunController(const Scenario& scenario, Service& service, GuestProcesses& guests,
                Console& console);

  // A guest that hangs while verifying does not fail this; it is left with pages unverified.
  Result<std::vector<StallSample>> run();
  // Makes run() hold the clock for so long once the guests are warm, and then call `at_its_end`.
  void plan_rest(Duration length, std::function<Result<>()> at_its_end);

 private:
  using IsPending = std::function<bool(const GuestSpec& guest, Tally::Phase phase)>;

  Result<> start_guests();
  Result<> hand_over_guests();
  Result<> rest();
  Result<> run_until(Duration scenario_time);
  Result<bool> await_guests(const std::string& doing, const IsPending& is_pending);
  Result<> require_guests(const std::string& doing, const IsPending& is_pending);
  Result<> enter(RunClock::Stage stage);
  Result<> tick(const std::string& doing);
  void sample_stall(Time now);
  void follow_storm(Time now);

  const Scenario& scenario_;
  Service& service_;
  GuestProcesses& guests_;
  Console& console_;
  RunClock& clock_;

  Duration rest_{};
  std::function<Result<>()> after_rest_;

  enum class Storm : uint8_t { awaited, raging, over } storm_ = Storm::awaited;
  Time sampled_at_ = real_now();
  std::vector<Duration> waited_;  // By guest, at the last sample.
  std::vector<StallSample> stall_;
};

}  // namespace tierswap
