// What this machine charges for the bare steps that swapping is made of, with none of our logic in
// between. Our latencies are judged as multiples of these.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/histogram.h"
#include "base/result.h"

namespace tierswap {

struct FloorRow {
  std::string key;  // For JSON.
  std::string title;
  Result<Histogram> times;  // A step that this machine cannot take says why.
};

// Takes a few seconds, forks, and writes a scratch file in `folder`.
std::vector<FloorRow> measure_floor(const std::filesystem::path& folder);

std::string floor_table(const std::vector<FloorRow>& rows);
std::string floor_json(const std::vector<FloorRow>& rows);

}  // namespace tierswap
