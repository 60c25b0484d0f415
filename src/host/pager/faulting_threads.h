// Knows on which cores the threads run that take one guest's faults. A CoreHandoff owns it.
//
// KVM leaves most faults to a worker of the kernel, which is tied to the core of the virtual
// processor. Nothing tells which processor that is, so each such fault checks one guess.
#pragma once

#include <sched.h>

#include <map>

#include "base/units.h"
#include "host/pager/thread_stat.h"

namespace tierswap {

class FaultingThreads {
 public:
  struct Place {
    std::optional<int> core;
    pid_t thread = 0;  // The guest's thread that waits there, if that is known.
    bool is_real_time = false;
    cpu_set_t affinity{};
  };

  // `process` is the guest's folder in /proc.
  explicit FaultingThreads(const Fd& process) : process_(process) {}

  // It was true at some time from `since` on.
  Place locate(pid_t thread, Time since);

 private:
  struct GuestThread {
    Fd stat;
    Place place;
    Time seen_at{};
    bool is_processor = false;
  };

  static Place place_of(pid_t thread, GuestThread& known, Time since);
  Place processor_on(int core, Time since);
  GuestThread& add(pid_t thread, Fd stat);
  void find_processors();

  const Fd& process_;
  std::map<pid_t, GuestThread> threads_;
  std::map<pid_t, std::optional<int>> strangers_;  // Only the kernel's workers have a core.
  pid_t guessed_processor_ = 0;
  Time next_search_{};
};

}  // namespace tierswap
