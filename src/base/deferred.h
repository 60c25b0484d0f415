// Runs an action when a block is left, also when its coroutine is cancelled.
#pragma once

#include <utility>

namespace tierswap {

template <class Action>
class [[nodiscard]] Deferred {
 public:
  explicit Deferred(Action action) : action_(std::move(action)) {}
  Deferred(const Deferred&) = delete;
  ~Deferred() { action_(); }

 private:
  Action action_;
};

}  // namespace tierswap
