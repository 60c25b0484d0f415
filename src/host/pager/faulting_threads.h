// Knows on which cores the threads run that take one guest's faults. A CoreHandoff owns it.
//
// KVM leaves most faults to a worker of the kernel, which is tied to the core of the virtual
// processor. Nothing tells which processor that is, so each such fault checks one guess.
#pragma once

#include <map>

#include "base/units.h"
#include "host/pager/thread_stat.h"
#include "io/linux/migration_watch.h"

namespace tierswap {

class FaultingThreads {
 public:
  struct Place {
    std::optional<int> core;
    pid_t thread = 0;  // The guest's thread that waits there, if that is known.
  };

  // `process` is the guest's folder in /proc.
  explicit FaultingThreads(const Fd& process) : process_(process) {}

  // A watched thread that migrates or ends makes this epoll instance report its id, as `data.u32`.
  void report_migrations_to(const Fd& epoll) { epoll_ = &epoll; }

  // It was true at some time from `since` on.
  Place locate(pid_t thread, Time since);
  // This thread of the guest's was not on the core where it was expected.
  void note_surprise(pid_t thread);
  // Watches this thread, and no other, if it has been a surprise often enough and that is allowed.
  void watch(pid_t thread);
  void stop_watching() { watch(0); }
  void forget(pid_t thread) { threads_.erase(thread); }

 private:
  struct GuestThread {
    Fd stat;
    std::optional<int> core;
    Time seen_at{};
    bool is_processor = false;
    uint32_t surprises = 0;
    std::optional<MigrationWatch> watch;
  };

  static std::optional<int> core_of(GuestThread& known, Time since);
  pid_t processor_on(int core, Time since);
  GuestThread& add(pid_t thread, Fd stat);
  void find_processors();

  const Fd& process_;
  const Fd* epoll_ = nullptr;
  std::map<pid_t, GuestThread> threads_;
  std::map<pid_t, std::optional<int>> strangers_;  // Only the kernel's workers have a core.
  pid_t guessed_processor_ = 0;
  Time next_search_{};
};

}  // namespace tierswap
