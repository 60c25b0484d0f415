// A limit on memory that others enforce, and that a paged guest shares with whatever else is under
// it, as in a cgroup or on a NUMA node. It is a plain value. Sizes are in pages.
#pragma once

#include <cmath>
#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include "base/result.h"

namespace tierswap {

struct Enclosure {
  int64_t part_of(int64_t pages) const { return std::llround(static_cast<double>(pages) * part); }

  std::string name;   // It begins with the name of any enclosure around it.
  int64_t limit = 0;  // Less a reserve.
  int64_t used = 0;   // With the guests' own pages, and without what the kernel can drop.
  int64_t limit_for_loans = INT64_MAX;  // Where they must leave more than entitlements do.
  double part = 1;                      // Of this guest's RAM, what must lie within it.
};

// Finds the enclosures that one guest is in now. It runs on any thread, and may outlive the guest.
using EnclosureFinder = std::function<Result<std::vector<Enclosure>>()>;

}  // namespace tierswap
