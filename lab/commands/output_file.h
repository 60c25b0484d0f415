// Writes a command's figures to a file that the user may have named. An empty path means none.
#pragma once

#include <unistd.h>

#include <filesystem>
#include <fstream>

#include "io/linux/fd.h"

namespace tierswap {

// Finds out before a long run, not after it.
inline Result<> check_writable(const std::string& path) {
  const std::filesystem::path folder =
      std::filesystem::absolute(path.empty() ? "." : path).parent_path();
  if (path.empty() || access(path.c_str(), W_OK) == 0 || access(folder.c_str(), W_OK) == 0)
    return {};
  return fail_errno("cannot write " + path);
}

Result<> save(const std::string& path, auto render, const auto& figures) {
  if (path.empty() || (std::ofstream(path) << render(figures) << std::flush)) return {};
  return fail_errno("cannot write " + path);
}

}  // namespace tierswap
