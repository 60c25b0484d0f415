#include "io/patience.h"

namespace tierswap {
namespace {

constexpr Duration kTickInterval = 100ms;
// A process that misses its ticks for this long has stood still, and so may a node that takes this
// long to fail. It is under every timeout of a single attempt.
constexpr Duration kShortestStandstill = 500ms;
// So that a command still ends on a machine that stalls it all the time.
constexpr int kMaxSpoiledAttempts = 5;

}  // namespace

Patience::Patience(Loop& loop, RetryPolicy policy)
    : loop_(loop), pace_(loop, policy), limit_(policy.timeout), counted_until_(loop.now()) {
  tick();
}

void Patience::tick() {
  count_time();
  tick_ = loop_.at(loop_.now() + kTickInterval, [this] { tick(); });
}

void Patience::count_time() {
  const Time now = loop_.now();
  const Duration gap = now - std::exchange(counted_until_, now);
  has_stood_still_ |= gap > kShortestStandstill;
  ran_ += gap > kShortestStandstill ? kTickInterval : gap;
  if (ran_ - ran_before_attempt_ >= kShortestStandstill)
    limit_ = std::max(limit_, kPatienceWithSilence);
}

bool Patience::was_spoiled() {
  count_time();
  return has_stood_still_ && spoiled_attempts_ < kMaxSpoiledAttempts;
}

bool Patience::is_exhausted() { return !was_spoiled() && ran_ >= limit_; }

Task<> Patience::wait() {
  if (was_spoiled()) {
    ++spoiled_attempts_;
    ran_ = {};  // The node may have been ready to answer meanwhile.
  }
  ran_before_attempt_ = ran_;
  co_await pace_.wait();
  count_time();
  ran_before_attempt_ = ran_;
  has_stood_still_ = false;
}

}  // namespace tierswap
