// Paces the attempts at something that may fail, and says when to give up. The caller writes the
// loop, since only it knows which failures are worth another attempt:
//
//   for (Retry retry(loop, policy);; co_await retry.wait()) {
//     const Result<> done = co_await attempt();
//     if (done || retry.is_exhausted()) co_return done;
//   }
//
// Every delay is jittered, so that nodes which failed together do not try again together. A Retry
// belongs to its loop.
#pragma once

#include <algorithm>
#include <limits>

#include "io/loop.h"

namespace tierswap {

struct RetryPolicy {
  Duration delay{};      // After the first attempt.
  Duration max_delay{};  // If it is longer than `delay`, the delay doubles until it gets here.
  int max_attempts = std::numeric_limits<int>::max();
  Duration timeout = Duration::max();  // From the start of the first attempt.
};

class Retry {
 public:
  Retry(Loop& loop, RetryPolicy policy) : loop_(loop), policy_(policy) { reset(); }

  // Counts the attempt that is under way, or has just ended.
  int attempts() const { return attempts_; }
  bool is_exhausted() const {
    return attempts_ >= policy_.max_attempts || loop_.now() - began_ >= policy_.timeout;
  }

  // Ends when the next attempt is due. `spent` is taken off the delay, for a caller that counts it
  // from the start of the failed attempt.
  Future<> wait(Duration spent = {}) {
    if (attempts_ < policy_.max_attempts) ++attempts_;
    const Duration next = std::max(policy_.delay, std::min(2 * delay_, policy_.max_delay));
    return loop_.sleep(loop_.jitter(std::exchange(delay_, next)) - spent);
  }

  // After a success, the next failure is a first one again.
  void reset() {
    began_ = loop_.now();
    delay_ = policy_.delay;
    attempts_ = 1;
  }

 private:
  Loop& loop_;
  const RetryPolicy policy_;
  Time began_;
  Duration delay_;
  int attempts_;
};

}  // namespace tierswap
