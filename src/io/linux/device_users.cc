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

using DeviceNumbers = std::set<std::string>;  // As in "259:3".

std::string first_line(const fs::path& file) {
  std::string line;
  std::getline(std::ifstream(file), line);
  return line;
}

// It asks no server, so a file on a network file system that hangs does not hold it up.
std::string number_of_device(const fs::path& file) {
  struct statx about{};
  if (::statx(AT_FDCWD, file.c_str(), AT_STATX_DONT_SYNC, STATX_TYPE, &about) != 0) return {};
  if (!S_ISBLK(about.stx_mode)) return {};
  return fmt::format("{}:{}", about.stx_rdev_major, about.stx_rdev_minor);
}

// The mode of a link in /proc/PID/fd is that with which the file was opened.
bool is_open_for_writing(const fs::path& link) {
  struct stat about{};
  return ::lstat(link.c_str(), &about) == 0 && (about.st_mode & S_IWUSR) != 0;
}

bool writes_to_any(const fs::path& process, const DeviceNumbers& devices) {
  return std::ranges::any_of(
      list_folder(process / "fd").value_or(std::vector<fs::path>()), [&](const fs::path& link) {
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
  DeviceNumbers devices{number};
  if (const fs::path about = "/sys/dev/block/" + number; !first_line(about / "partition").empty())
    devices.insert(first_line(about / "../dev"));
  devices.erase("");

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
