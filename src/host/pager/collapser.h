// Makes a huge page of each whole range that the guest has used nearly all of since it was last
// unmapped. Such a range has next to nothing to evict, so keeping it whole costs no misses. The
// tracker splits it again whenever it wants to know which of its pages are in use.
//
// It belongs to one pager, on that pager's loop. Collapsing runs on a worker.
#pragma once

#include "format/status.pb.h"
#include "host/pager/frames.h"
#include "io/worker_scope.h"

namespace tierswap {

class Collapser {
 public:
  Collapser(Loop& loop, WorkerScope& workers, GuestMemory& memory, Frames& frames,
            const Backpressure& backpressure)
      : loop_(loop),
        workers_(workers),
        memory_(memory),
        frames_(frames),
        backpressure_(backpressure) {}

  void start();
  void describe(pb::GuestMemoryStatus& status) const;

 private:
  Task<> run();
  bool would_last() const;
  Task<> consider(PageRange range);

  Loop& loop_;
  WorkerScope& workers_;
  GuestMemory& memory_;
  Frames& frames_;
  const Backpressure& backpressure_;
  double arrivals_per_second_ = 0;
  Result<> last_result_;
  Duration pause_after_failure_{};
  Scope tasks_;
};

}  // namespace tierswap
