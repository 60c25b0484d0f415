#include "daemon/process.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <systemd/sd-daemon.h>

#include <fstream>
#include <thread>

// jemalloc's, which only the program links, and not with sanitizers.
extern "C" [[gnu::weak]] int mallctl(const char*, void*, size_t*, void*, size_t);

namespace tierswap {
namespace {

constexpr Duration kDyingTime = 3s;

}  // namespace

Result<> make_private_folder(const std::filesystem::path& folder) {
  std::error_code ignored;
  std::filesystem::create_directories(folder.parent_path(), ignored);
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
  const std::filesystem::path draft = file.string() + ".new";
  const Fd fd(::open(draft.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0600));
  if (!fd || ::write(fd.get(), contents.data(), contents.size()) != std::ssize(contents) ||
      ::fsync(fd.get()) != 0 || ::rename(draft.c_str(), file.c_str()) != 0) {
    return fail_errno("cannot write " + file.string());
  }
  return {};
}

Result<Fd> take_lock(const std::filesystem::path& file) {
  if (const Result<> made = make_private_folder(file.parent_path()); !made) return fail(made);
  Fd fd(::open(file.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
  if (!fd) return fail_errno("cannot open " + file.string());
  const struct flock whole{.l_type = F_WRLCK};
  const Time deadline = std::chrono::steady_clock::now() + kDyingTime;
  while (::fcntl(fd.get(), F_SETLK, &whole) != 0) {
    if (std::chrono::steady_clock::now() > deadline) {
      return fail(Code::conflict, fmt::format("{} is in use by process {}; stop that first",
                                              file.parent_path().string(), lock_holder(file)));
    }
    std::this_thread::sleep_for(2ms);
  }
  return fd;
}

pid_t lock_holder(const std::filesystem::path& file) {
  const Fd fd(::open(file.c_str(), O_RDONLY | O_CLOEXEC));
  struct flock whole{.l_type = F_WRLCK};
  if (!fd || ::fcntl(fd.get(), F_GETLK, &whole) != 0 || whole.l_type == F_UNLCK) return 0;
  return whole.l_pid;
}

Result<> become(std::vector<std::string> command) {
  std::vector<char*> argv;
  argv.reserve(command.size() + 1);
  for (std::string& word : command) argv.push_back(word.data());
  argv.push_back(nullptr);
  ::execvp(argv[0], argv.data());
  return fail_errno("cannot run " + command[0]);
}

void raise_file_limit() {
  rlimit files{};
  ::getrlimit(RLIMIT_NOFILE, &files);
  files.rlim_cur = files.rlim_max;
  ::setrlimit(RLIMIT_NOFILE, &files);
}

void return_memory_in_background() {
  bool on = true;
  if (::mallctl != nullptr) ::mallctl("background_thread", nullptr, nullptr, &on, sizeof on);
}

void raise_priority(int nice) {
  if (::setpriority(PRIO_PROCESS, 0, nice) != 0)
    spdlog::warn("not permitted to raise its priority");
}

void shield_from_memory_pressure() {
  // Under a finite limit, locking future memory would turn growth into failed allocations.
  const rlimit unlimited{RLIM_INFINITY, RLIM_INFINITY};
  if (::setrlimit(RLIMIT_MEMLOCK, &unlimited) != 0 ||
      ::mlockall(MCL_CURRENT | MCL_FUTURE | MCL_ONFAULT) != 0) {
    spdlog::warn("not permitted to lock memory");
  }
  if (!(std::ofstream("/proc/self/oom_score_adj") << -1000 << std::flush)) {
    spdlog::warn("not permitted to keep the OOM killer off");
  }
  if (::prctl(PR_SET_IO_FLUSHER, 1, 0, 0, 0) != 0)
    spdlog::warn("not permitted to be an I/O flusher");
}

void announce_ready(const std::string& name) {
  spdlog::info("{} is serving", name);
  ::sd_notify(0, "READY=1");
}

Task<> feed_watchdog(Loop& loop) {
  uint64_t limit_us = 0;
  while (::sd_watchdog_enabled(0, &limit_us) > 0) {
    ::sd_notify(0, "WATCHDOG=1");
    co_await loop.sleep(std::chrono::microseconds(limit_us / 3));
  }
}

}  // namespace tierswap
