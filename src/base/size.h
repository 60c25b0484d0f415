// Parses and prints sizes with binary suffixes.
#pragma once

#include <string>
#include <string_view>

#include "base/result.h"

namespace tierswap {

// Accepts plain bytes, or a whole number with KiB, MiB, GiB or TiB (also K, M, G, T).
Result<uint64_t> parse_size(std::string_view text);

// Rounded, for display only: "1.5 GiB".
std::string format_size(uint64_t bytes);

}  // namespace tierswap
