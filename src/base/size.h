// Parses and prints sizes with binary suffixes.
#pragma once

#include <string>
#include <string_view>

#include "base/result.h"

namespace tierswap {

// Accepts plain bytes, or a number with KiB, MiB, GiB or TiB (also K or Ki, and so on) in any case.
// A fraction of a MiB or more is rounded to whole pages.
Result<uint64_t> parse_size(std::string_view text);

// The same, but it refuses a bare number that is so small that it was probably meant in MiB.
Result<uint64_t> parse_memory_size(std::string_view text);

// Rounded, for display only: "1.5 GiB".
std::string format_size(uint64_t bytes);

}  // namespace tierswap
