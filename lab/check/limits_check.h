// Checks a node's status against its limits: grants within capacity, VMs within their quotas, and
// tiers within their sizes. Each function returns the limits that are exceeded.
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
