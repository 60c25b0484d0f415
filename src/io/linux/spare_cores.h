// Tells whether the cores that this process may use have time to spare, so that a thread may poll
// where it would otherwise sleep.
#pragma once

#include <sched.h>

#include <array>
#include <atomic>
#include <functional>
#include <map>
#include <mutex>

#include "base/units.h"

namespace tierswap {

// By core, since the machine started.
std::map<int, Duration> idle_times();

// It belongs to one thread.
class SpareCores {
 public:
  struct Cores {
    double usable = 0;
    std::function<Duration()> idled;  // How long one of them has been idle so far, on average.
  };

  static Cores this_machine();
  explicit SpareCores(Cores cores = this_machine()) : cores_(std::move(cores)) {}

  bool exist(Time now);

 private:
  Cores cores_;
  Time sampled_at_;
  Duration idled_{};
  bool exist_ = false;
};

// The same for any thread, from one sample that they all share.
bool has_spare_cores();

// The cores that have lately been idle for most of the time. Any thread may use it.
class IdleCores {
 public:
  using Read = std::function<std::map<int, Duration>()>;  // Each core's idle time so far.

  explicit IdleCores(Read read) : read_(std::move(read)) {}

  bool contains(int core, Time now);

 private:
  void sample(Time now);

  const Read read_;
  std::atomic<Time> sampled_at_;
  std::array<std::atomic<bool>, CPU_SETSIZE> is_idle_{};
  std::mutex mutex_;  // Held to take a sample.
  std::map<int, Duration> idled_;
};

// For this machine.
bool is_mostly_idle(int core);

}  // namespace tierswap
