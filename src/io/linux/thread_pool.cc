#include "io/linux/thread_pool.h"

#include <pthread.h>
#include <spdlog/spdlog.h>

#include "io/linux/tuning.h"

namespace tierswap {

ThreadPool::ThreadPool(LinuxLoop& loop, size_t threads, bool grows, const char* name)
    : loop_(loop), grows_(grows), name_(name), usual_threads_(threads) {
  const std::scoped_lock lock(mutex_);
  if (const Result<> grown = grow_to(threads); !grown)
    spdlog::warn("started only {} of {} threads: {}", live_threads_, threads,
                 grown.error().message);
}

Result<> ThreadPool::grow_to(size_t threads) {
  for (; live_threads_ < threads; ++live_threads_) {
    const auto ended = std::ranges::find(workers_, true, &Worker::has_ended);
    Worker& worker = ended != workers_.end() ? *ended : workers_.emplace_back(workers_.size());
    try {
      worker.thread = std::jthread([this, &worker] { serve(worker); });
    } catch (const std::system_error& error) {
      if (live_threads_ == 0 && !grows_) throw;
      return fail(Code::no_space, error.what());
    }
    worker.has_ended = false;
  }
  return {};
}

ThreadPool::~ThreadPool() {
  const std::scoped_lock lock(mutex_);
  closing_ = true;
  for (Worker& worker : workers_) worker.woken.notify_one();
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
      sleeper = &sleeping_.back()->woken;
      sleeping_.pop_back();
    } else if (std::exchange(may_watch_, false)) {
      loop_.post_from_any_thread([this] { watch(std::nullopt); });
    }
  }
  ++queued_;  // Outside the lock, or a spinning thread would block on the lock and go to sleep.
  if (sleeper != nullptr) sleeper->notify_one();
}

// The jobs that wait may get stuck too, so the threads double.
void ThreadPool::watch(std::optional<uint64_t> begun_before) {
  const std::scoped_lock lock(mutex_);
  may_watch_ = jobs_.empty();
  if (may_watch_) return;
  const size_t doubled = std::min(2 * live_threads_, tuning::kMaxWorkersBesideStuckOnes);
  if (begun_ == begun_before) std::ignore = grow_to(std::max(usual_threads_, doubled));
  loop_.at(loop_.now() + tuning::kStuckWorkersTime, [this, begun = begun_] { watch(begun); });
}

void ThreadPool::serve(Worker& worker) {
  std::string name = name_;
  if (grows_ && worker.rank >= tuning::kEverydayWorkers) name += kBurstSuffix;
  ::pthread_setname_np(::pthread_self(), name.c_str());
  while (Job job = next_job(worker)) {
    Callback completion = job();
    last_finished_ = loop_.now();
    if (completion) loop_.post_from_any_thread(std::move(completion));
  }
}

ThreadPool::Job ThreadPool::next_job(Worker& worker) {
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
    // While the usual number are idle, any more have no use.
    if (sleeping_.size() >= usual_threads_) {
      --live_threads_;
      worker.has_ended = true;
      return nullptr;
    }
    sleeping_.insert(
        std::ranges::upper_bound(sleeping_, worker.rank, std::greater(), &Worker::rank), &worker);
    worker.woken.wait(lock);
    std::erase(sleeping_, &worker);
  }
  if (closing_) return nullptr;
  Job job = std::move(jobs_.front());
  jobs_.pop_front();
  --queued_;
  ++begun_;
  return job;
}

}  // namespace tierswap
