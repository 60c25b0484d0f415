// Learns from the kernel which pages a guest uses. For each range that the policy asks about, it
// reads which pages are mapped, and then has the guest unmap them. A page that is mapped at the
// next visit has been touched in between. That touch costs the guest a minor fault, so the policy
// asks only as fast as pages come in, and hot pages are mostly left mapped.
// It belongs to one pager, on that pager's loop.
#pragma once

#include "host/pager/frames.h"
#include "host/pager/unmap_backoff.h"
#include "host/placement/prefetch_price.h"
#include "io/signal.h"
#include "io/worker_scope.h"

namespace tierswap {

class AccessTracker {
 public:
  AccessTracker(Loop& loop, WorkerScope& workers, GuestMemory& memory, Frames& frames,
                PrefetchPrice& prefetch_price)
      : loop_(loop),
        workers_(workers),
        memory_(memory),
        frames_(frames),
        prefetch_price_(prefetch_price),
        due_(loop) {
    tasks_.spawn(scan_loop());
  }

  // Call it after pages have become resident.
  void check() {
    if (is_due()) due_.notify();
  }

 private:
  bool is_due() const;
  Task<> scan_loop();

  Loop& loop_;
  WorkerScope& workers_;
  GuestMemory& memory_;
  Frames& frames_;
  PrefetchPrice& prefetch_price_;
  UnmapBackoff backoff_{frames_.pages(),
                        [this](PageNo page) { return frames_.state(page) == PageState::resident; }};
  Signal due_;
  Scope tasks_;
};

}  // namespace tierswap
