// Reads a workload's file whole, expanding it if its name ends in ".zst".
#pragma once

#include <filesystem>

#include "base/result.h"
#include "base/units.h"

namespace tierswap {

Result<Bytes> read_input_file(const std::filesystem::path& path);

}  // namespace tierswap
