#include "io/linux/thread_pool.h"

#include "io/linux/tuning.h"

namespace tierswap {

ThreadPool::~ThreadPool() {
  const std::scoped_lock lock(mutex_);
  closing_ = true;
  changed_.notify_all();
}

void ThreadPool::run(Job job) {
  should_spin_ =
      loop_.now() < last_finished_.load() + tuning::kWorkerSpinTime && loop_.is_polling();
  {
    const std::scoped_lock lock(mutex_);
    jobs_.push_back(std::move(job));
  }
  // Counted outside the lock, or a spinning worker would block on the lock and go to sleep.
  if (++unfinished_ > std::ssize(threads_) && threads_.size() < max_threads_) {
    threads_.emplace_back([this] { serve(); });
  }
  changed_.notify_one();
}

void ThreadPool::serve() {
  while (Job job = next_job()) {
    Callback completion = job();
    --unfinished_;
    const Time finished = loop_.now();
    last_finished_ = finished;
    loop_.post_from_any_thread(std::move(completion));
    while (should_spin_ && unfinished_ <= 0 && loop_.now() < finished + tuning::kWorkerSpinTime) {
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
