// Copies of a node's data folder, to give it back an old disk.
#pragma once

#include <filesystem>

#include "base/result.h"

namespace tierswap {

// Makes `image` equal to `disk`, writing only what differs. The result is what a crash could have
// left only if nothing writes to `disk` meanwhile; a pass beforehand makes that pass short.
Result<> update_image(const std::filesystem::path& disk, const std::filesystem::path& image);

Result<> empty_disk(const std::filesystem::path& disk);
// Uses the image up.
Result<> restore_disk(const std::filesystem::path& disk, const std::filesystem::path& image);

}  // namespace tierswap
