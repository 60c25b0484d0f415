// A host daemon's assurance that no daemon on another machine serves in its place yet. The shard
// owns it, and only the shard's loop may use it, except where noted. A new process has none.
//
// Whoever learns that etcd or a quorum of the pool still accepts this daemon's epoch renews it. A
// successor first makes both refuse that epoch, and then calls outlast_lease(). So while a lease is
// held, no successor has served. lab/spec/lease.pml checks that.
//
// A swap disk answers a request only if the lease has held at some moment since that arrived. A
// memory guest needs no lease.
#pragma once

#include <atomic>

#include "io/signal.h"

namespace tierswap {

class Lease {
 public:
  explicit Lease(Loop& loop) : loop_(loop), renewed_(loop) {}

  // `asked_at` is from before the question was sent, since the answer may have been held up.
  void renew(BootTime asked_at);
  // By an operator's order. It then counts as held until a renewal takes effect.
  void waive();

  bool is_held() const;  // Any thread may call it.
  // Whether answers that come anyway have been missing for so long that one should be asked for.
  bool needs_renewal() const;

  Task<> await_held();
  bool is_awaited() const { return waiters_ > 0 && !is_held(); }

 private:
  bool is_younger_than(Duration age) const { return loop_.boot_time() < asked_at_.load() + age; }

  Loop& loop_;
  std::atomic<BootTime> asked_at_ = BootTime::min();
  std::atomic<bool> is_waived_ = false;
  size_t waiters_ = 0;
  Signal renewed_;
};

// Returns once every lease that was renewed before the call has run out.
Task<> outlast_lease(Loop& loop);

}  // namespace tierswap
