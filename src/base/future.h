// A value that a callback delivers to one coroutine, on one thread. Either side may be destroyed
// first.
#pragma once

#include <coroutine>
#include <memory>
#include <optional>
#include <utility>

namespace tierswap {

struct Done {};

template <class T = Done>
class [[nodiscard]] Future {
 public:
  struct State {
    std::optional<T> value;
    std::coroutine_handle<> waiter;
  };

  explicit Future(std::shared_ptr<State> state) : state_(std::move(state)) {}
  Future(Future&&) noexcept = default;
  ~Future() {
    if (state_) state_->waiter = {};
  }

  bool await_ready() const { return state_->value.has_value(); }
  void await_suspend(std::coroutine_handle<> waiter) { state_->waiter = waiter; }
  T await_resume() { return std::move(*state_->value); }  // NOLINT(*-unchecked-optional-access)

 private:
  std::shared_ptr<State> state_;
};

template <class T = Done>
class Promise {
 public:
  Future<T> future() const { return Future<T>(state_); }

  // The waiter runs inside this call. Only the first value counts, so copies of a promise can race.
  void set(T value = {}) const {
    if (state_->value) return;
    state_->value.emplace(std::move(value));
    if (auto waiter = std::exchange(state_->waiter, {})) waiter.resume();
  }

 private:
  using State = typename Future<T>::State;
  std::shared_ptr<State> state_ = std::make_shared<State>();
};

}  // namespace tierswap
