// Serves a fault on the core that took it. Waking a sleeping core costs more than all the work of a
// fault, and left to itself the scheduler does that twice: once for the fault thread, and once for
// the guest's thread. So the fault thread binds itself to the core of the guest thread that faults
// most, and binds that thread there too, but only for the microseconds in which it is asleep and
// being woken. Afterwards the scheduler may move the guest's thread as before, and this one
// follows.
//
// The fault thread runs at the lowest real-time priority. It then starts at once on a busy core,
// and has released the guest's thread before that runs. It gives up the priority while it is busy
// for most of the time, so that a guest cannot use it to take a core from others. Without the
// priority it binds nothing, since a thread that the guest started while bound would stay so.
//
// Neither thread ever leaves the cores that its operator allows it. Linux cannot compare and swap
// an affinity, so binding a thread could undo a change that an operator makes in the same
// microsecond. Therefore a thread that has been kept from any of the daemon's cores is never bound.
// For such a thread, unless it has just one core, or where the daemon may not set the guest's
// affinity, faults are served wherever the scheduler chooses. One fault thread owns it, and makes
// every call.
#pragma once

#include <sched.h>

#include <map>

#include "base/units.h"
#include "io/linux/fd.h"

namespace tierswap {

class CoreHandoff {
 public:
  // The guest's thread that is bound now, if any, and its own affinity. This must outlive the
  // daemon, so that the next one can release a thread that a crash left bound.
  struct Pinned {
    pid_t thread;
    int core;
    cpu_set_t affinity;
  };

  // `process` is the guest's folder in /proc.
  CoreHandoff(const Fd& process, Pinned& pinned) : process_(process), pinned_(pinned) {}

  void start();
  // Call these around the work that wakes a thread of the guest.
  void begin(pid_t thread);
  void end();
  void follow(pid_t thread);
  pid_t self_ = 0;
  bool remote_ = false;
  void rt(bool on) { set_real_time(on); }

 private:
  static constexpr int kNoCore = -1;

  struct GuestThread {
    Fd stat;  // Its file in /proc, which exists only if it is the guest's.
    int core = kNoCore;
    Time seen_at{};
  };

  Fd open_stat(pid_t thread) const;
  void set_real_time(bool on);
  void release();
  int core_of(pid_t thread);
  void move_to(int core);

  const Fd& process_;
  Pinned& pinned_;
  std::map<pid_t, GuestThread> threads_;
  cpu_set_t allowed_{};  // The daemon's cores.
  int own_core_ = kNoCore;
  int next_core_ = kNoCore;
  pid_t last_thread_ = 0;
  uint32_t repeats_ = 0;  // Of faults by the last thread.
  // What `pinned_` should hold. The guest can overwrite that, so it is read only at the start.
  Pinned to_release_{};
  bool is_permitted_ = true;

  bool is_real_time_ = false;
  Time began_;
  Time period_began_;
  Duration cpu_time_{};  // This thread's, when the period began.
};

}  // namespace tierswap
