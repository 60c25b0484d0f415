// Decides how many victims one guest's evictor should choose now. It belongs to that evictor, and
// does no I/O. The Headroom says how many frames should be vacant, and the EvictionWindow how many
// evictions may be in flight.
#pragma once

#include "host/pager/frames.h"
#include "host/pager/tuning.h"

namespace tierswap {

// How many frames a guest should have vacant. With too few, a fault waits for a commit; each one
// more is a page that the guest could have kept. So it follows the largest recent burst of demand.
class Headroom {
 public:
  // A burst is all the demand during one swap-out, which under overload is a long time.
  void on_frame_taken(Time when, Duration swap_out);

  // Watermarks: eviction starts below `low` and goes on to `high`, so that it works in batches.
  uint32_t low(uint32_t max_frames) const;
  uint32_t high(uint32_t max_frames) const;

 private:
  double burst_ = 0;
  double peak_ = 0;
  Time last_;
};

// How many of one guest's evictions may be in flight. It works like TCP's congestion window. While
// it is full it widens, at first in proportion to its size, and by a fixed step once a swap-out has
// been slow. Slow swap-outs halve it. So under overload the guests' windows become equal, and no
// swap-out waits long.
class EvictionWindow {
 public:
  void on_victims_chosen(Time now, uint32_t in_flight);
  void on_swap_out(size_t pages, Duration took);

  uint32_t pages() const { return static_cast<uint32_t>(pages_); }
  // At least two batches take turns, so that one is saved while another is prepared.
  uint32_t batch() const { return std::min(pages() / 2, tuning::kMaxEvictionBatchPages); }
  Duration typical_swap_out() const { return typical_; }

 private:
  double pages_ = tuning::kFirstEvictionWindowPages;
  bool is_full_ = false;
  bool was_slow_ = false;
  Time last_full_;
  Duration typical_{};  // A moving average.
};

class EvictionThrottle {
 public:
  // The smallest quota, in pages, that lets a guest of this size be held to this limit.
  static uint64_t min_quota(uint32_t pages, uint32_t resident_limit);

  EvictionThrottle(const Frames& frames, const Backpressure& backpressure, const SwapSpace& space)
      : frames_(frames), backpressure_(backpressure), space_(space) {}

  void on_frame_taken(Time when) { headroom_.on_frame_taken(when, typical_swap_out()); }
  void set_frames_awaited(uint32_t pages) { awaited_ = pages; }
  void on_victims_chosen(Time now, uint32_t victims) { window_.on_victims_chosen(now, victims); }
  void on_swap_out(size_t pages, Duration took) { window_.on_swap_out(pages, took); }

  // How many to choose in addition to the `victims` that are in flight, and perhaps stalled.
  uint32_t victims_wanted(uint32_t victims, bool stalled) const;
  // More are wanted urgently once fewer frames than this are vacant.
  int64_t low_watermark(uint32_t victims) const;
  // Evictions count as stalled once none has vacated a frame for this long.
  Duration stall_timeout() const;

  int64_t headroom() const { return headroom_.high(max_spare() / 2); }
  uint32_t batch() const { return window_.batch(); }
  Duration typical_swap_out() const { return window_.typical_swap_out(); }

 private:
  uint32_t max_spare() const;  // Vacant frames and victims together.

  const Frames& frames_;
  const Backpressure& backpressure_;
  const SwapSpace& space_;
  uint32_t awaited_ = 0;
  Headroom headroom_;
  EvictionWindow window_;
};

}  // namespace tierswap
