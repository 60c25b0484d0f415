// Decides how many victims one guest's evictor should choose now. It belongs to that evictor, and
// does no I/O. The Headroom says how many frames should be vacant, and the host's EvictionWindow
// how many evictions may be in flight.
#pragma once

#include "host/pager/frames.h"
#include "host/pager/tuning.h"

namespace tierswap {

// How many frames a guest should have vacant. With too few, a fault waits for a commit; each one
// more is a page that the guest could have kept. So it follows the largest recent burst of demand.
// A guest that grows would lose those pages a moment later anyway, so it gets far more.
class Headroom {
 public:
  // A burst is all the demand during one swap-out, which under overload is a long time.
  // `first_touches` counts all the pages so far that have arrived with nothing stored.
  void on_frame_taken(Time when, Duration swap_out, uint64_t first_touches);

  // Watermarks: eviction starts below `low` and goes on to `high`, so that it works in batches.
  uint32_t low(uint32_t max_frames) const;
  uint32_t high(uint32_t max_frames) const;

 private:
  double burst_ = 0;
  double peak_ = 0;
  double growth_ = 0;  // A fading sum of the first touches.
  uint64_t first_touches_ = 0;
  Time last_;
  bool is_slow_ = false;  // Whether swap-outs are.
};

class EvictionThrottle {
 public:
  // The smallest quota, in pages, that lets a guest of this size be held to this limit.
  static uint64_t min_quota(uint32_t pages, uint32_t resident_limit);

  EvictionThrottle(const Frames& frames, const MemoryBackend& backend)
      : frames_(frames),
        backpressure_(backend.backpressure),
        space_(backend.space),
        window_(backend.window) {}
  EvictionThrottle(const EvictionThrottle&) = delete;
  ~EvictionThrottle() { window_.on_ended(victims_); }

  void on_frame_taken(Time when) {
    headroom_.on_frame_taken(when, typical_swap_out(), frames_.first_touches());
  }
  void set_frames_awaited(uint32_t pages) { awaited_ = pages; }
  void on_victims_chosen(uint32_t pages);
  void on_swap_out(Duration took);
  void on_eviction_ended();

  uint32_t victims() const { return victims_; }  // Those in flight.
  // How many to choose in addition to those in flight, which are perhaps stalled.
  uint32_t victims_wanted(bool stalled) const;
  // More are wanted urgently once fewer frames than this are vacant.
  int64_t low_watermark() const;
  // Evictions count as stalled once none has vacated a frame for this long.
  Duration stall_timeout() const;

  int64_t headroom() const { return headroom_.high(max_spare() / 2); }
  uint32_t max_stream_window() const;
  // A batch may overshoot the guest's share. Smaller ones would cost most just when cores are
  // short.
  uint32_t batch() const {
    return std::clamp(window_.share(), tuning::kMinEvictionBatchPages,
                      tuning::kMaxEvictionBatchPages);
  }
  Duration typical_swap_out() const { return typical_swap_out_; }

 private:
  int64_t quota_slack() const;
  uint32_t max_spare() const;  // Vacant frames and victims together.

  const Frames& frames_;
  const Backpressure& backpressure_;
  const SwapSpace& space_;
  EvictionWindow& window_;
  uint32_t victims_ = 0;
  uint32_t awaited_ = 0;
  Headroom headroom_;
  Duration typical_swap_out_{};  // A moving average.
};

}  // namespace tierswap
