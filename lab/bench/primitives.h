// Measures the bare steps that swapping is made of on this machine: a userfaultfd fault, a durable
// write and a loopback round trip. They are the lower bounds against which tierswap's latencies are
// compared.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/histogram.h"
#include "base/result.h"

namespace tierswap {

struct PrimitiveRow {
  std::string key;  // For JSON.
  std::string title;
  Result<Histogram> times;  // A step that this machine cannot take says why.
};

// Takes a few seconds, forks, and writes a scratch file in `folder`.
std::vector<PrimitiveRow> measure_primitives(const std::filesystem::path& folder);

std::string primitives_table(const std::vector<PrimitiveRow>& rows);
std::string primitives_json(const std::vector<PrimitiveRow>& rows);

}  // namespace tierswap
