// True time, and the choice of which process runs next. It outlives its processes.
#pragma once

#include <vector>

#include "sim/random.h"

namespace tierswap::sim {

class Process;

class Scheduler {
 public:
  static constexpr Time kStart{1000s};

  explicit Scheduler(uint64_t seed) : random_(seed) {}
  Scheduler(const Scheduler&) = delete;

  Time now() const { return now_; }
  Random& random() { return random_; }

  // Runs the earliest callback. If none is due by `limit`, moves time there and returns false.
  bool step(Time limit);

  // The process whose callback is running, if any.
  const Process* running() const { return running_; }
  // Sums up who ran when. Two runs that differ in anything soon differ in this.
  uint64_t fingerprint() const { return fingerprint_; }

 private:
  friend class Process;

  Random random_;
  Time now_ = kStart;
  std::vector<Process*> processes_;  // A handful, so each step looks at all.
  const Process* running_ = nullptr;
  uint64_t fingerprint_ = 0;
};

}  // namespace tierswap::sim
