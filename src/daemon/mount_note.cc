#include "daemon/mount_note.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/statvfs.h>

#include <fstream>

#include "daemon/files.h"
#include "daemon/real_machine.h"
#include "format/checksum.h"
#include "format/plain.h"
#include "io/linux/fd.h"

namespace tierswap {
namespace {

namespace fs = std::filesystem;

// Of a file system that cannot be told from another in its place.
constexpr uint64_t kNoId = UINT64_MAX;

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

// These two requests are missing from the headers of older systems.
struct FileSystemUuid {
  uint8_t length;
  std::array<char, 16> uuid;
};
struct XfsGeometry {
  std::array<uint64_t, 8> sizes;
  std::array<char, 16> uuid;
  std::array<uint64_t, 4> rest;
};
constexpr unsigned long kGetFileSystemUuid = _IOR(0x15, 0, FileSystemUuid);
constexpr unsigned long kGetXfsGeometry = _IOR('X', 100, XfsGeometry);
static_assert(sizeof(FileSystemUuid) == 17 && sizeof(XfsGeometry) == 112, "as in the kernel");

// Some file systems, such as XFS, give their device's number for an id. That names a slot and not
// the disk in it, so their UUID is used instead.
uint64_t id_of_file_system(const fs::path& point) {
  struct statvfs about{};
  struct stat root{};
  ::statvfs(point.c_str(), &about);
  if (::stat(point.c_str(), &root) != 0 || about.f_fsid != root.st_dev) return about.f_fsid;
  const Fd folder(::open(point.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (XfsGeometry xfs{}; ::ioctl(folder.get(), kGetXfsGeometry, &xfs) == 0)
    return checksum(view_of(xfs.uuid));
  if (FileSystemUuid any{}; ::ioctl(folder.get(), kGetFileSystemUuid, &any) == 0)
    return checksum(view_of(any.uuid));
  return kNoId;
}

// The path need not exist.
Mount mount_under(const fs::path& path) {
  std::error_code ignored;
  fs::path point = fs::weakly_canonical(fs::absolute(path, ignored), ignored);
  while (point.has_relative_path() && !is_mount_point(point)) point = point.parent_path();
  return {id_of_file_system(point), point};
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
  const bool same_disk = found == noted && found.file_system != kNoId;
  if (same_disk || (same_place && fs::exists(nvm_path(config), ignored))) return {};
  return fail(Code::not_found,
              fmt::format("{} was on the disk mounted at {}, but {}; mount that disk. If it was "
                          "replaced or is gone for good, delete {}",
                          config.data.string(), noted.point.string(),
                          found == noted ? "nothing shows that this is the same one"
                          : same_place   ? "another file system is there now"
                                         : "is now on the one at " + found.point.string(),
                          config.mount_note.string()));
}

}  // namespace

Result<> check_mount(const StorageConfig& config) {
  if (std::error_code ignored;
      fs::exists(config.data, ignored) && !fs::is_directory(config.data, ignored)) {
    return fail(Code::invalid, "`data` must be a folder, and " + config.data.string() +
                                   " is not. Name a block device in `nvm_device`");
  }
  if (config.mount_note.empty()) return {};
  if (const std::optional<Mount> noted = read_note(config.mount_note))
    return compare(*noted, mount_under(config.data), config);
  return {};
}

void note_first_mount(const StorageConfig& config) {
  if (!read_note(config.mount_note)) note_mount(config);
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
