// Models the paging of one guest, with a policy's real resident set and prefetcher but no I/O.
#pragma once

#include "host/placement/policy.h"
#include "model/access_schedule.h"
#include "model/swap_log.h"

namespace tierswap {

// See host/pager/access_tracker.h.
enum class Tracking : uint8_t { unmapping, accessed_bits };

// A prefetch takes time, so a guest that overtakes one still faults.
SwapLog page_guest(const AccessSchedule& schedule, Policy& policy,
                   Tracking tracking = Tracking::unmapping);

// With the fewest faults that are possible without prefetching (Belady's rule).
SwapLog page_guest_optimally(const AccessSchedule& schedule);

}  // namespace tierswap
