// What a prefetch costs one guest's host, as a share of what a fault costs. A page is worth
// fetching if its chance of being used is higher than that.
//
// The price follows the time that work on the guest's pages has lately taken. Loads show a busy
// disk or pool. Scans show a lack of cores, since each waits for a worker and then for the loop.
// Faults cause both, so the price falls again although nothing is being prefetched.
//
// Any thread may use it. Of two samples that come at once, one may be lost.
#pragma once

#include <atomic>

#include "base/units.h"

namespace tierswap {

class PrefetchPrice {
 public:
  // A prefetched page is read, pushes out another page and may be evicted unused, all as after a
  // fault. So it is far from free even on an idle host.
  static constexpr float kLowest = 0.5;

  // These pages were loaded or scanned together.
  void note_work(size_t pages, Duration took);
  float get() const;

 private:
  std::atomic<float> work_seconds_ = 0;  // A moving average over the pages.
};

}  // namespace tierswap
