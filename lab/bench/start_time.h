// The moment at which the parts of a benchmark start, each on a machine of its own.
#pragma once

#include <filesystem>
#include <functional>
#include <string>

#include "base/result.h"
#include "base/units.h"

namespace tierswap {

inline constexpr const char* kCueHelp =
    "Once ready, also wait until this file exists. A part that is then late starts at once";

Time on_own_clock(uint64_t unix_time);

// With a `cue`, it waits for that file too. Without one, it fails if the start has passed. It also
// fails once `progress` returns false.
Result<> sleep_until_start(Time start, const std::filesystem::path& cue, const std::string& part,
                           const std::function<bool(const std::string&)>& progress);

}  // namespace tierswap
