// Reads the files of /proc and /sys. Any thread may call it.
#pragma once

#include <filesystem>
#include <string>

#include "base/result.h"

namespace tierswap {

// Whether a failure with this errno says that the file or its process is gone, or is not for this
// user to see. Any other, such as a shortage of descriptors, says nothing about it.
bool means_absent(int error);

// It fails with `not_found` if the file is absent in that sense, and otherwise with `io`. The
// kernel does not work out what lies far beyond `most_bytes`.
Result<std::string> read_kernel_file(const std::filesystem::path& path,
                                     size_t most_bytes = SIZE_MAX);

// The rest of a line such as "RssAnon:  1024 kB", of a process's status. Empty if there is none.
std::string value_in_status(std::string_view status, std::string_view key);
uint64_t bytes_in_status(std::string_view status, std::string_view key);

}  // namespace tierswap
