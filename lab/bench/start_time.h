// The moment at which the parts of a benchmark start, each on a machine of its own.
#pragma once

#include <functional>
#include <string>

#include "base/result.h"
#include "base/units.h"

namespace tierswap {

Time on_own_clock(uint64_t unix_time);

// Fails if the start has passed, or once `progress` returns false.
Result<> sleep_until_start(Time start, const std::string& part,
                           const std::function<bool(const std::string&)>& progress);

}  // namespace tierswap
