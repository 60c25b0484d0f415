#include "io/linux/baton.h"

#include <sched.h>

#include "base/units.h"

namespace tierswap {
namespace {

// Longer than nearly every callback. It also bounds how long visitors can keep the loop waiting.
constexpr Duration kSpinTime = 100us;

}  // namespace

bool Baton::take_as_visitor(const std::stop_token& stop) {
  if (try_take(true)) return true;
  ++visitors_;
  const bool taken = spin_for_it(true) || sleep_for_it(true, stop);
  --visitors_;
  return taken;
}

void Baton::take_after_visitors() {
  if (try_take(false) || spin_for_it(false)) return;
  reserved_ = true;
  sleep_for_it(false, {});
  reserved_ = false;
}

// A sleeper counts itself before it tries, so either it finds the baton or this finds the sleeper.
void Baton::give() {
  held_ = false;
  if (sleepers_ == 0) return;
  const std::lock_guard lock(mutex_);
  given_.notify_all();
}

bool Baton::try_take(bool visitor) {
  if (visitor ? reserved_.load() : is_wanted() && !reserved_) return false;
  if (held_ || held_.exchange(true)) return false;
  holders_core_.store(::sched_getcpu(), std::memory_order_relaxed);
  return true;
}

bool Baton::spin_for_it(bool visitor) {
  const Time end = std::chrono::steady_clock::now() + kSpinTime;
  while (std::chrono::steady_clock::now() < end) {
    if (try_take(visitor)) return true;
    if (visitor && visitors_ > 2) break;
    // Spinning on the holder's own core would only keep it from finishing.
    if (held_ && holders_core_.load(std::memory_order_relaxed) == ::sched_getcpu()) break;
  }
  return false;
}

bool Baton::sleep_for_it(bool visitor, const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  ++sleepers_;
  const bool taken = given_.wait(lock, stop, [&] { return try_take(visitor); });
  --sleepers_;
  return taken;
}

}  // namespace tierswap
