#include "daemon/fatal_signals.h"

#include <execinfo.h>
#include <fmt/core.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstring>
#include <tuple>

#include "base/log_room.h"

namespace tierswap {
namespace {

void print_stack() {
  std::array<void*, 64> frames{};
  const int count = ::backtrace(frames.data(), frames.size());
  for (int i = 0; i < count && log_has_room(); ++i)
    ::backtrace_symbols_fd(&frames[i], 1, STDERR_FILENO);
}

// The signal may have interrupted any code, so this takes no lock and allocates nothing.
void explain_and_die(int number, siginfo_t* about, void* /*context*/) {
  const bool sent = about->si_code <= 0;
  const bool gave_reason = number == SIGABRT && sent && about->si_pid == ::getpid();
  if (!gave_reason) {
    if (!sent && number != SIGINT) print_stack();
    std::array<char, 80> line{};
    char* end = fmt::format_to(line.data(), "stopping: SIG{} from ", ::sigabbrev_np(number));
    end = sent ? fmt::format_to(end, "process {}\n", about->si_pid)
               : fmt::format_to(end, "the kernel\n");
    if (log_has_room()) std::ignore = ::write(STDERR_FILENO, line.data(), end - line.data());
  }
  ::raise(number);
}

}  // namespace

void explain_fatal_signals() {
  void* frame = nullptr;
  ::backtrace(&frame, 1);  // The first call loads a library, which a signal handler must not do.
  std::signal(SIGHUP, SIG_IGN);
  for (const int number : {SIGINT, SIGQUIT, SIGILL, SIGTRAP, SIGABRT, SIGBUS, SIGFPE, SIGUSR1,
                           SIGSEGV, SIGUSR2, SIGALRM, SIGTERM, SIGXCPU, SIGXFSZ, SIGSYS}) {
    struct sigaction action{};
    ::sigaction(number, nullptr, &action);
    if (action.sa_handler != SIG_DFL) continue;  // Ignored, or handled by a sanitizer.
    action.sa_sigaction = explain_and_die;
    action.sa_flags = SA_SIGINFO | SA_RESETHAND;
    ::sigaction(number, &action, nullptr);
  }
}

}  // namespace tierswap
