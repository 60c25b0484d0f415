// Watches one unpaged guest for some time, in windows of an hour, ten minutes and a minute. Each
// guest has a thread of its own.
#pragma once

#include <sys/types.h>

#include <stop_token>
#include <string>

#include "host/placement/touch_curve.h"

namespace tierswap {

struct WatchedGuest {
  std::string name;
  std::string uuid;
  pid_t pid = 0;
  uint64_t ram_bytes = 0;  // By its command line, until the watch has begun.
  uint64_t resident_bytes = 0;
  TouchCurve curve{0};
  std::string obstacle{};                 // Why it was not watched, or a window ended early.
  std::vector<uint64_t> device_blocks{};  // See ram_among().
  Duration watched{};
  bool is_cut_short = false;  // So it may have missed the work that it was meant to see.
};

// It returns early if it is asked to, or if the guest can no longer be watched.
void watch(WatchedGuest& guest, Duration time, const std::stop_token& stop);

}  // namespace tierswap
