#include "cli/cluster/node_process.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>
#include <fstream>
#include <thread>

#include "daemon/files.h"
#include "daemon/process.h"

namespace tierswap {
namespace {

void take_default_signals() {
  sigset_t none;
  sigemptyset(&none);
  ::pthread_sigmask(SIG_SETMASK, &none, nullptr);
  std::signal(SIGINT, SIG_DFL);
  std::signal(SIGTERM, SIG_DFL);
}

// A process cannot log its own SIGKILL, so its parent does.
void log_end(const LocalNode& node, pid_t pid, const std::string& how) {
  std::ofstream(node.log, std::ios::app) << fmt::format("process {} was {}\n", pid, how);
}

bool kill_and_log(const LocalNode& node, pid_t pid) {
  if (::kill(pid, SIGKILL) != 0) return false;
  log_end(node, pid, "killed by the command that runs its cluster");
  return true;
}

}  // namespace

Result<> start_process(LocalNode& node, const std::function<void(const LocalNode&)>& before_exec) {
  const Fd log(::open(node.log.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600));
  if (!log) return fail_errno("cannot open " + node.log.string());
  const pid_t parent = ::getpid();
  const pid_t child = ::fork();
  if (child < 0) return fail_errno("cannot start " + node.name);
  if (child > 0) {
    node.pid = child;
    return {};
  }
  ::dup2(log.get(), STDOUT_FILENO);
  ::dup2(log.get(), STDERR_FILENO);
  ::close_range(STDERR_FILENO + 1, ~0U, CLOSE_RANGE_CLOEXEC);
  take_default_signals();
  // When a shell exits, the kernel sends SIGHUP to every process of a job that has a stopped one.
  // So a node that may be paused needs a process group of its own.
  ::setpgid(0, 0);
  if (before_exec) before_exec(node);
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);  // After the hook: a change of credentials would clear it.
  if (::getppid() == parent) fmt::print(stderr, "{}\n", exec_program(node.argv).error().message);
  ::_exit(EXIT_FAILURE);
}

bool reap_process(LocalNode& node) {
  int status = 0;
  if (node.pid == 0 || ::waitpid(node.pid, &status, WNOHANG) == 0) return false;
  if (WIFSIGNALED(status) && WTERMSIG(status) == SIGKILL)
    log_end(node, node.pid, "ended by SIGKILL");
  node.pid = 0;
  return true;
}

void kill_processes(std::span<LocalNode> nodes) {
  for (LocalNode& node : nodes) {
    if (node.pid != 0 && !reap_process(node)) kill_and_log(node, node.pid);
  }
  for (LocalNode& node : nodes) {
    if (node.pid != 0) ::waitpid(std::exchange(node.pid, 0), nullptr, 0);
    const std::filesystem::path lock = node_lock(node.runtime);
    for (pid_t holder = 0; (holder = lock_holder(lock)) > 0 && kill_and_log(node, holder);) {
      while (lock_holder(lock) == holder) std::this_thread::sleep_for(2ms);
    }
  }
}

std::string last_log_line(const LocalNode& node) {
  std::ifstream log(node.log);
  std::string last;
  for (std::string line; std::getline(log, line);) last = line;
  return last;
}

}  // namespace tierswap
