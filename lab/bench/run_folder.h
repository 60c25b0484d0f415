// A run's own folder on a real disk or in memory, removed with all that it holds when this is
// destroyed.
#pragma once

#include <filesystem>
#include <memory>

#include "base/result.h"

namespace tierswap {

class RunFolder {
 public:
  // Inside `parent`, or if that is empty, in the first of $TMPDIR, /var/tmp and the working
  // directory that is on a disk. Syncing a file in memory does nothing, so that would be no test.
  static Result<std::unique_ptr<RunFolder>> create(const std::filesystem::path& parent);
  // For drives that are stand-ins.
  static Result<std::unique_ptr<RunFolder>> create_in_memory();
  ~RunFolder();

  const std::filesystem::path& path() const { return path_; }
  void keep() { kept_ = true; }

 private:
  explicit RunFolder(std::filesystem::path path) : path_(std::move(path)) {}

  static Result<std::unique_ptr<RunFolder>> create_in(const std::string& parent);

  const std::filesystem::path path_;
  bool kept_ = false;
};

}  // namespace tierswap
