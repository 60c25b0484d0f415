// A log that nobody reads does not keep a process from dying.
#include "daemon/fatal_signals.h"

#include <gtest/gtest.h>
#include <sys/socket.h>

#include <array>
#include <csignal>

#include "base/result.h"

namespace tierswap {
namespace {

// A process that stands still is killed in the end, so that the test fails and does not hang.
void log_to_unread_socket(bool is_full) {
  std::array<int, 2> ends{};
  const int least = 1;  // It then takes a few lines.
  if (::socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data()) != 0 ||
      ::setsockopt(ends[1], SOL_SOCKET, SO_SNDBUF, &least, sizeof least) != 0) {
    ::_exit(1);
  }
  while (is_full && ::send(ends[1], "x", 1, MSG_DONTWAIT) == 1) continue;
  ::dup2(ends[1], STDERR_FILENO);
  std::signal(SIGALRM, [](int) { ::_exit(1); });
  ::alarm(30);
}

[[gnu::noinline, clang::disable_tail_calls]] void trap_at_depth(int depth) {
  if (depth == 0) __builtin_debugtrap();
  if (depth > 0) trap_at_depth(depth - 1);
}

TEST(UnreadLog, DoesNotHoldUpABrokenInvariant) {
  EXPECT_EXIT((log_to_unread_socket(true), ensure(false, "this is a test")),
              testing::KilledBySignal(SIGABRT), "");
}

TEST(UnreadLog, NorALongStack) {
  const auto crash = [] {
    log_to_unread_socket(false);
    explain_fatal_signals();
    trap_at_depth(64);
  };
  EXPECT_EXIT(crash(), testing::KilledBySignal(SIGTRAP), "");
}

}  // namespace
}  // namespace tierswap
