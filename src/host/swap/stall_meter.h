// Tells whether a guest is stalled, and for lack of what. Each VM has one, and only the shard's
// loop may use it.
//
// A guest is stalled while it has been waiting for some time and still is. So one long wait does
// not count, and the verdict ends within seconds of the waits. The meter needs no timer.
#pragma once

#include <array>

#include "base/units.h"
#include "format/status.pb.h"

namespace tierswap {

class StallMeter {
 public:
  // Waits that overlap count for no more than the time that has passed.
  void add(pb::StallCause cause, Duration waited, Time now);
  void on_page_swapped() { ++recent_pages_; }  // In or out.
  // The cause of most of the recent waiting, or NOT_STALLED. Speed is not what a guest lacks if it
  // is served a great many pages.
  pb::StallCause verdict(Time now) const;

 private:
  void advance(Time now);

  // Moving averages of the share of time spent waiting, as they were at `updated_`.
  std::array<double, pb::StallCause_ARRAYSIZE> recent_{};
  double sustained_ = 0;
  double recent_pages_ = 0;  // A sum that fades like `recent_`.
  Time updated_;
  Time counted_until_;
};

}  // namespace tierswap
