// A small guest that swaps by the clock, and checks all that it reads. It has old pages, which it
// reads and overwrites at a steady rate, and new ones, which it swaps out in a storm. No page ever
// has two requests under way, so each has one right answer.
#pragma once

#include "base/histogram.h"
#include "host/shard/shard.h"
#include "io/signal.h"
#include "sim/content_id.h"

namespace tierswap::sim {

// What a group of guests has seen.
struct GuestStats {
  Histogram swap_outs;
  Histogram faults;
  Histogram pool_faults;  // Those for a page that was in the pool.
  uint64_t refused = 0;
};

class PacedGuest {
 public:
  PacedGuest(Loop& loop, Random& random, Shard& shard, SwapSpace& space, uint32_t old_pages,
             GuestStats& seen);

  Task<> fill();
  // Swaps one page in and one out, this often, until `stop` is set.
  Task<> work(double per_second, const bool& stop);
  // Swaps out each new page at its time, or as soon after as the earlier ones allow.
  Task<> storm(Duration length);
  Task<> read_everything();

  uint32_t pages() const { return contents_.size(); }
  bool storms() const { return pages() > old_pages_; }
  Duration lateness() const { return lateness_; }  // The most that its storm fell behind.

 private:
  Task<> write(PageNo page);
  Task<> write_in_storm(PageNo page);
  Task<> read(PageNo page);

  Loop& loop_;
  Random& random_;
  Shard& shard_;
  SwapSpace& space_;
  const uint32_t old_pages_;
  GuestStats& seen_;
  std::vector<ContentId> contents_;
  uint32_t in_flight_ = 0;
  Duration lateness_{};
  Signal landed_;
  Scope scope_;
};

}  // namespace tierswap::sim
