// Measures how many bytes a second pool nodes store, what that costs, and what it does to demand
// reads and grants. It starts real nodes on this machine, with the extents of a large disk, and
// sends them segments in place of the hosts, so that no guest or local tier limits the result.
#pragma once

#include <filesystem>
#include <string>

#include "base/result.h"
#include "base/units.h"

namespace tierswap {

struct IntakeOptions {
  std::filesystem::path directory;  // As for RunFolder.
  uint32_t nodes = 4;
  uint32_t threads = 0;  // Of each node.
  uint32_t senders = 8;
  uint64_t segment_bytes = 2 * kMiB;
  uint32_t seconds = 6;
  bool direct = true;  // As on a block device.
};

// Returns the report, as text.
Result<std::string> measure_pool_intake(const IntakeOptions& options);

}  // namespace tierswap
