// Where swap-outs wait for room. They are called VM by VM in turn, so a VM that sends thousands at
// once delays a neighbour's single one by only one of them.
#pragma once

#include <map>

#include "base/deferred.h"
#include "base/ids.h"
#include "io/signal.h"

namespace tierswap {

class WaitingRoom {
 public:
  explicit WaitingRoom(Loop& loop) : loop_(loop) {}

  // Returns when called, or at the deadline.
  Task<> wait(VmId vm, Time deadline) {
    const auto line = lines_.try_emplace(vm, loop_).first;
    ++line->second.waiting;
    const Deferred leave([&] {
      if (--line->second.waiting == 0) lines_.erase(line);
    });
    co_await line->second.turn.wait(deadline);
  }

  void call_next() {
    if (lines_.empty()) return;
    auto next = lines_.upper_bound(last_called_);
    if (next == lines_.end()) next = lines_.begin();
    last_called_ = next->first;
    next->second.turn.notify_one();
  }

  bool empty() const { return lines_.empty(); }

 private:
  struct Line {
    explicit Line(Loop& loop) : turn(loop) {}

    Signal turn;
    uint32_t waiting = 0;
  };

  Loop& loop_;
  std::map<VmId, Line> lines_;  // Only those with someone in them.
  VmId last_called_{};
};

}  // namespace tierswap
