// Says when an operator's command gives up on a node. It is used like a Retry, and adds two rules:
//
// - Time in which this process stood still does not count, nor does an attempt that it spoiled.
// - A node that is slow to fail may be standing still itself, so it gets kPatienceWithSilence. One
//   that refuses at once gets only the policy's timeout.
//
// Daemons do not use it: they ask for ever, or turn to another node. It belongs to its loop.
#pragma once

#include "base/task.h"
#include "io/retry.h"

namespace tierswap {

class Patience {
 public:
  // A node may stand still for 8 s, and then need a few more for an election or a reconnection.
  static constexpr Duration kPatienceWithSilence = 12s;

  Patience(Loop& loop, RetryPolicy policy);
  Patience(const Patience&) = delete;
  Patience& operator=(const Patience&) = delete;
  ~Patience() { loop_.cancel(tick_); }

  // Both are about the attempt that has just ended.
  bool was_spoiled();
  bool is_exhausted();

  // Ends when the next attempt is due.
  Task<> wait();

 private:
  void tick();
  void count_time();

  Loop& loop_;
  Retry pace_;
  Duration limit_;
  Time counted_until_;
  Duration ran_{};
  Duration ran_before_attempt_{};
  bool has_stood_still_ = false;  // Since the attempt began.
  int spoiled_attempts_ = 0;
  TimerId tick_{};
};

}  // namespace tierswap
