#include "host/lease/lease.h"

#include "base/deferred.h"
#include "base/rare_path.h"
#include "host/lease/tuning.h"

namespace tierswap {

void Lease::renew(BootTime asked_at) {
  asked_at_ = std::max(asked_at_.load(), asked_at);
  if (!is_younger_than(tuning::kLeaseTerm)) return;
  is_waived_ = false;
  renewed_.notify();
}

void Lease::waive() {
  is_waived_ = true;
  renewed_.notify();
}

bool Lease::is_held() const { return is_waived_ || is_younger_than(tuning::kLeaseTerm); }

bool Lease::needs_renewal() const { return !is_younger_than(tuning::kLeaseRenewalAge); }

Task<> Lease::await_held() {
  ++waiters_;
  const Deferred leave([this] { --waiters_; });
  while (!is_held()) {
    rare_path<"host: a client waits for the lease">();
    co_await renewed_.wait();
  }
}

// LEASE_ENDS_BEFORE_THE_FIRST_HEAD
Task<> outlast_lease(Loop& loop) {
  const BootTime end = loop.boot_time() + tuning::kLeaseSuccessorWait;
  while (loop.boot_time() < end) co_await loop.sleep(end - loop.boot_time());
}

}  // namespace tierswap
