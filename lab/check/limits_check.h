// Judges what a node says of itself: no grant beyond capacity, no VM beyond its quota, and no tier
// beyond its size. Each function returns the limits that are broken.
#pragma once

#include <string>
#include <vector>

#include "format/status.pb.h"

namespace tierswap {

struct Overrun {
  std::string what;
  uint64_t bytes = 0;
  uint64_t limit = 0;
};

std::vector<Overrun> check_limits(const pb::HostStatus& host);
std::vector<Overrun> check_limits(const pb::PoolNodeStatus& node);

}  // namespace tierswap
