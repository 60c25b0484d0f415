// What the benchmarks' JSON files have in common.
#pragma once

#include <nlohmann/json.hpp>

#include "base/histogram.h"

namespace tierswap {

using Json = nlohmann::ordered_json;

// The count, and the percentiles in microseconds.
Json percentiles(const Histogram& times);

}  // namespace tierswap
