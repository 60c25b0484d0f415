// The baseline: least recently used in the guest and in every tier, and nothing else. It keeps no
// copy of a resident page, prefetches nothing and promotes nothing.
#pragma once

#include "host/placement/policy.h"

namespace tierswap {

std::unique_ptr<Policy> make_naive_policy();

}  // namespace tierswap
