// Learns from the kernel which pages a guest uses. For each range that the policy asks about, it
// reads which pages are mapped, and then has the guest unmap them. A page that is mapped at the
// next visit has been touched in between. That touch costs the guest a minor fault, so the policy
// asks only as fast as pages come in. It belongs to one pager, on that pager's loop.
#pragma once

#include "host/pager/frames.h"
#include "io/signal.h"
#include "io/worker_scope.h"

namespace tierswap {

class AccessTracker {
 public:
  AccessTracker(Loop& loop, WorkerScope& workers, GuestMemory& memory, Frames& frames)
      : workers_(workers), memory_(memory), frames_(frames), due_(loop) {
    tasks_.spawn(scan_loop());
  }

  // Call it after pages have become resident.
  void check() {
    if (is_due()) due_.notify();
  }

 private:
  bool is_due() const;
  Task<> scan_loop();

  WorkerScope& workers_;
  GuestMemory& memory_;
  Frames& frames_;
  Signal due_;
  Scope tasks_;
};

}  // namespace tierswap
