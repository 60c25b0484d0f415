// The interface to time, scheduling and randomness. An event loop runs one callback at a time, and
// everything that is built on it is called only from it, so none of that state needs a lock.
#pragma once

#include <functional>
#include <string>

#include "base/future.h"
#include "base/units.h"

namespace tierswap {

using Callback = std::move_only_function<void()>;

// Unlike Time, this goes on while the machine is suspended. Leases are timed by it.
struct BootClock {};
using BootTime = std::chrono::time_point<BootClock, Duration>;

struct TimerId {
  Time due;
  uint64_t sequence = 0;

  auto operator<=>(const TimerId&) const = default;
};

class Loop {
 public:
  virtual ~Loop() = default;

  virtual Time now() const = 0;
  virtual BootTime boot_time() const = 0;
  // For cutting long work into slices. In the simulator no time passes within a callback, so there
  // it is sometimes true early.
  virtual bool is_past(Time time) { return now() >= time; }

  // Runs the callback after those that are ready now, and after polling for new I/O.
  virtual void post(Callback callback) = 0;

  virtual TimerId at(Time due, Callback callback) = 0;
  virtual void cancel(TimerId timer) = 0;  // Harmless once the timer has fired.

  // Runs slow work on one of several worker threads. Jobs may overlap, and end in any order.
  virtual Future<> offload(Callback work) = 0;

  // Unlike the rest, these three and now() may be called from any thread. The first needs an
  // earlier offload(), which starts the workers.
  virtual void post_to_worker(Callback work) = 0;
  virtual void post_from_any_thread(Callback callback) = 0;
  // Marks a point at which another thread's steps can come between two of this one's. A real thread
  // just carries on with `rest`. The simulator runs it later, and so explores those races.
  virtual void preemption_point(Callback rest) { rest(); }

  // Says that a guest has had to wait for this loop, so more such requests are likely.
  virtual void expect_requests() {}

  // Unpredictable on a real machine, repeatable in the simulator.
  virtual uint64_t random() = 0;

  // Stops this node as a crash would, because carrying on could give a wrong answer. It may return,
  // but no callback runs afterwards: await the result.
  virtual Future<> halt(std::string reason) = 0;

  Future<> sleep(Duration time) {
    const Promise<> woken;
    at(now() + time, [woken] { woken.set(); });
    return woken.future();
  }

  Future<> yield() {
    const Promise<> resumed;
    post([resumed] { resumed.set(); });
    return resumed.future();
  }

  // Between half and one and a half times `time`, so that nodes do not retry in step.
  Duration jitter(Duration time) {
    return time / 2 + time * static_cast<int>(random() % 1024) / 1024;
  }
};

}  // namespace tierswap
