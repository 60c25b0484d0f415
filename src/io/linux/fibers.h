// Lets one thread overlap the waits of several jobs that are written as blocking code. While a job
// is in wait_for(), the thread starts further ones, each on a stack of its own (a fiber), and goes
// on with whichever is ready. So a job that meets no other costs nothing extra, and jobs that do
// meet wake no second thread.
//
// Jobs take turns only in wait_for(), which must not be called with a lock held.
#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "base/units.h"

namespace tierswap {

// It ends as soon as one of the first three holds.
struct ThreadWait {
  int readable = -1;
  Time until = kNever;
  std::function<bool()> is_over;  // Only another job of this thread may make it true.
  bool is_polling = false;        // The thread does not sleep meanwhile.
};

// Any thread may call it. One that has no Fibers just waits.
void wait_for(const ThreadWait& wait);

// It belongs to the thread that makes it, which may have only one.
class Fibers {
 public:
  // Returns false if no more are to start.
  using Job = std::function<bool()>;

  // There is a job to do while `requests` is readable.
  Fibers(int requests, size_t max_jobs, Job job);
  Fibers(const Fibers&) = delete;
  ~Fibers();

  // Does one job, and all that come to overlap it. False if any has returned false.
  bool run();

 private:
  class Fiber;
  friend void wait_for(const ThreadWait& wait);

  // Returns whether the wait, which is that of the thread's own stack, has ended.
  bool turn(const ThreadWait& own);
  void start_fiber();
  size_t waiting_fibers() const;

  const int requests_;
  size_t max_fibers_;
  const Job job_;
  std::vector<std::unique_ptr<Fiber>> fibers_;
  Fiber* running_ = nullptr;
  bool goes_on_ = true;
};

}  // namespace tierswap
