// Learns from the kernel which pages a guest uses. For each block that the policy asks about, it
// reads which pages have been touched, and then resets that in one of two ways. It belongs to one
// pager, on that pager's loop.
//
// - The guest unmaps the block. The next touch of each page then costs it a minor fault, so the
//   policy asks only as fast as pages come in.
// - Where the kernel offers accessed bits, a block that is in use is marked idle instead, which
//   costs no faults. Other blocks are still unmapped: few of their pages will be touched, and the
//   rest can then be evicted without interrupting the guest's processors.
//
// Once an hour it also scans a sample of the memory, and then follows it, to estimate the working
// set.
#pragma once

#include "host/pager/frames.h"
#include "host/pager/working_set_meter.h"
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
    if (!meter_.pieces().empty()) tasks_.spawn(sample_loop());
  }

  // Call it after pages have become resident.
  void check() {
    if (is_due()) due_.notify();
  }

  // Lowers the working set of a guest that misses next to nothing to what it needs.
  void describe(pb::GuestMemoryStatus& status) const;

 private:
  bool is_due() const;
  Task<> scan_loop();
  Task<> sample_loop();
  Task<> scan(PageRange pages);
  Task<std::vector<bool>> read(PageRange pages);

  Loop& loop_;
  WorkerScope& workers_;
  GuestMemory& memory_;
  Frames& frames_;
  PrefetchPrice& prefetch_price_;
  WorkingSetMeter meter_{frames_.pages()};
  Signal due_;
  Scope tasks_;
};

}  // namespace tierswap
