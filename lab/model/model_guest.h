// Pages a scripted guest with a policy's own resident set and prefetcher, and no I/O.
#pragma once

#include "host/placement/policy.h"
#include "model/script.h"
#include "model/swap_log.h"

namespace tierswap {

// A prefetch takes time, so a guest that overtakes one still faults.
SwapLog page_guest(const Script& script, Policy& policy, bool accessed_bits);

// With the fewest faults that are possible without prefetching (Belady's rule).
SwapLog page_guest_optimally(const Script& script);

}  // namespace tierswap
