// The tuning constants of the helpers that are built on the event loop.
#pragma once

#include "base/units.h"

namespace tierswap::tuning {

// Long work keeps the loop for at least this long between yields. A larger value delays page
// faults; a smaller one spends more of the loop's time on yielding.
constexpr Duration kMinWorkSlice = 5us;

// A no-progress timeout lasts at least this long, so a write whose deadline has already passed does
// not spin on the loop while it waits.
constexpr Duration kMinNoProgressTimeout = 1ms;
// A process whose timers have not run for this long was paused, and its no-progress timeouts start
// again. A smaller value would take a busy loop for a pause, and delay refusals.
constexpr Duration kProcessPauseThreshold = 1s;

}  // namespace tierswap::tuning
