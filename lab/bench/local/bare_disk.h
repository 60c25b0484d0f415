// What a disk does with no pool node in the way. Each file gets a thread that overwrites it in
// order, past the page cache, and syncs after each 16 MiB. The caller's thread reads meanwhile.
#pragma once

#include <filesystem>
#include <vector>

#include "base/histogram.h"
#include "base/result.h"

namespace tierswap {

inline constexpr Duration kProbeInterval = 500us;  // From the end of one read to the next.

struct BareFigures {
  double bytes_per_second = 0;  // Of all writers.
  Histogram reads;
};

// The files must be equally long. `write_bytes` is of one system call, and divides 16 MiB.
Result<BareFigures> measure_bare_disk(const std::vector<std::filesystem::path>& files,
                                      uint64_t write_bytes, Duration length);

// The bytes a second that the folder's disk takes now, by a burst that is too short to tire it.
Result<double> probe_write_rate(const std::filesystem::path& folder);

}  // namespace tierswap
