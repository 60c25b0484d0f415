// True time, and the choice of which process runs next. It outlives its processes.
#pragma once

#include <map>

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

  using Turn = std::pair<Time, uint64_t>;  // When a process is next due, and its number.

  Random random_;
  Time now_ = kStart;
  uint64_t processes_made_ = 0;
  std::map<Turn, Process*> turns_;  // One for each process, which keeps it up to date.
  const Process* running_ = nullptr;
  uint64_t fingerprint_ = 0;
};

}  // namespace tierswap::sim
