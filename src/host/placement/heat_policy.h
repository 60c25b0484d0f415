// The default policy. Each of its parts learns from the guest or the VM that it serves, so there
// is nothing to tune. README.md describes them together.
#pragma once

#include "host/placement/policy.h"

namespace tierswap {

std::unique_ptr<Policy> make_heat_policy();

}  // namespace tierswap
