#include "daemon/process.h"

#include <fcntl.h>
#include <spawn.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <systemd/sd-daemon.h>

#include <algorithm>
#include <array>
#include <fstream>

#include "daemon/tuning.h"
#include "io/linux/fd.h"

namespace tierswap {
namespace {

Fd to_waiting_parent;  // See detach_once_ready().

std::vector<char*> argv_of(std::vector<std::string>& command) {
  std::vector<char*> argv(command.size() + 1);
  std::ranges::transform(command, argv.begin(), [](std::string& word) { return word.data(); });
  return argv;
}

}  // namespace

Result<> exec_program(std::vector<std::string> command, std::string file) {
  if (file.empty()) file = command.front();
  ::execvp(file.c_str(), argv_of(command).data());
  return fail_errno("cannot run " + file);
}

Result<> run_program(std::vector<std::string> command) {
  const std::vector<char*> argv = argv_of(command);
  pid_t child = 0;
  if (const int error = ::posix_spawnp(&child, argv[0], nullptr, nullptr, argv.data(), environ))
    return fail_errno("cannot run " + command.front(), error);
  int status = 0;
  if (::waitpid(child, &status, 0) == child && status == 0) return {};
  return fail(Code::conflict, command.front() + " has failed");
}

void forbid_core_dumps() { ::prctl(PR_SET_DUMPABLE, 0, 0, 0, 0); }

void raise_file_limit() {
  rlimit files{};
  ::getrlimit(RLIMIT_NOFILE, &files);
  files.rlim_cur = files.rlim_max;
  ::setrlimit(RLIMIT_NOFILE, &files);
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
  if (const Fd parent = std::move(to_waiting_parent)) ::send(parent.get(), "", 1, MSG_NOSIGNAL);
}

void become_main_process() {
  ::sd_notifyf(0, "MAINPID=%d", ::getpid());
  ::sd_notify_barrier(0, tuning::kServiceManagerTimeout / 1us);
}

Result<> detach_once_ready() {
  std::array<int, 2> ends{};
  if (::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()) != 0)
    return fail_errno("cannot make a socket");
  const Fd from_child(ends[0]);
  to_waiting_parent = Fd(ends[1]);
  const pid_t child = ::fork();
  if (child <= 0) return child == 0 ? Result<>() : fail_errno("cannot fork");
  to_waiting_parent = Fd();
  char ready = 0;
  ::_exit(TEMP_FAILURE_RETRY(::read(from_child.get(), &ready, 1)) == 1 ? EXIT_SUCCESS
                                                                       : EXIT_FAILURE);
}

Task<> feed_watchdog(Loop& loop, std::function<Future<>()> other_loop_turns) {
  uint64_t limit_us = 0;
  while (::sd_watchdog_enabled(0, &limit_us) > 0) {
    if (other_loop_turns) co_await other_loop_turns();
    ::sd_notify(0, "WATCHDOG=1");
    co_await loop.sleep(std::chrono::microseconds(limit_us / 3));
  }
}

std::filesystem::path program_folder() {
  std::error_code ignored;
  return std::filesystem::read_symlink("/proc/self/exe", ignored).parent_path();
}

Result<std::filesystem::path> find_library_to_preload(const std::string& name) {
  const std::filesystem::path here = program_folder();
  if (here.native().find_first_of(" :$") != std::string::npos) {
    return fail(Code::invalid,
                fmt::format("a library cannot be preloaded from '{}'; install tierswap in a folder "
                            "whose path has no space, colon or dollar sign",
                            here.string()));
  }
  for (const std::filesystem::path& folder : {here, here.parent_path() / "lib/tierswap"}) {
    const std::filesystem::path library = folder / name;
    if (Fd(::open(library.c_str(), O_RDONLY | O_CLOEXEC))) return library;
    if (errno != ENOENT) return fail_errno("cannot read " + library.string());
  }
  return fail(Code::not_found, fmt::format("{} is not in {}; run `make`", name, here.string()));
}

}  // namespace tierswap
