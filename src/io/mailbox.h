// Passes callbacks from one loop to another, in order. Only the first loop may post. It is
// destroyed on one of them while the other does not run, and the callbacks that have not begun then
// never do.
#pragma once

#include <memory>
#include <mutex>
#include <vector>

#include "io/loop.h"

namespace tierswap {

class Mailbox {
 public:
  Mailbox(Loop& from, Loop& to) : from_(from), to_(to) {}
  Mailbox(const Mailbox&) = delete;

  // Waking a thread costs more than most callbacks, so it is done once for a whole turn.
  void post(Callback callback) {
    const std::scoped_lock lock(mutex_);
    waiting_.push_back(std::move(callback));
    if (waiting_.size() == 1) from_.post(unless_destroyed(&Mailbox::wake));
  }

 private:
  Callback unless_destroyed(void (Mailbox::*step)()) {
    return [mailbox = std::weak_ptr(self_), step] {
      if (const auto self = mailbox.lock()) (*self->*step)();
    };
  }

  void wake() { to_.post_from_any_thread(unless_destroyed(&Mailbox::deliver)); }

  void deliver() {
    std::vector<Callback> callbacks;
    {
      const std::scoped_lock lock(mutex_);
      callbacks.swap(waiting_);
    }
    for (Callback& callback : callbacks) std::exchange(callback, nullptr)();
  }

  Loop& from_;
  Loop& to_;
  std::mutex mutex_;
  std::vector<Callback> waiting_;
  const std::shared_ptr<Mailbox*> self_ = std::make_shared<Mailbox*>(this);
};

}  // namespace tierswap
