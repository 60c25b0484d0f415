// Limits the evictions that all of a host's memory guests have in flight, which bounds the memory
// that they take and the time for which each one queues. The shard owns it, and only the shard's
// loop may use it.
//
// A guest may have as many in flight as the host has room left for, which is the dynamic threshold
// of a switch's shared buffer. So busy guests end up with equal shares, and one more share stays
// free for a guest that has been calm. No time is measured, so a slow disk narrows nothing.
#pragma once

#include <algorithm>

#include "host/swap/tuning.h"

namespace tierswap {

class EvictionWindow {
 public:
  void on_begun(uint32_t pages) { room_ -= pages; }
  void on_ended(uint32_t pages) { room_ += pages; }

  // The most that one guest may have in flight now. It is never zero, so no guest depends on the
  // end of another's evictions.
  uint32_t share() const { return std::max(room_, tuning::kMinEvictionSharePages); }

 private:
  int64_t room_ = tuning::kEvictionWindowPages;
};

}  // namespace tierswap
