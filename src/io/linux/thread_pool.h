// Threads that make a loop's blocking calls. Jobs start in the order given, and a thread is made
// only when all are busy. Destroying this waits for the jobs that have begun, and drops the rest.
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
  // Returns what the loop is to do next, which may be after the workers have gone.
  using Job = std::move_only_function<Callback()>;

  ThreadPool(LinuxLoop& loop, size_t most_threads) : loop_(loop), most_threads_(most_threads) {}
  ~ThreadPool();

  void run(Job job);

 private:
  void serve();
  Job next_job();

  LinuxLoop& loop_;
  size_t most_threads_;
  std::atomic<ptrdiff_t> unfinished_ = 0;
  std::atomic<Time> last_finished_;
  std::atomic<bool> lingers_ = false;

  std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<Job> jobs_;
  bool closing_ = false;

  std::vector<std::jthread> threads_;
};

}  // namespace tierswap
