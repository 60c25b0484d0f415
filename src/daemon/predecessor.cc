#include "daemon/predecessor.h"

#include <fmt/core.h>
#include <poll.h>
#include <sys/syscall.h>

#include <csignal>

#include "daemon/files.h"
#include "daemon/process.h"

namespace tierswap {

Result<Predecessor> Predecessor::find(const std::filesystem::path& runtime) {
  Predecessor found;
  found.lock_file_ = node_lock(runtime);
  const pid_t holder = lock_holder(found.lock_file_);
  found.process_ = Fd(static_cast<int>(::syscall(SYS_pidfd_open, holder, 0)));
  if (found.process_ && lock_holder(found.lock_file_) == holder) return found;
  return fail(Code::not_found,
              fmt::format("no daemon is using {}, so there is none to replace; start one instead",
                          runtime.string()));
}

Result<Fd> Predecessor::replace() const {
  become_main_process();
  if (::syscall(SYS_pidfd_send_signal, process_.get(), SIGKILL, nullptr, 0) != 0 && errno != ESRCH)
    return fail_errno("cannot end the running daemon");
  // The kernel frees a process's memory before its locks, which takes long for a large DRAM tier.
  pollfd ended{.fd = process_.get(), .events = POLLIN};
  if (TEMP_FAILURE_RETRY(::poll(&ended, 1, -1)) < 0)
    return fail_errno("cannot wait for the running daemon to end");
  return take_lock(lock_file_);
}

}  // namespace tierswap
