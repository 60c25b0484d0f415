#include "daemon/files.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>

#include <fstream>
#include <thread>

#include "daemon/tuning.h"

namespace tierswap {
namespace {

// Hypervisors pass through these on the way to their sockets, so the umask must not close them.
void make_parents(const std::filesystem::path& folder) {
  namespace fs = std::filesystem;
  std::error_code ignored;
  fs::path parent;
  for (const fs::path& part : (folder / "").parent_path().parent_path()) {
    if (fs::create_directory(parent /= part, ignored))
      fs::permissions(parent, fs::perms::group_exec | fs::perms::others_exec, fs::perm_options::add,
                      ignored);
  }
}

}  // namespace

Result<> make_private_folder(const std::filesystem::path& folder) {
  make_parents(folder);
  struct stat found{};
  if ((::mkdir(folder.c_str(), 0700) != 0 && errno != EEXIST) ||
      ::stat(folder.c_str(), &found) != 0) {
    return fail_errno("cannot make the folder " + folder.string());
  }
  if (found.st_uid == ::geteuid()) return {};
  return fail(Code::conflict, folder.string() + " belongs to another user; run as that user");
}

Result<> write_file(const std::filesystem::path& file, ByteView contents) {
  std::error_code ignored;
  std::filesystem::create_directories(file.parent_path(), ignored);
  // The nodes of one machine share some files, and may replace them at the same moment.
  const std::filesystem::path draft = fmt::format("{}.new{}", file.string(), ::getpid());
  const Fd fd(::open(draft.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0600));
  if (!fd || ::write(fd.get(), contents.data(), contents.size()) != std::ssize(contents) ||
      ::fsync(fd.get()) != 0 || ::rename(draft.c_str(), file.c_str()) != 0) {
    return fail_errno("cannot write " + file.string());
  }
  const Fd folder(::open((file.parent_path() / ".").c_str(), O_RDONLY | O_CLOEXEC));
  if (!folder || ::fsync(folder.get()) != 0) return fail_errno("cannot sync " + file.string());
  return {};
}

uint64_t NumberFile::read() const {
  uint64_t number = 0;
  std::ifstream(path_) >> number;
  return number;
}

// Every number takes the same room, so a single write replaces the last one.
Result<> NumberFile::write(uint64_t number) const {
  const std::string line = fmt::format("{:20}\n", number);
  const Fd fd(::open(path_.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
  if (fd && ::write(fd.get(), line.data(), line.size()) == std::ssize(line)) return {};
  return fail_errno("cannot write " + path_.string());
}

Result<Fd> take_lock(const std::filesystem::path& file) {
  if (const Result<> made = make_private_folder(file.parent_path()); !made) return fail(made);
  Fd fd(::open(file.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
  if (!fd) return fail_errno("cannot open " + file.string());
  const struct flock whole{.l_type = F_WRLCK};
  const Time deadline = std::chrono::steady_clock::now() + tuning::kLockWaitTimeout;
  while (::fcntl(fd.get(), F_SETLK, &whole) != 0) {
    if (std::chrono::steady_clock::now() > deadline) {
      return fail(Code::conflict, fmt::format("{} is in use by process {}; stop that first",
                                              file.parent_path().string(), lock_holder(file)));
    }
    std::this_thread::sleep_for(tuning::kLockPollInterval);
  }
  return fd;
}

pid_t lock_holder(const std::filesystem::path& file) {
  const Fd fd(::open(file.c_str(), O_RDONLY | O_CLOEXEC));
  struct flock whole{.l_type = F_WRLCK};
  if (!fd || ::fcntl(fd.get(), F_GETLK, &whole) != 0 || whole.l_type == F_UNLCK) return 0;
  return whole.l_pid;
}

}  // namespace tierswap
