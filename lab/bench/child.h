// A process that this one has forked. It is killed when its owner is destroyed, and at the latest
// when the thread that made it ends.
#pragma once

#include <sys/types.h>

#include <functional>
#include <optional>
#include <vector>

#include "base/result.h"

namespace tierswap {

class Child {
 public:
  // The child keeps no descriptor but the standard three. It exits with what `main` returns, and
  // runs no destructors.
  static Result<Child> fork(const std::function<int()>& main);
  static Result<Child> spawn(const std::vector<std::string>& argv);
  // Runs a program to its end. It prints its own errors.
  static Result<> run(const std::vector<std::string>& argv);

  Child(Child&& other) noexcept;
  ~Child();

  pid_t pid() const { return pid_; }
  void kill() const;  // Does not wait.

  // How it ended, as in "exited with status 1", or nothing while it runs.
  std::optional<std::string> exit_description();

 private:
  explicit Child(pid_t pid) : pid_(pid) {}
  void reap(int options);

  pid_t pid_;  // 0 once it has been reaped.
  int status_ = 0;
};

}  // namespace tierswap
