// Reads, syncs and removes a member's files, and reports every failure. All of these calls block.
#pragma once

#include <filesystem>

#include "base/result.h"
#include "base/units.h"

namespace tierswap {

// etcd preallocates its files, so most of one may be zeros at its end.
struct FileContents {
  Bytes before_zeros;
  uint64_t size = 0;
};

// Not if that cannot be found out.
bool is_absent(const std::filesystem::path& file);

// Both fail with not_found if there is no such file.
Result<FileContents> read_contents(const std::filesystem::path& file);
Result<Bytes> read_whole(const std::filesystem::path& file);

Result<> sync_path(const std::filesystem::path& path);       // A file or a folder.
Result<> remove_durably(const std::filesystem::path& file);  // Succeeds if there is none.

}  // namespace tierswap
