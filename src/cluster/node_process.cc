#include "cluster/node_process.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>
#include <fstream>
#include <thread>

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
  if (before_exec) before_exec(node);
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);  // After the hook: a change of credentials would clear it.
  if (::getppid() == parent) fmt::print(stderr, "{}\n", become(node.argv).error().message);
  ::_exit(EXIT_FAILURE);
}

bool reap_process(LocalNode& node) {
  if (node.pid == 0 || ::waitpid(node.pid, nullptr, WNOHANG) == 0) return false;
  node.pid = 0;
  return true;
}

void kill_processes(std::span<LocalNode> nodes) {
  for (const LocalNode& node : nodes) {
    if (node.pid != 0) ::kill(node.pid, SIGKILL);
  }
  for (LocalNode& node : nodes) {
    if (node.pid != 0) ::waitpid(std::exchange(node.pid, 0), nullptr, 0);
    for (pid_t holder = 0;
         (holder = lock_holder(node_lock(node.runtime))) > 0 && ::kill(holder, SIGKILL) == 0;) {
      std::this_thread::sleep_for(2ms);
    }
  }
}

std::string last_words(const LocalNode& node) {
  std::ifstream log(node.log);
  std::string last;
  for (std::string line; std::getline(log, line);) last = line;
  return last;
}

}  // namespace tierswap
