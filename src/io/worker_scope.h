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
  //
  // Each side writes its own variable before it reads the other's, so one of them sees the other.
  auto guarded(auto work) const {
    return [state = state_, work = std::move(work)](auto... arguments) mutable {
      ++state->running;
      if (!state->closed) work(std::move(arguments)...);
      if (--state->running == 0 && state->closed) state->running.notify_all();
    };
  }

  // Only the loop may call these two.
  void close() {
    state_->closed = true;
    for (int running = state_->running; running > 0; running = state_->running) {
      state_->running.wait(running);
    }
  }
  Future<> offload(Callback work) { return loop_.offload(guarded(std::move(work))); }

  // Any thread may call these three. They are as in Loop.
  void post_to_worker(Callback work) { loop_.post_to_worker(guarded(std::move(work))); }
  void post_to_loop(Callback work) { loop_.post_from_any_thread(guarded(std::move(work))); }
  void preemption_point(Callback rest) { loop_.preemption_point(guarded(std::move(rest))); }

 private:
  struct State {
    std::atomic<int> running = 0;
    std::atomic<bool> closed = false;
  };

  Loop& loop_;
  std::shared_ptr<State> state_ = std::make_shared<State>();
};

}  // namespace tierswap
