#include "daemon/memory_keeper.h"

#include <poll.h>
#include <sched.h>
#include <spdlog/spdlog.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/un.h>
#include <sys/wait.h>

#include <csignal>

#include "base/deferred.h"
#include "daemon/tuning.h"
#include "io/linux/unix_listener.h"
#include "io/linux/watch.h"

namespace tierswap {
namespace {

std::filesystem::path socket_in(const std::filesystem::path& runtime) { return runtime / "reload"; }

// It runs beside the thread that started it, with that one's thread-local variables. So it makes
// only bare system calls, which do not fail.
int keep_memory(void* daemon_pidfd) {
  ::syscall(SYS_prctl, PR_SET_NAME, "tierswap-keeper");
  ::syscall(SYS_dup3, *static_cast<const int*>(daemon_pidfd), 0, 0);
  ::syscall(SYS_close_range, 1, ~0U, 0);
  pollfd ended{.fd = 0, .events = POLLIN};
  timespec patience{.tv_sec = tuning::kMemoryKeeperLifetime / 1s};
  ::syscall(SYS_ppoll, &ended, 1, &patience, nullptr, 0);
  return 0;
}

// Returns its pidfd. Only one may run at a time. It has every signal blocked, since the daemon's
// handlers are not for it.
Fd start_keeper(int& daemon_pidfd) {
  static std::array<std::max_align_t, 64 * kKiB / sizeof(std::max_align_t)> stack;
  sigset_t all;
  sigset_t before;
  ::sigfillset(&all);
  ::pthread_sigmask(SIG_SETMASK, &all, &before);
  const Deferred unblock([&] { ::pthread_sigmask(SIG_SETMASK, &before, nullptr); });
  int keeper = -1;
  const int flags = CLONE_VM | CLONE_PIDFD;
  const bool has_started = ::clone(keep_memory, stack.end(), flags, &daemon_pidfd, &keeper) > 0;
  return has_started ? Fd(keeper) : Fd();
}

}  // namespace

// The keeper starts with a copy of each descriptor. So the successor's connection ends, which is
// the answer, only once the keeper is closing them.
Task<> offer_memory_keeper(LinuxLoop& loop, std::filesystem::path runtime) {
  const auto listener = UnixListener::open(loop, socket_in(runtime));
  if (!listener) co_return spdlog::info("a reload will be slower: {}", listener.error().message);
  for (;;) {
    Fd successor = co_await (*listener)->accept();
    const Fd daemon(static_cast<int>(::syscall(SYS_pidfd_open, ::getpid(), 0)));
    static int argument;  // The keeper may outlive this task.
    argument = daemon.get();
    const Fd keeper = daemon ? start_keeper(argument) : Fd();
    successor = Fd();
    if (!keeper) continue;
    co_await Watch(loop, keeper.get()).readable();
    siginfo_t ignored{};
    ::waitid(P_PIDFD, keeper.get(), &ignored, WEXITED | __WCLONE);
  }
}

void ask_for_memory_keeper(const std::filesystem::path& runtime) {
  sockaddr_un address{.sun_family = AF_UNIX};
  socket_in(runtime).native().copy(address.sun_path, sizeof address.sun_path - 1);
  const Fd socket(::socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (::connect(socket.get(), reinterpret_cast<sockaddr*>(&address), sizeof address) != 0) return;
  pollfd answer{.fd = socket.get(), .events = POLLIN};
  ::poll(&answer, 1, tuning::kMemoryKeeperTimeout / 1ms);
}

}  // namespace tierswap
