// Runs tasks concurrently and returns their results in the order given.
#pragma once

#include <vector>

#include "base/future.h"
#include "base/task.h"

namespace tierswap {

template <class T>
Task<std::vector<T>> gather(std::vector<Task<T>> tasks) {
  std::vector<Future<T>> pending;
  std::vector<T> results;
  Scope scope;
  // Hands the result over from a frame that may be destroyed inside set(), and touches it no more.
  struct Relay : std::suspend_always {
    void await_suspend(std::coroutine_handle<> /*self*/) {
      Promise<T>(promise).set(std::move(value));
    }
    Promise<T> promise;
    T value;
  };
  const auto run = [](Task<T> task, Promise<T> promise) -> Task<> {
    co_await Relay{{}, promise, co_await task};
  };
  for (Task<T>& task : tasks) {
    const Promise<T> promise;
    pending.push_back(promise.future());
    scope.spawn(run(std::move(task), promise));
  }
  for (Future<T>& future : pending) results.push_back(co_await future);
  co_return results;
}

}  // namespace tierswap
