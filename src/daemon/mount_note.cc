#include "daemon/mount_note.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <sys/statvfs.h>

#include <fstream>

#include "daemon/files.h"
#include "daemon/real_machine.h"

namespace tierswap {
namespace {

namespace fs = std::filesystem;

struct Mount {
  uint64_t file_system = 0;
  fs::path point;

  bool operator==(const Mount&) const = default;
};

bool is_mount_point(const fs::path& path) {
  struct statx about{};
  return ::statx(AT_FDCWD, path.c_str(), 0, 0, &about) == 0 &&
         (about.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0;
}

// The path need not exist.
Mount mount_under(const fs::path& path) {
  std::error_code ignored;
  fs::path point = fs::weakly_canonical(fs::absolute(path, ignored), ignored);
  while (point.has_relative_path() && !is_mount_point(point)) point = point.parent_path();
  struct statvfs about{};
  ::statvfs(point.c_str(), &about);
  return {about.f_fsid, point};
}

std::optional<Mount> read_note(const fs::path& file) {
  Mount noted;
  if (std::ifstream(file) >> noted.file_system >> noted.point) return noted;
  return std::nullopt;
}

// Some file systems get a new id at each boot, so the id counts only where no NVM file is found.
// If one is found, its superblock and commit counter show whether it is the right one.
Result<> compare(const Mount& noted, const Mount& found, const StorageConfig& config) {
  std::error_code ignored;
  const bool same_place = found.point == noted.point;
  if (found == noted || (same_place && fs::exists(nvm_path(config), ignored))) return {};
  return fail(Code::not_found,
              fmt::format("{} was on the disk mounted at {}, but {}; mount that disk. If it was "
                          "replaced or is gone for good, delete {}",
                          config.data.string(), noted.point.string(),
                          same_place ? "another file system is there now"
                                     : "is now on the one at " + found.point.string(),
                          config.mount_note.string()));
}

}  // namespace

Result<> check_mount(const StorageConfig& config) {
  if (config.mount_note.empty()) return {};
  if (const std::optional<Mount> noted = read_note(config.mount_note))
    return compare(*noted, mount_under(config.data), config);
  note_mount(config);
  return {};
}

void note_mount(const StorageConfig& config) {
  if (config.mount_note.empty()) return;
  const Mount found = mount_under(config.data);
  const std::optional<Mount> noted = read_note(config.mount_note);
  if (noted == found || (!noted && found == mount_under(config.mount_note))) return;
  std::ostringstream note;
  note << found.file_system << ' ' << found.point << '\n';
  if (const Result<> written = write_file(config.mount_note, note.str()); !written) {
    spdlog::warn("a missing mount would be mistaken for an empty disk: {}",
                 written.error().message);
  }
}

}  // namespace tierswap
