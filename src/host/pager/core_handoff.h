// Serves a fault on the core that took it. Waking a sleeping core costs more than all the work of a
// fault, and left to itself the scheduler does that twice: once for the fault thread, and once for
// the guest's thread, which it may even queue behind another. So the fault thread follows the
// guest: it moves to the core that the faults come from, and Linux leaves a real-time thread where
// it is until another one wants that core. It does not stay bound, since it could then not get out
// of such a thread's way. It binds the guest's thread there for the one system call that wakes it.
//
// The guest's thread must never run while it is bound, since a thread that it started would stay
// so. It is therefore woken, and released, while its page is still missing. It queues behind the
// fault thread, and if it gets a core too soon, it only faults again. Another fault thread that
// moved to the core would drive this one off if their priorities were equal, so each drops one
// step while it moves. Without real-time priority it binds nothing. It gives that up while it is
// busy for most of the time, so that a guest cannot use it to take a core from others.
//
// A guest that mostly sleeps often wakes on another core. While the fault thread's core is mostly
// idle, it is cheaper to bring the guest back there than to ask where it is and go after it.
//
// Neither thread ever leaves the cores that its operator allows it. Linux cannot compare and swap
// an affinity, so binding a thread could undo a change that an operator makes in the same
// microsecond. Therefore a thread that has been kept from any of the daemon's cores is never bound.
// Such a thread, unless it has just one core, is not followed either. One fault thread owns this,
// and makes every call.
#pragma once

#include <sched.h>

#include <optional>

#include "base/ids.h"
#include "base/units.h"
#include "host/pager/faulting_threads.h"

namespace tierswap {

class CoreHandoff {
 public:
  // The guest's thread that is bound now, if any, and its own affinity. This must outlive the
  // daemon, so that the next one can release a thread that a crash left bound, and its offspring.
  struct Pinned {
    pid_t thread;
    int core;
    cpu_set_t affinity;
    Duration since_boot;  // When it was bound.
  };

  // Hold one while missing pages are woken. It does nothing unless this is a fault thread, and the
  // fault that it is serving is on one of them.
  class Binding {
   public:
    explicit Binding(PageRange pages);
    Binding(const Binding&) = delete;
    ~Binding();

    explicit operator bool() const;  // Whether a thread is bound.
  };

  // `process` is the guest's folder in /proc.
  CoreHandoff(const Fd& process, Pinned& pinned)
      : process_(process), pinned_(pinned), threads_(process) {}

  void start();
  // Call these around the work for a fault of that thread on that page. Of faults that overlap,
  // only the last may have its thread bound.
  void begin(pid_t thread, PageNo page);
  void end();

  // False if faults come from several cores in turn, or from one that the daemon cannot use.
  bool can_follow() const { return can_follow_; }
  // The thread has no priority while it polls.
  void set_polling(bool is_polling);

 private:
  bool may_bring_back(pid_t thread) const;
  bool follow(pid_t thread);
  FaultingThreads::Place look_up(pid_t thread, Time since);
  bool may_bind(const cpu_set_t& affinity, int core) const;
  void bind(pid_t thread);
  void release();
  void release_after_crash();
  void update_priority();
  void read_allowed_cores();
  void move_to(int core);

  const Fd& process_;
  Pinned& pinned_;
  FaultingThreads threads_;
  cpu_set_t allowed_{};  // The daemon's cores.
  int own_core_ = 0;     // Where the present fault is served.
  bool can_follow_ = false;
  pid_t last_thread_ = 0;
  std::optional<PageNo> awaited_;  // By that thread, if it is to be bound.
  std::optional<int> last_core_;
  int faults_until_check_ = 0;  // For so many, that thread may be brought back.
  double turn_taking_ = 0;  // The share of faults whose thread and core differ from the last one's.
  // What `pinned_` should hold. The guest can overwrite that, so it is read only at the start.
  Pinned to_release_{};
  bool is_permitted_ = true;

  bool may_be_real_time_ = true;
  bool is_real_time_ = false;
  bool is_polling_ = false;
  bool is_too_busy_ = false;
  Time period_began_;
  int faults_in_period_ = 0;
  Duration cpu_time_{};  // This thread's, when the period began.
};

}  // namespace tierswap
