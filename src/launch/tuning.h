// The tuning constants of starting a guest.
#pragma once

#include "io/retry.h"

namespace tierswap::tuning {

// Between requests to a host daemon that is down, recovering or overloaded. There is no last
// attempt, because its running guests wait for it without a limit too.
constexpr RetryPolicy kLaunchRetry{.delay = 20ms, .max_delay = 1s};

// A wait that is longer than this is explained on stderr. A boot storm's waits are shorter.
constexpr Duration kLaunchPatience = 10s;

}  // namespace tierswap::tuning
