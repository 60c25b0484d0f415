#include "host/pager/released_ram.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <sstream>

#include "host/swap/kernel_file.h"
#include "io/linux/folder.h"

namespace tierswap {
namespace {

namespace fs = std::filesystem;

// A note is an empty file, named by the process, its descriptor and the memfd's inode.
constexpr const char* kNotesFolder = "released";

Result<std::vector<fs::path>> files_in(const fs::path& folder) {
  Result<std::vector<fs::path>> files = list_folder(folder);
  return failed_with(files, Code::not_found) ? std::vector<fs::path>() : std::move(files);
}

// It fails with `not_found` if the descriptor is gone, or is of another file.
Result<struct stat> status_if_it_is(const fs::path& descriptor, uint64_t inode) {
  struct stat about{};
  errno = 0;
  if (may_be_part_of_hello(descriptor) && ::stat(descriptor.c_str(), &about) == 0 &&
      S_ISREG(about.st_mode) && about.st_ino == inode)
    return about;
  if (errno == 0 || means_absent(errno)) return fail(Code::not_found);
  return fail_errno("cannot look at " + descriptor.string());
}

}  // namespace

Result<> note_released_ram(const fs::path& socket_folder, const HelloNote& guest) {
  const uint64_t inode = guest.files[attach::kMemory].inode;
  const fs::path folder = socket_folder / kNotesFolder;
  ::mkdir(folder.c_str(), 0700);
  const fs::path descriptors = fmt::format("/proc/{}/fd", guest.process.id);
  const auto all =
      ::access(descriptors.c_str(), R_OK) == 0 ? files_in(descriptors) : std::vector<fs::path>();
  if (!all) return fail(all);
  for (const fs::path& descriptor : *all) {
    if (!status_if_it_is(descriptor, inode)) continue;
    const fs::path note =
        folder / fmt::format("{}.{}.{}", guest.process.id, descriptor.filename().string(), inode);
    if (Fd(::open(note.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600))) return {};
    return fail_errno("cannot write " + note.string());
  }
  spdlog::warn(
      "the RAM that {} has yet to touch cannot be followed, so it counts as free; run the daemon "
      "as the guest's user, or with CAP_SYS_PTRACE",
      guest.process.name());
  return {};
}

Result<std::vector<ReleasedRam>> find_released_ram(const fs::path& socket_folder) {
  const Result<std::vector<fs::path>> notes = files_in(socket_folder / kNotesFolder);
  if (!notes) return fail(notes);
  std::vector<ReleasedRam> found;
  for (const fs::path& note : *notes) {
    pid_t process = 0;
    int descriptor = 0;
    uint64_t inode = 0;
    char dot = 0;
    std::istringstream(note.filename()) >> process >> dot >> descriptor >> dot >> inode;
    const auto about = status_if_it_is(fmt::format("/proc/{}/fd/{}", process, descriptor), inode);
    if (failed_with(about, Code::not_found)) {
      ::unlink(note.c_str());
      continue;
    }
    if (!about) return fail(about);
    const int64_t untouched = about->st_size - about->st_blocks * int64_t{kSectorSize};
    found.push_back({process, std::max<int64_t>(untouched, 0) / int64_t{kPageSize}});
  }
  return found;
}

}  // namespace tierswap
