// Where swap-outs wait for room. They are called VM by VM in turn, so a VM that sends thousands at
// once delays a neighbour's single one by only one of them. Of one VM's, the oldest goes first.
#pragma once

#include <map>

#include "base/deferred.h"
#include "base/ids.h"
#include "io/signal.h"

namespace tierswap {

class WaitQueue {
 public:
  explicit WaitQueue(Loop& loop) : loop_(loop) {}

  // Returns when called, or at the deadline. Coming back does not cost the place.
  Task<> wait(VmId vm, Time first_came, Time deadline) {
    Signal turn(loop_);
    const auto seat = seats_.emplace(std::pair(vm, first_came), &turn);
    const Deferred leave([&] { seats_.erase(seat); });
    co_await turn.wait(deadline);
  }

  void call_next() {
    if (seats_.empty()) return;
    auto next = seats_.upper_bound({last_called_, kNever});
    if (next == seats_.end()) next = seats_.begin();
    last_called_ = next->first.first;
    next->second->notify();
  }

  bool empty() const { return seats_.empty(); }

 private:
  Loop& loop_;
  std::multimap<std::pair<VmId, Time>, Signal*> seats_;
  VmId last_called_{};
};

}  // namespace tierswap
