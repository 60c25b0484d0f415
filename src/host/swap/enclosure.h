// A limit on memory that others enforce, and that a paged guest shares with whatever else is under
// it, as in a cgroup. It is a plain value. Sizes are in pages.
#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include "base/result.h"

namespace tierswap {

struct Enclosure {
  std::string name;   // It begins with the name of any enclosure around it.
  int64_t limit = 0;  // Less a reserve.
  int64_t used = 0;   // With the guests' own pages, and without what the kernel can drop.
  int64_t limit_for_loans = INT64_MAX;  // Where they must leave more than entitlements do.
  bool is_complete = true;              // Otherwise loans may have to leave more than that.
};

// Finds the enclosures that one guest is in now. It runs on any thread, and may outlive the guest.
using EnclosureFinder = std::function<Result<std::vector<Enclosure>>()>;

}  // namespace tierswap
