// Lists a folder, without exceptions.
#pragma once

#include <filesystem>
#include <vector>

#include "base/result.h"

namespace tierswap {

// A loop over a directory_iterator throws if a later read fails, even if it was made with an error
// code. This fails with `not_found` only if there is no such folder.
Result<std::vector<std::filesystem::path>> list_folder(const std::filesystem::path& folder);

}  // namespace tierswap
