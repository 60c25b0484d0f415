// The first step of a host daemon. It takes tens of milliseconds, for which at a reload no guest
// waits.
#pragma once

#include "host/config/host_config.h"

namespace tierswap {

// Chooses the search for pins, and logs it. A daemon that has none replaces no daemon that has
// paged guests, since they would outgrow their limits. Only a local cluster may waive the search.
Result<> choose_pin_search(const HostConfig& config, bool replaces, bool may_lose_pinned_stores);

}  // namespace tierswap
