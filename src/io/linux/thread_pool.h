// Threads that make blocking calls or do slow work for one event loop, which owns the pool. Jobs
// start in the order given. The destructor waits for the jobs that have begun, and drops the rest.
#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <list>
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
  // limit on threads it makes do with fewer.
  //
  // If it `grows`, the loop starts more for the jobs that wait, while all are stuck or there is
  // none. That loop must run nothing once the pool has been destroyed. Any other pool throws if it
  // gets no thread. `top` and `perf` show the threads by `name`.
  //
  // A job goes to the first thread that is free, so the later ones work only in bursts. Their names
  // end in this.
  static constexpr std::string_view kBurstSuffix = "+";
  ThreadPool(LinuxLoop& loop, size_t threads, bool grows = false, const char* name = "blocking");
  ~ThreadPool();

  void run(Job job);                 // Only the loop may call it.
  void run_detached(Callback work);  // Any thread may call it. The loop is not told of its end.

 private:
  struct Worker {
    size_t rank = 0;  // Its place in the list.
    std::condition_variable woken;
    bool has_ended = true;  // Or has not started.
    std::jthread thread;
  };

  Result<> grow_to(size_t threads);  // With the lock held.
  void watch(std::optional<uint64_t> begun_before);
  void enqueue(Job job);
  void serve(Worker& worker);
  Job next_job(Worker& worker);

  LinuxLoop& loop_;
  const bool grows_;
  const char* const name_;
  std::atomic<size_t> queued_ = 0;
  std::atomic<Time> last_finished_;
  std::atomic<bool> should_spin_ = false;

  std::mutex mutex_;
  std::deque<Job> jobs_;
  // The last is woken first. It has the lowest rank, so that few threads work, with warm caches.
  std::vector<Worker*> sleeping_;
  size_t spinning_ = 0;
  size_t usual_threads_;
  size_t live_threads_ = 0;
  uint64_t begun_ = 0;
  bool may_watch_ = grows_;  // It is to watch for stuck threads, and does not at present.
  bool closing_ = false;

  std::list<Worker> workers_;  // One that has ended may still be notified, so it is used again.
};

}  // namespace tierswap
