#include "io/linux/folder.h"

namespace tierswap {

namespace fs = std::filesystem;

Result<std::vector<fs::path>> list_folder(const fs::path& folder) {
  std::vector<fs::path> files;
  std::error_code error;
  for (fs::directory_iterator entry(folder, error); entry != end(entry); entry.increment(error))
    files.push_back(*entry);
  if (!error) return files;
  const bool is_absent =
      error == std::errc::no_such_file_or_directory || error == std::errc::not_a_directory;
  return fail(is_absent ? Code::not_found : Code::io,
              "cannot list " + folder.string() + ": " + error.message());
}

}  // namespace tierswap
