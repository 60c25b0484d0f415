#include "bench/run_folder.h"

#include <fmt/format.h>
#include <linux/magic.h>
#include <sys/statfs.h>

#include <algorithm>
#include <vector>

#include "io/linux/fd.h"

namespace tierswap {
namespace {

bool is_on_disk(const std::string& folder) {
  struct statfs system{};
  return statfs(folder.c_str(), &system) == 0 && system.f_type != TMPFS_MAGIC &&
         system.f_type != RAMFS_MAGIC && access(folder.c_str(), W_OK) == 0;
}

}  // namespace

Result<std::unique_ptr<RunFolder>> RunFolder::create(const std::filesystem::path& parent) {
  std::vector<std::string> candidates{parent};
  if (parent.empty()) {
    candidates = {"/var/tmp", "."};
    if (const char* chosen = getenv("TMPDIR")) candidates.insert(candidates.begin(), chosen);
  }
  const auto found = std::ranges::find_if(candidates, is_on_disk);
  if (found == candidates.end()) {
    return fail(
        Code::invalid,
        fmt::format("the data needs a writable folder on a real disk, not tmpfs (tried {}); "
                    "name one with --dir",
                    fmt::join(candidates, ", ")));
  }
  return create_in(std::filesystem::canonical(*found));
}

Result<std::unique_ptr<RunFolder>> RunFolder::create_in_memory() { return create_in("/dev/shm"); }

Result<std::unique_ptr<RunFolder>> RunFolder::create_in(const std::string& parent) {
  std::string path = std::filesystem::path(parent) / "tierswap-XXXXXX";
  if (mkdtemp(path.data()) == nullptr) return fail_errno("cannot make a folder in " + parent);
  return std::unique_ptr<RunFolder>(new RunFolder(path));
}

RunFolder::~RunFolder() {
  std::error_code nothing_to_be_done;
  if (!kept_) std::filesystem::remove_all(path_, nothing_to_be_done);
}

}  // namespace tierswap
