// A folder for a test, removed when the test ends.
#pragma once

#include <cstdlib>
#include <filesystem>

#include "base/result.h"

namespace tierswap {

class ScratchFolder {
 public:
  ScratchFolder() : path_(std::filesystem::temp_directory_path() / "tierswap-XXXXXX") {
    ensure(::mkdtemp(path_.data()) != nullptr, "a test can make a folder");
  }
  ScratchFolder(const ScratchFolder&) = delete;
  ~ScratchFolder() { std::filesystem::remove_all(path_); }

  std::filesystem::path operator/(const std::string& name) const { return path_ + "/" + name; }

 private:
  std::string path_;
};

}  // namespace tierswap
