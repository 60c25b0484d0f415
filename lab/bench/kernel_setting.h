// The one-line files under /proc and /sys.
#pragma once

#include <filesystem>

#include "base/result.h"

namespace tierswap {

// Without its newline.
Result<std::string> read_setting(const std::filesystem::path& path);
Result<> write_setting(const std::filesystem::path& path, const std::string& value);

}  // namespace tierswap
