// Coroutines. A Task starts when it is awaited or spawned, and is cancelled by being destroyed.
//
// When a task returns, its caller carries on at once: nothing else runs in between, so what the
// task last checked still holds. A coroutine must not be a capturing lambda, and takes by value
// whatever its caller may not keep alive.
#pragma once

#include <coroutine>
#include <exception>
#include <list>
#include <optional>
#include <utility>

namespace tierswap {

template <class T>
struct TaskValue {
  void return_value(T result) { value.emplace(std::move(result)); }
  T take() { return std::move(*value); }  // NOLINT(bugprone-unchecked-optional-access)
  std::optional<T> value;
};

template <>
struct TaskValue<void> {
  void return_void() {}
  void take() {}
};

template <class T = void>
class [[nodiscard]] Task {
 public:
  struct promise_type : TaskValue<T> {
    struct ResumeCaller : std::suspend_always {
      std::coroutine_handle<> await_suspend(std::coroutine_handle<promise_type> self) noexcept {
        return self.promise().caller;
      }
    };
    Task get_return_object() { return Task(Handle::from_promise(*this)); }
    std::suspend_always initial_suspend() { return {}; }
    ResumeCaller final_suspend() noexcept { return {}; }
    void unhandled_exception() { std::terminate(); }

    std::coroutine_handle<> caller;
  };

  Task(Task&& other) noexcept : handle_(std::exchange(other.handle_, {})) {}
  ~Task() {
    if (handle_) handle_.destroy();
  }

  bool await_ready() const { return false; }
  std::coroutine_handle<> await_suspend(std::coroutine_handle<> caller) {
    handle_.promise().caller = caller;
    return handle_;
  }
  T await_resume() { return handle_.promise().take(); }

 private:
  using Handle = std::coroutine_handle<promise_type>;
  explicit Task(Handle handle) : handle_(handle) {}

  Handle handle_;
};

// Owns tasks that nobody awaits, and cancels those still running when it is destroyed. Declare it
// as the last member, so that they are cancelled before the state that they use is destroyed. A
// task may not destroy its own scope.
class Scope {
 public:
  Scope() = default;
  Scope(const Scope&) = delete;
  ~Scope() {
    while (!running_.empty()) running_.back().destroy();
  }

  // Runs the task now, up to its first wait.
  void spawn(Task<> task) { run(std::move(task)); }
  size_t size() const { return running_.size(); }

 private:
  using Running = std::list<std::coroutine_handle<>>;

  struct Root {
    struct promise_type {
      promise_type(Scope& scope, Task<>& /*task*/) : running(scope.running_) {}
      ~promise_type() { running.erase(position); }
      Root get_return_object() {
        position =
            running.insert(running.end(), std::coroutine_handle<promise_type>::from_promise(*this));
        return {};
      }
      std::suspend_never initial_suspend() { return {}; }
      std::suspend_never final_suspend() noexcept { return {}; }
      void return_void() {}
      void unhandled_exception() { std::terminate(); }

      Running& running;
      Running::iterator position;
    };
  };

  Root run(Task<> task) { co_await task; }

  Running running_;
};

}  // namespace tierswap
