#include "bench/child.h"

#include <fmt/format.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>

#include "daemon/process.h"
#include "io/linux/fd.h"

namespace tierswap {

Result<Child> Child::fork(const std::function<int()>& main) {
  const pid_t parent = getpid();
  const pid_t pid = ::fork();
  if (pid < 0) return fail_errno("cannot start a process");
  if (pid > 0) return Child(pid);

  prctl(PR_SET_PDEATHSIG, SIGKILL);
  setpgid(0, 0);  // Ctrl-C is for the parent, which stops things in order.
  close_range(STDERR_FILENO + 1, ~0U, 0);
  _exit(getppid() == parent ? main() : 1);
}

Result<Child> Child::spawn(const std::vector<std::string>& argv) {
  return fork([&] {
    fmt::print(stderr, "{}\n", exec_program(argv).error().message);
    return 127;
  });
}

Result<> Child::run(const std::vector<std::string>& argv) {
  auto child = spawn(argv);
  if (!child) return fail(child);
  child->reap(0);
  if (child->status_ == 0) return {};
  return fail(Code::io,
              fmt::format("`{}` {}", fmt::join(argv, " "), child->exit_description().value_or("")));
}

Child::Child(Child&& other) noexcept : pid_(std::exchange(other.pid_, 0)), status_(other.status_) {}

Child::~Child() {
  kill();
  reap(0);
}

void Child::kill() const {
  if (pid_ != 0) ::kill(pid_, SIGKILL);
}

void Child::reap(int options) {
  if (pid_ != 0 && TEMP_FAILURE_RETRY(waitpid(pid_, &status_, options)) != 0) pid_ = 0;
}

std::optional<std::string> Child::exit_description() {
  reap(WNOHANG);
  if (pid_ != 0) return std::nullopt;
  return WIFSIGNALED(status_) ? fmt::format("was killed by signal {}", WTERMSIG(status_))
                              : fmt::format("exited with status {}", WEXITSTATUS(status_));
}

}  // namespace tierswap
