#include "host/swap/cgroups.h"

#include <algorithm>
#include <charconv>
#include <sstream>

#include "base/limits.h"
#include "host/swap/kernel_file.h"
#include "host/swap/tuning.h"

namespace tierswap {
namespace {

namespace fs = std::filesystem;

// Version 1 shows no limit as the largest multiple of a page.
constexpr int64_t kNoLimit = INT64_MAX / 2;

// The names that a version of cgroups gives to what is read here.
struct Names {
  const char* hierarchy;  // As in /proc/PID/cgroup.
  const char* top;
  std::vector<const char*> limits;
  const char* use;
  std::vector<const char*> cached_files;  // In memory.stat.
};
const Names kVersion1{":memory:/",
                      "sys/fs/cgroup/memory",
                      {"memory.limit_in_bytes"},
                      "memory.usage_in_bytes",
                      {"total_inactive_file ", "total_active_file "}};
const Names kVersion2{"::/",
                      "sys/fs/cgroup",
                      {"memory.max", "memory.high"},
                      "memory.current",
                      {"inactive_file ", "active_file "}};

// The rest of the first line that begins with `key`, after any number. It is `not_found` if there
// is no such line or file.
Result<std::string> line_in(const fs::path& path, std::string_view key = {}) {
  const Result<std::string> text = read_kernel_file(path);
  if (!text) return text;
  std::istringstream file(*text);
  for (std::string line; std::getline(file, line);) {
    const size_t start = key.empty() ? 0 : line.find_first_not_of("0123456789");
    if (start <= line.size() && line.compare(start, key.size(), key) == 0)
      return line.substr(start + key.size());
  }
  return fail(Code::not_found, "cannot read " + path.string());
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
Result<std::vector<fs::path>> cgroups_of(pid_t process, const fs::path& root, const Names& names) {
  const auto own = line_in(root / "proc" / std::to_string(process) / "cgroup", names.hierarchy);
  if (!own) return fail(own);
  std::vector folders{root / names.top};
  for (const fs::path& name : fs::path(*own)) {
    if (name == "..") return std::vector<fs::path>();
    folders.push_back(folders.back() / name);
  }
  return folders;
}

struct Hierarchy {
  const Names& names;
  std::vector<fs::path> folders;
};

// The memory controller belongs to one version only.
Result<Hierarchy> memory_cgroups_of(pid_t process, const fs::path& root) {
  for (const Names* names : {&kVersion1, &kVersion2}) {
    Result<std::vector<fs::path>> folders = cgroups_of(process, root, *names);
    if (folders) return Hierarchy{*names, std::move(*folders)};
    if (!failed_with(folders, Code::not_found)) return fail(folders);
  }
  return fail(Code::not_found);
}

// A cgroup that the memory controller does not reach has no such files.
Result<int64_t> limit_of(const fs::path& cgroup, const Names& names) {
  int64_t bytes = kNoLimit;
  for (const char* file : names.limits) {
    const Result<int64_t> limit = number_in(cgroup / file);
    if (failed_with(limit, Code::io)) return limit;
    bytes = std::min(bytes, limit.value_or(kNoLimit));
  }
  return bytes;
}

// Linux drops cached files before it kills anything. Shared memory is not on these lists.
Result<int64_t> use_of(const fs::path& cgroup, const Names& names) {
  Result<int64_t> bytes = number_in(cgroup / names.use);
  if (!bytes) return bytes;
  for (const char* key : names.cached_files) {
    const Result<int64_t> cached = number_in(cgroup / "memory.stat", key);
    if (!cached) return cached;
    *bytes -= *cached;
  }
  return bytes;
}

}  // namespace

bool is_frozen(pid_t process) {
  const auto cgroups = cgroups_of(process, "/", kVersion2);
  return cgroups && !cgroups->empty() &&
         number_in(cgroups->back() / "cgroup.events", "frozen ").value_or(0) == 1;
}

Result<fs::path> memory_cgroup_of(pid_t process, const fs::path& root) {
  const Result<Hierarchy> found = memory_cgroups_of(process, root);
  if (!found) return fail(found);
  return found->folders.empty() ? fs::path() : found->folders.back();
}

Result<std::vector<Enclosure>> cgroup_limits_of(pid_t process, const fs::path& root) {
  constexpr auto kPageBytes = static_cast<int64_t>(kPageSize);
  const Result<Hierarchy> found = memory_cgroups_of(process, root);
  if (!found) return fail(found);
  const Names& names = found->names;
  std::vector<Enclosure> limited;
  for (const fs::path& cgroup : found->folders) {
    const Result<int64_t> limit = limit_of(cgroup, names);
    if (!limit) return fail(limit);
    if (*limit == kNoLimit) continue;
    const Result<int64_t> used = use_of(cgroup, names);
    if (!used) return fail(used);
    const int64_t reserve =
        tuning::kCgroupReserveBytes + *limit / tuning::kCgroupBytesPerReservedByte;
    limited.push_back({cgroup.string(), (*limit - reserve) / kPageBytes, *used / kPageBytes});
  }
  return limited;
}

}  // namespace tierswap
