// One direction of a link or a disk. What goes through it takes its turn, first come first served.
#pragma once

#include <algorithm>

#include "base/units.h"

namespace tierswap::sim {

struct Bandwidth {
  // When bytes that are offered now will be through.
  Time pass(Time now, uint64_t bytes) {
    passed_bytes += bytes;
    busy_until = std::max(busy_until, now);
    if (bytes_per_second > 0) busy_until += time_to_move(bytes, bytes_per_second);
    return busy_until;
  }

  uint64_t bytes_per_second = 0;  // 0 for no limit.
  uint64_t passed_bytes = 0;
  Time busy_until;
};

}  // namespace tierswap::sim
