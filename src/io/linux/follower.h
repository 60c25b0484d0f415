// A thread that sleeps on the core where a guest runs. When the guest faults, that core turns to
// this thread and back without ever going idle, and no other core has to be woken: those wake-ups
// are most of what a fault would cost. It only follows; the guest's own affinity is never touched.
#pragma once

#include <functional>
#include <thread>

#include "io/linux/fd.h"

namespace tierswap {

class Follower {
 public:
  // Called on the follower's thread when the descriptor is readable. False ends the thread.
  using Serve = std::function<bool(const std::stop_token&)>;

  Follower(int watched, pid_t process, Serve serve);
  ~Follower() = default;  // Asks the thread to stop, and waits for it.

  // Names the thread of the process that was last served. Only from inside `serve`.
  void follow(pid_t thread);

 private:
  void run(const std::stop_token& stop);
  void catch_up();

  int watched_;
  pid_t process_;
  Serve serve_;
  Fd stop_;  // An eventfd.
  pid_t followed_ = 0;
  pid_t opened_ = 0;
  Fd stat_;
  int core_ = -1;
  std::jthread thread_;
};

}  // namespace tierswap
