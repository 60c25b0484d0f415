// The swap-outs that wait for free space. The local log owns it.
//
// They are woken round-robin by VM, so a VM that sends thousands at once delays a neighbour's
// single one by only one of them. Within a VM, the oldest is woken first.
#pragma once

#include <map>

#include "base/deferred.h"
#include "base/ids.h"
#include "io/signal.h"

namespace tierswap {

class WaitQueue {
 public:
  explicit WaitQueue(Loop& loop) : loop_(loop) {}

  // Returns when woken, or at the deadline. A write that waits again keeps its position, by passing
  // the same `arrived`.
  Task<> wait(VmId vm, Time arrived, Time deadline) {
    Signal woken(loop_);
    const auto entry = waiters_.emplace(std::pair(vm, arrived), &woken);
    const Deferred leave([&] { waiters_.erase(entry); });
    co_await woken.wait(deadline);
  }

  void wake_next() {
    if (waiters_.empty()) return;
    auto next = waiters_.upper_bound({last_woken_, kNever});
    if (next == waiters_.end()) next = waiters_.begin();
    last_woken_ = next->first.first;
    next->second->notify();
  }

  bool empty() const { return waiters_.empty(); }

 private:
  Loop& loop_;
  std::multimap<std::pair<VmId, Time>, Signal*> waiters_;
  VmId last_woken_{};
};

}  // namespace tierswap
