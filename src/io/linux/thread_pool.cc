#include "io/linux/thread_pool.h"

namespace tierswap {
namespace {

// Waking a thread costs the loop several microseconds, and the job more. So while the loop itself
// polls, and jobs follow each other this closely, a worker stays awake for the next.
constexpr Duration kLinger = 80us;

}  // namespace

ThreadPool::~ThreadPool() {
  const std::scoped_lock lock(mutex_);
  closing_ = true;
  changed_.notify_all();
}

void ThreadPool::run(Job job) {
  lingers_ = loop_.now() < last_finished_.load() + kLinger && loop_.is_polling();
  {
    const std::scoped_lock lock(mutex_);
    jobs_.push_back(std::move(job));
  }
  // Counted outside the lock, or a lingering worker would run into it and go to sleep after all.
  if (++unfinished_ > std::ssize(threads_) && threads_.size() < most_threads_) {
    threads_.emplace_back([this] { serve(); });
  }
  changed_.notify_one();
}

void ThreadPool::serve() {
  while (Job job = next_job()) {
    Callback sequel = job();
    --unfinished_;
    const Time finished = loop_.now();
    last_finished_ = finished;
    loop_.post_from_any_thread(std::move(sequel));
    while (lingers_ && unfinished_ <= 0 && loop_.now() < finished + kLinger) {
      std::this_thread::yield();
    }
  }
}

ThreadPool::Job ThreadPool::next_job() {
  std::unique_lock lock(mutex_);
  changed_.wait(lock, [this] { return closing_ || !jobs_.empty(); });
  if (closing_) return nullptr;
  Job job = std::move(jobs_.front());
  jobs_.pop_front();
  return job;
}

}  // namespace tierswap
