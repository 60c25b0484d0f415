// Threads that make blocking calls for one event loop, which owns the pool and alone may call it.
// Jobs start in the order given, and a thread is created only when all are busy. The destructor
// waits for the jobs that have begun, and drops the rest.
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

  ThreadPool(LinuxLoop& loop, size_t max_threads) : loop_(loop), max_threads_(max_threads) {}
  ~ThreadPool();

  void run(Job job);

 private:
  void serve();
  Job next_job();

  LinuxLoop& loop_;
  size_t max_threads_;
  std::atomic<ptrdiff_t> unfinished_ = 0;
  std::atomic<Time> last_finished_;
  std::atomic<bool> should_spin_ = false;

  std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<Job> jobs_;
  bool closing_ = false;

  std::vector<std::jthread> threads_;
};

}  // namespace tierswap
