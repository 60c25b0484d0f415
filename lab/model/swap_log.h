// What one guest's paging asks of its host, in order of time.
#pragma once

#include <algorithm>
#include <vector>

#include "base/ids.h"
#include "base/units.h"

namespace tierswap {

struct Swap {
  // A minor fault maps a page again that the pager had unmapped to see whether it is used.
  enum class Kind : uint8_t {
    minor,
    first_touch,
    demand,
    prefetch,
    prefetch_used,  // The first access to a prefetched page. It asks nothing of the host.
    out_changed,
    out_unchanged,
    free
  };

  Duration time{};
  PageNo page = 0;
  Kind kind = Kind::first_touch;

  bool is_fault() const { return kind == Kind::first_touch || kind == Kind::demand; }
};

using SwapLog = std::vector<Swap>;

inline uint64_t count_faults(const SwapLog& log) {
  return std::ranges::count_if(log, &Swap::is_fault);
}

}  // namespace tierswap
