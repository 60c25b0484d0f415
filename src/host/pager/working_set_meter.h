// Estimates how little memory a paged guest could do with, from a sample of its pages. Refault
// distances cannot tell that of a guest which misses nothing. The guest's AccessTracker owns it,
// and tells it of every scan. It does no I/O. See journal/3082.
#pragma once

#include "base/ids.h"
#include "host/placement/touch_curve.h"

namespace tierswap {

class WorkingSetMeter {
 public:
  explicit WorkingSetMeter(uint32_t pages);

  // They never change, since a huge page that is split for one may stay so. Each is within a block.
  const std::vector<PageRange>& pieces() const { return pieces_; }

  void on_scan(PageRange pages, const std::vector<bool>& touched);
  // Call the first just after each piece has been scanned, and the second after each has been read
  // at that one of TouchCurve::kAges.
  void begin_window();
  void end_step(size_t step);

  // None until the guest has been watched for long enough.
  std::optional<uint32_t> needed_pages() const { return needed_pages_; }

 private:
  std::vector<PageRange> pieces_;
  std::vector<bool> is_touched_;  // In this window, for the pages of one piece after another.
  bool has_seen_a_touch_ = false;
  double idle_pages_ = 0;  // At the last step.
  TouchCurve curve_;
  std::optional<uint32_t> needed_pages_;
};

}  // namespace tierswap
