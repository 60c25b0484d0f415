// A condition variable for coroutines. Waiters wake in order, later, from the loop, so notifying
// never re-enters the notifier. They must test their condition again.
#pragma once

#include <list>

#include "base/task.h"
#include "io/loop.h"

namespace tierswap {

class Signal {
 public:
  explicit Signal(Loop& loop) : loop_(loop) {}
  Signal(const Signal&) = delete;

  // Returns when notified, or at the deadline.
  Task<> wait(Time deadline = kNever);
  Task<> wait_for(Duration time) { return wait(loop_.now() + time); }

  void notify();

 private:
  using Waiters = std::list<Promise<>>;

  Loop& loop_;
  // Shared with each waiter, which takes itself off the list even after the signal is destroyed.
  std::shared_ptr<Waiters> waiters_;
};

}  // namespace tierswap
