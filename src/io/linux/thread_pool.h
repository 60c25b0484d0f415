// Threads that make blocking calls or do slow work for one event loop, which owns the pool. Jobs
// start in the order given. The destructor waits for the jobs that have begun, and drops the rest.
#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>
#include <vector>

#include "io/linux/linux_loop.h"

namespace tierswap {

class ThreadPool {
 public:
  // Returns a callback for the loop, which may run after the pool has been destroyed.
  using Job = std::move_only_function<Callback()>;

  // Starts all the threads now, so that they inherit the priority and the cores of the loop. At a
  // limit on threads it makes do with fewer, and throws only if it gets none.
  ThreadPool(LinuxLoop& loop, size_t threads);
  ~ThreadPool();

  void run(Job job);                 // Only the loop may call it.
  void run_detached(Callback work);  // Any thread may call it. The loop is not told of its end.

 private:
  void enqueue(Job job);
  void serve(std::condition_variable& woken);
  Job next_job(std::condition_variable& woken);

  LinuxLoop& loop_;
  std::atomic<size_t> queued_ = 0;
  std::atomic<Time> last_finished_;
  std::atomic<bool> should_spin_ = false;

  std::mutex mutex_;
  std::deque<Job> jobs_;
  // The thread that went to sleep last is woken first, because its caches are the warmest.
  std::vector<std::condition_variable*> sleeping_;
  std::deque<std::condition_variable> wakers_;
  size_t spinning_ = 0;
  bool closing_ = false;

  std::vector<std::jthread> threads_;
};

}  // namespace tierswap
