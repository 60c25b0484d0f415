#include "host/swap/cgroups.h"

#include <algorithm>
#include <charconv>
#include <fstream>

#include "base/limits.h"
#include "host/swap/tuning.h"

namespace tierswap {
namespace {

namespace fs = std::filesystem;

constexpr int64_t kNoLimit = INT64_MAX;

// The rest of the first line that begins with `key`. It is `not_found` if there is no such line or
// file.
Result<std::string> line_in(const fs::path& path, std::string_view key = {}) {
  std::ifstream file(path);
  if (!file && errno == ENOENT) return fail(Code::not_found);
  for (std::string line; std::getline(file, line);) {
    if (line.starts_with(key)) return line.substr(key.size());
  }
  return fail(file.eof() ? Code::not_found : Code::io, "cannot read " + path.string());
}

Result<int64_t> number_in(const fs::path& path, std::string_view key = {}) {
  const Result<std::string> text = line_in(path, key);
  if (!text) return fail(text);
  int64_t number = kNoLimit;  // As for "max".
  std::from_chars(text->data(), text->data() + text->size(), number);
  return number;
}

// The folders from the top down to the process's own. None if the daemon's cgroup namespace does
// not show it.
Result<std::vector<fs::path>> cgroups_of(pid_t process, const fs::path& root) {
  const auto own = line_in(root / "proc" / std::to_string(process) / "cgroup", "0::/");
  if (!own) return fail(own);
  std::vector folders{root / "sys/fs/cgroup"};
  for (const fs::path& name : fs::path(*own)) {
    if (name == "..") return std::vector<fs::path>();
    folders.push_back(folders.back() / name);
  }
  return folders;
}

// A cgroup that the memory controller does not reach has no such files.
Result<int64_t> limit_of(const fs::path& cgroup) {
  int64_t bytes = kNoLimit;
  for (const char* file : {"memory.max", "memory.high"}) {
    const Result<int64_t> limit = number_in(cgroup / file);
    if (failed_with(limit, Code::io)) return limit;
    bytes = std::min(bytes, limit.value_or(kNoLimit));
  }
  return bytes;
}

// Linux drops cached files before it kills anything. Shared memory is not on these lists.
Result<int64_t> use_of(const fs::path& cgroup) {
  Result<int64_t> bytes = number_in(cgroup / "memory.current");
  if (!bytes) return bytes;
  for (const char* key : {"inactive_file ", "active_file "}) {
    const Result<int64_t> cached = number_in(cgroup / "memory.stat", key);
    if (!cached) return cached;
    *bytes -= *cached;
  }
  return bytes;
}

}  // namespace

bool is_frozen(pid_t process) {
  const auto cgroups = cgroups_of(process, "/");
  return cgroups && !cgroups->empty() &&
         number_in(cgroups->back() / "cgroup.events", "frozen ").value_or(0) == 1;
}

Result<std::vector<Enclosure>> cgroup_limits_of(pid_t process, const fs::path& root) {
  constexpr auto kPageBytes = static_cast<int64_t>(kPageSize);
  const auto cgroups = cgroups_of(process, root);
  if (!cgroups) return fail(cgroups);
  std::vector<Enclosure> limited;
  for (const fs::path& cgroup : *cgroups) {
    const Result<int64_t> limit = limit_of(cgroup);
    if (!limit) return fail(limit);
    if (*limit == kNoLimit) continue;
    const Result<int64_t> used = use_of(cgroup);
    if (!used) return fail(used);
    const int64_t reserve =
        tuning::kCgroupReserveBytes + *limit / tuning::kCgroupBytesPerReservedByte;
    limited.push_back({cgroup.string(), (*limit - reserve) / kPageBytes, *used / kPageBytes});
  }
  return limited;
}

}  // namespace tierswap
