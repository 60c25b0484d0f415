// Knows on which cores the threads run that take one guest's faults. A CoreHandoff owns it.
//
// KVM leaves most faults to a worker of the kernel, which is tied to the core of the virtual
// processor. So a worker is looked up only once.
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
    bool is_guests = false;  // The rest is known only if so.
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
  };

  static Place place_of(pid_t thread, GuestThread& known, Time since);
  void add(pid_t thread, Fd stat);

  const Fd& process_;
  std::map<pid_t, GuestThread> threads_;
  std::map<pid_t, std::optional<int>> strangers_;  // Only the kernel's workers have a core.
};

}  // namespace tierswap
