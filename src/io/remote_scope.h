// Lets the coroutines of one loop, the home, await tasks that run on another. Only the home may
// call it. It is destroyed on the remote loop once the home has stopped, or the other way round,
// and then cancels the tasks that are left.
//
// The remote loop starts and cancels tasks in the order in which the home did so. A task that was
// cancelled therefore takes no step after one that was called later has started.
#pragma once

#include <type_traits>
#include <unordered_map>
#include <vector>

#include "base/deferred.h"
#include "base/task.h"
#include "io/mailbox.h"

namespace tierswap {

class RemoteScope {
 public:
  RemoteScope(Loop& home, Loop& remote) : home_(remote, home), remote_(home, remote) {}
  RemoteScope(const RemoteScope&) = delete;

  // A task does nothing until it is awaited, so the home can make it for the remote loop to run. It
  // may run on for a moment after this call is cancelled, so it must own its arguments.
  template <class T>
  Task<T> call(Task<T> task) {
    const uint64_t id = ++calls_;
    const Promise<Value<T>> done;  // It travels there and back, but only the home uses it.
    remote_.post([this, id, done, task = std::move(task)]() mutable {
      for (const uint64_t ended : std::exchange(ended_, {})) running_.erase(ended);
      running_[id].spawn(relay(id, std::move(task), done));
    });
    bool has_ended = false;
    const Deferred cancel([&] {
      if (!has_ended) remote_.post([this, id] { running_.erase(id); });
    });
    [[maybe_unused]] Value<T> result = co_await done.future();
    has_ended = true;
    if constexpr (!std::is_void_v<T>) co_return result;
  }

 private:
  template <class T>
  using Value = std::conditional_t<std::is_void_v<T>, Done, T>;

  template <class T>
  Task<> relay(uint64_t id, Task<T> task, Promise<Value<T>> done) {
    Value<T> result;
    if constexpr (std::is_void_v<T>) {
      co_await task;
    } else {
      result = co_await task;
    }
    home_.post([done, result = std::move(result)]() mutable { done.set(std::move(result)); });
    ended_.push_back(id);  // A task may not destroy its own scope.
  }

  Mailbox home_;    // To the home.
  Mailbox remote_;  // To the remote loop.
  uint64_t calls_ = 0;

  // Only the remote loop uses these two.
  std::vector<uint64_t> ended_;
  std::unordered_map<uint64_t, Scope> running_;
};

}  // namespace tierswap
