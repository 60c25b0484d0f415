#include "host/pager/released_ram.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <sstream>

#include "io/linux/folder.h"

namespace tierswap {
namespace {

namespace fs = std::filesystem;

// A note is an empty file, named by the process, its descriptor and the memfd's inode.
constexpr const char* kNotesFolder = "released";

std::vector<fs::path> files_in(const fs::path& folder) {
  return list_folder(folder).value_or(std::vector<fs::path>());
}

std::optional<struct stat> status_if_it_is(const fs::path& descriptor, uint64_t inode) {
  struct stat about{};
  const bool is_it = may_be_part_of_hello(descriptor) && ::stat(descriptor.c_str(), &about) == 0 &&
                     S_ISREG(about.st_mode) && about.st_ino == inode;
  return is_it ? std::optional(about) : std::nullopt;
}

}  // namespace

void note_released_ram(const fs::path& socket_folder, const HelloNote& guest) {
  const uint64_t inode = guest.files[attach::kMemory].inode;
  const fs::path folder = socket_folder / kNotesFolder;
  ::mkdir(folder.c_str(), 0700);
  for (const fs::path& descriptor : files_in(fmt::format("/proc/{}/fd", guest.process.id))) {
    if (!status_if_it_is(descriptor, inode)) continue;
    const fs::path note =
        folder / fmt::format("{}.{}.{}", guest.process.id, descriptor.filename().string(), inode);
    if (Fd(::open(note.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600))) return;
  }
  spdlog::warn(
      "the RAM that {} has yet to touch cannot be followed, so it counts as free; run the daemon "
      "as the guest's user, or with CAP_SYS_PTRACE",
      guest.process.name());
}

std::vector<ReleasedRam> find_released_ram(const fs::path& socket_folder) {
  std::vector<ReleasedRam> found;
  for (const fs::path& note : files_in(socket_folder / kNotesFolder)) {
    ReleasedRam ram;
    int descriptor = 0;
    uint64_t inode = 0;
    char dot = 0;
    std::istringstream(note.filename()) >> ram.process >> dot >> descriptor >> dot >> inode;
    ram.file = fmt::format("/proc/{}/fd/{}", ram.process, descriptor);
    const std::optional<struct stat> about = status_if_it_is(ram.file, inode);
    if (!about) {
      ::unlink(note.c_str());
      continue;
    }
    ram.bytes = about->st_size;
    const uint64_t touched = std::min<uint64_t>(about->st_blocks * kSectorSize, ram.bytes);
    ram.untouched_pages = static_cast<int64_t>((ram.bytes - touched) / kPageSize);
    found.push_back(std::move(ram));
  }
  return found;
}

}  // namespace tierswap
