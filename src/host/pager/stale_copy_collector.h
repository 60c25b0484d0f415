// Frees the stored copies that nobody will read: those of pages that the guest has freed, those of
// an earlier guest, and those of resident pages that may have changed. It belongs to one pager, on
// that pager's loop.
//
// It only returns space. A page's saved bit has already settled what the page reads as, so no guest
// waits for this work, and a crash may interrupt it anywhere.
#pragma once

#include <set>

#include "host/pager/frames.h"
#include "io/signal.h"

namespace tierswap {

// Frees pages that nothing else changes, however long the pool is away.
Task<> free_until_done(Loop& loop, SwapSpace& space, PageRange pages);

class StaleCopyCollector {
 public:
  StaleCopyCollector(Loop& loop, const GuestMemory& memory, SwapSpace& space,
                     const Backpressure& backpressure, Frames& frames);

  // Queues these pages to be checked for stale copies.
  void check(PageRange pages);
  void check_page(PageNo page);
  // For a new pager. An earlier guest may have been larger, so this includes pages beyond this one.
  void check_all();
  bool has_work() const { return !chunks_.empty() || !postponed_.empty() || tasks_.size() > 1; }

 private:
  bool has_stale_copy(PageNo page) const;
  Task<> run();
  Task<> check_in_slices();
  Task<> free_beyond_guest();
  void scan(uint32_t chunk);
  Task<> free(PageRange pages);

  Loop& loop_;
  const GuestMemory& memory_;
  SwapSpace& space_;
  const Backpressure& backpressure_;
  Frames& frames_;
  std::set<uint32_t> chunks_;     // Waiting to be scanned.
  std::set<uint32_t> postponed_;  // Have stale copies that need an unreachable pool.
  Signal work_;
  Scope tasks_;
};

}  // namespace tierswap
