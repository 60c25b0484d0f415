// Ties an object's work on other threads to that object's life, as a Scope does for its coroutines.
// Closing it waits for the work that has begun, and drops the rest. So such work may use its
// owner's parts, and none of it can touch a guest's pages once a later owner has taken over.
#pragma once

#include <atomic>
#include <memory>

#include "io/loop.h"

namespace tierswap {

class WorkerScope {
 public:
  explicit WorkerScope(Loop& loop) : loop_(loop) {}
  WorkerScope(const WorkerScope&) = delete;

  // For a callback that something else will run. Any thread may call this.
  auto guarded(auto work) const {
    return [state = state_, work = std::move(work)](auto... arguments) mutable {
      if (++*state < kClosed) work(std::move(arguments)...);
      if (--*state == kClosed) state->notify_all();
    };
  }

  // Only the loop may call these three.
  void close() {
    for (int seen = *state_ |= kClosed; seen != kClosed; seen = *state_) state_->wait(seen);
  }
  // False if closing would have to wait. Later work for the workers then never begins, nor ends.
  bool try_close() {
    is_closing_ = true;
    int seen = 0;
    return state_->compare_exchange_strong(seen, kClosed);
  }
  Future<> offload(Callback work) {
    return is_closing_ ? Promise<>().future() : loop_.offload(guarded(std::move(work)));
  }

  // Any thread may call these three. They are as in Loop.
  void post_to_worker(Callback work) {
    if (!is_closing_) loop_.post_to_worker(guarded(std::move(work)));
  }
  void post_to_loop(Callback work) { loop_.post_from_any_thread(guarded(std::move(work))); }
  void preemption_point(Callback rest) { loop_.preemption_point(guarded(std::move(rest))); }

 private:
  static constexpr int kClosed = 1 << 30;

  Loop& loop_;
  std::atomic<bool> is_closing_ = false;
  // How many callbacks are running, plus kClosed once no more may begin.
  std::shared_ptr<std::atomic<int>> state_ = std::make_shared<std::atomic<int>>(0);
};

}  // namespace tierswap
