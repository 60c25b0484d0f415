// How many victims one guest's evictor should choose now. The headroom says how many frames should
// be vacant, the window how many may be on their way, and the shard's backlog whose turn it is.
#pragma once

#include "host/pager/frames.h"
#include "host/pager/headroom.h"
#include "host/pager/window.h"

namespace tierswap {

class EvictionThrottle {
 public:
  // The least quota, in pages, with which such a guest can be evicted from.
  static uint64_t least_quota(uint32_t pages, uint32_t resident_limit);

  EvictionThrottle(const Paging& paging, const Frames& frames);

  void on_frame_wanted();
  void on_swap_out(Duration took) { window_.on_swap_out(took); }

  // Beside `victims` that are on their way, and perhaps stuck.
  uint32_t victims_wanted(uint32_t victims, bool stuck) const;
  // The most that the shard would take on.
  uint32_t victims_admitted(double room_in_backlog) const;
  // Victims are stuck once no frame has come of them for this long.
  Duration patience() const;

  uint32_t batch() const { return window_.batch(); }
  Duration typical_swap_out() const { return window_.typical_swap_out(); }

 private:
  const Paging& paging_;
  const Frames& frames_;
  uint32_t most_away_;  // Vacant frames and victims together.
  Headroom headroom_;
  Window window_;
};

}  // namespace tierswap
