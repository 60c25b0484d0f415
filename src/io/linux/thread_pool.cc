#include "io/linux/thread_pool.h"

#include <spdlog/spdlog.h>

#include "io/linux/tuning.h"

namespace tierswap {

ThreadPool::ThreadPool(LinuxLoop& loop, size_t threads) : loop_(loop), wakers_(threads) {
  try {
    for (std::condition_variable& waker : wakers_) {
      threads_.emplace_back([this, &waker] { serve(waker); });
    }
  } catch (const std::system_error& error) {
    if (threads_.empty()) throw;
    spdlog::warn("started only {} of {} threads: {}", threads_.size(), threads, error.what());
  }
}

ThreadPool::~ThreadPool() {
  const std::scoped_lock lock(mutex_);
  closing_ = true;
  for (std::condition_variable& waker : wakers_) waker.notify_one();
}

void ThreadPool::run(Job job) {
  should_spin_ =
      loop_.now() < last_finished_.load() + tuning::kWorkerSpinTime && loop_.is_polling();
  enqueue(std::move(job));
}

void ThreadPool::run_detached(Callback work) {
  enqueue([work = std::move(work)]() mutable -> Callback {
    work();
    return nullptr;
  });
}

void ThreadPool::enqueue(Job job) {
  std::condition_variable* sleeper = nullptr;
  {
    const std::scoped_lock lock(mutex_);
    jobs_.push_back(std::move(job));
    if (jobs_.size() > spinning_ && !sleeping_.empty()) {
      sleeper = sleeping_.back();
      sleeping_.pop_back();
    }
  }
  ++queued_;  // Outside the lock, or a spinning thread would block on the lock and go to sleep.
  if (sleeper != nullptr) sleeper->notify_one();
}

void ThreadPool::serve(std::condition_variable& woken) {
  while (Job job = next_job(woken)) {
    Callback completion = job();
    last_finished_ = loop_.now();
    if (completion) loop_.post_from_any_thread(std::move(completion));
  }
}

ThreadPool::Job ThreadPool::next_job(std::condition_variable& woken) {
  std::unique_lock lock(mutex_);
  if (jobs_.empty() && spinning_ == 0 && should_spin_) {
    ++spinning_;
    lock.unlock();
    const Time until = loop_.now() + tuning::kWorkerSpinTime;
    while (queued_ == 0 && loop_.now() < until) std::this_thread::yield();
    lock.lock();
    --spinning_;
  }
  while (jobs_.empty() && !closing_) {
    sleeping_.push_back(&woken);
    woken.wait(lock);
    std::erase(sleeping_, &woken);
  }
  if (closing_) return nullptr;
  Job job = std::move(jobs_.front());
  jobs_.pop_front();
  --queued_;
  return job;
}

}  // namespace tierswap
