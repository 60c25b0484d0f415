#include "io/linux/device_users.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>
#include <fstream>
#include <set>

#include "io/linux/folder.h"

namespace tierswap {
namespace {

namespace fs = std::filesystem;

using DeviceNumbers = std::set<std::string>;  // As in "block/259:3", their names in /sys/dev.

std::string first_line(const fs::path& file) {
  std::string line;
  std::getline(std::ifstream(file), line);
  return line;
}

// It asks no server, so a file on a network file system that hangs does not hold it up.
std::string number_of_device(const fs::path& file) {
  struct statx about{};
  if (::statx(AT_FDCWD, file.c_str(), AT_STATX_DONT_SYNC, STATX_TYPE, &about) != 0) return {};
  if (!S_ISBLK(about.stx_mode) && !S_ISCHR(about.stx_mode)) return {};
  return fmt::format("{}/{}:{}", S_ISBLK(about.stx_mode) ? "block" : "char", about.stx_rdev_major,
                     about.stx_rdev_minor);
}

std::vector<fs::path> entries_if_any(const fs::path& folder) {
  return list_folder(folder).value_or(std::vector<fs::path>());
}

// The device, the drive whose partition it is, and the character devices through which a guest can
// send that drive commands, such as /dev/ng0n1 and /dev/sg0.
DeviceNumbers ways_into(const std::string& number) {
  std::error_code missing;
  fs::path drive = fs::canonical("/sys/dev/" + number, missing);
  if (missing) return {number};
  if (!first_line(drive / "partition").empty()) drive = drive.parent_path();
  DeviceNumbers ways{number, "block/" + first_line(drive / "dev")};
  for (const char* kind : {"scsi_generic", "bsg"}) {
    for (const fs::path& passage : entries_if_any(drive / "device" / kind))
      ways.insert("char/" + first_line(passage / "dev"));
  }
  constexpr std::string_view kNvme = "nvme";
  if (const std::string name = drive.filename(); name.starts_with(kNvme))
    ways.insert("char/" +
                first_line(drive / "device" / ("ng" + name.substr(kNvme.size())) / "dev"));
  return ways;
}

// The mode of a link in /proc/PID/fd is that with which the file was opened.
bool is_open_for_writing(const fs::path& link) {
  struct stat about{};
  return ::lstat(link.c_str(), &about) == 0 && (about.st_mode & S_IWUSR) != 0;
}

bool writes_to_any(const fs::path& process, const DeviceNumbers& devices) {
  return std::ranges::any_of(entries_if_any(process / "fd"), [&](const fs::path& link) {
    return devices.contains(number_of_device(link)) && is_open_for_writing(link);
  });
}

std::unexpected<Error> refuse(const fs::path& path, const std::string& why) {
  return fail(Code::conflict,
              fmt::format("{} is in use: {}. It may be a guest's disk. Nothing on it has been "
                          "changed",
                          path.native(), why));
}

}  // namespace

Result<> warn_others_off(const Fd& device, const fs::path& path) {
  struct flock all{};
  all.l_type = F_RDLCK;
  if (::fcntl(device.get(), F_OFD_SETLK, &all) == 0) return {};
  return errno == EAGAIN ? refuse(path, "another process has locked it")
                         : fail_errno("cannot lock " + path.native());
}

// A lock belongs to one device node, and libvirt makes each domain nodes of its own. So the locks
// alone would miss such a guest.
Result<> check_has_no_other_user(const Fd& device, const fs::path& path) {
  const std::string number = number_of_device(fmt::format("/proc/self/fd/{}", device.get()));
  if (number.empty()) return fail_errno("cannot examine " + path.native());
  const DeviceNumbers devices = ways_into(number);

  // A loop device does not claim what it lies on, and no process has that open. A path outside /dev
  // could lead to a file system that hangs.
  for (const fs::path& other : entries_if_any("/sys/block")) {
    const std::string below = first_line(other / "loop/backing_file");
    if (below.starts_with("/dev/") && devices.contains(number_of_device(below)))
      return refuse(path, fmt::format("/dev/{} lies on it", other.filename().native()));
  }

  const Result<std::vector<fs::path>> entries = list_folder("/proc");
  if (!entries) return fail(entries);
  for (const fs::path& process : *entries) {
    const int64_t pid = std::strtol(process.filename().c_str(), nullptr, 10);
    if (pid == 0 || pid == ::getpid() || !writes_to_any(process, devices)) continue;
    return refuse(path, fmt::format("process {} ({}) has it open for writing", pid,
                                    first_line(process / "comm")));
  }

  struct flock any{};
  any.l_type = F_WRLCK;
  if (::fcntl(device.get(), F_OFD_GETLK, &any) != 0)
    return fail_errno("cannot examine " + path.native());
  if (any.l_type != F_UNLCK) return refuse(path, "another process has locked it");
  return {};
}

}  // namespace tierswap
