// The swap-outs that wait for free space. The local tier owns it, and only the shard's loop may use
// it.
//
// The VM that was served longest ago goes next. So busy VMs take turns, and a neighbour that seldom
// writes goes before all of them. Within a VM, the oldest write goes first.
//
// One task resumes them all, one after another, for as long as there is room. A queue that passed
// only one write in each turn of the loop would be the shard's bottleneck once turns grow long, and
// each write would need a commit of its own.
#pragma once

#include <map>

#include "base/deferred.h"
#include "base/ids.h"
#include "host/store/tuning.h"
#include "io/signal.h"
#include "io/yield_budget.h"

namespace tierswap {

class WaitQueue {
 public:
  // `has_room` must be true just after a write has taken room, and false after one has found none.
  WaitQueue(Loop& loop, std::function<bool()> has_room)
      : loop_(loop), has_room_(std::move(has_room)), changed_(loop) {
    scope_.spawn(resume_loop());
  }

  // Returns on this write's turn, or at the deadline. The caller must then try to take its room
  // before it waits for anything else. A write that waits again keeps its position, by passing the
  // same `arrived`.
  Task<> wait(VmId vm, Time arrived, Time deadline) {
    const Promise<> turn;
    if (!has_had_waiters_lately()) busy_since_ = loop_.now();
    const auto entry = waiters_.emplace(std::pair(vm, arrived), turn);
    const TimerId timer = loop_.at(deadline, [turn] { turn.set(); });
    const Deferred leave([&] {
      waiters_.erase(entry);
      last_left_ = loop_.now();
      loop_.cancel(timer);
    });
    check_room();
    co_await turn.future();
  }

  // Call it when there may be more room.
  void check_room() {
    if (can_resume()) changed_.notify();
  }

  Duration longest_wait(VmId vm) const {
    const auto oldest = waiters_.lower_bound({vm, Time::min()});
    const bool waits = oldest != waiters_.end() && oldest->first.first == vm;
    return waits ? loop_.now() - oldest->first.second : 0s;
  }
  bool empty() const { return waiters_.empty(); }
  // Whether writes have been waiting for longer than a burst explains.
  bool is_standing() const {
    const Time end = empty() ? last_left_ : loop_.now();
    return has_had_waiters_lately() && end - busy_since_ >= tuning::kOverloadedAfter;
  }

 private:
  bool has_had_waiters_lately() const {
    return !empty() || last_left_ > loop_.now() - tuning::kOverloadEndsAfter;
  }
  bool can_resume() const { return !waiters_.empty() && has_room_(); }

  Task<> resume_loop() {
    for (;; co_await changed_.wait()) {
      for (YieldBudget yield_budget(loop_); can_resume(); co_await yield_budget.step()) {
        resume_next();
      }
    }
  }

  // A VM whose write finds no room keeps its turn. Otherwise, whenever room came in portions of one
  // write fewer than there are VMs, the same VM would miss out every time.
  void resume_next() {
    auto next = waiters_.begin();
    for (auto at = next; at != waiters_.end();
         at = waiters_.upper_bound({at->first.first, kNever})) {
      if (last_turns_[at->first.first] < last_turns_[next->first.first]) next = at;
    }
    const VmId vm = next->first.first;
    Promise<>(next->second).set();  // The write runs, and leaves the queue, within this call.
    if (has_room_()) last_turns_[vm] = ++turns_;
    if (waiters_.empty()) last_turns_.clear();
  }

  Loop& loop_;
  std::function<bool()> has_room_;
  std::multimap<std::pair<VmId, Time>, Promise<>> waiters_;
  Time busy_since_;
  Time last_left_ = Time::min();
  uint64_t turns_ = 0;
  std::map<VmId, uint64_t> last_turns_;  // Since the queue was last empty.
  Signal changed_;
  Scope scope_;
};

}  // namespace tierswap
