#include "host/pager/access_tracker.h"

#include <algorithm>

namespace tierswap {

// A guest that is far from having to evict, or is growing into a loan, is spared the minor faults.
bool AccessTracker::is_due() const {
  return frames_.limit() < frames_.pages() && frames_.held() > frames_.limit() / 2 &&
         !frames_.refaults().is_growing() && frames_.resident_set().wants_scan();
}

// Reading a page table takes a lock of the guest's, so it is left to a worker.
Task<> AccessTracker::scan_loop() {
  for (;;) {
    while (!is_due()) co_await due_.wait();
    const PageRange pages = frames_.resident_set().next_scan();
    std::vector<bool> mapped;
    const bool is_huge = frames_.huge_ranges().is_huge(pages.first);
    const Time began = loop_.now();
    co_await workers_.offload([&] { mapped = memory_.mapped(pages); });
    prefetch_price_.note_work(pages.count, loop_.now() - began);
    const UnmapBackoff::Scan scan = backoff_.scan(pages, mapped, is_huge);
    frames_.refaults().on_scan(scan.newly_mapped);
    frames_.resident_set().on_scanned(pages, scan.used);
    if (scan.to_unmap.empty()) {
      if (is_huge) memory_.unmap({&pages, 1});  // One fault will show that it is still in use.
      continue;
    }
    if (is_huge) {
      const PageRange range = frames_.huge_ranges().range_around(pages.first);
      co_await workers_.offload([&] { memory_.split(range); });
    }
    frames_.huge_ranges().on_split(pages.first);
    memory_.unmap(scan.to_unmap);
  }
}

}  // namespace tierswap
