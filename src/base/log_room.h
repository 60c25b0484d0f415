// Keeps a log that nobody reads from stopping its writer. A signal handler may call it.
#pragma once

#include <poll.h>
#include <unistd.h>

#include <chrono>

namespace tierswap {

// A reader of the log that has made no room for this long is taken to be stuck.
inline constexpr std::chrono::milliseconds kLogReaderPatience{50};

// Whether stderr takes a line without a wait.
inline bool log_has_room(std::chrono::milliseconds patience = kLogReaderPatience) {
  pollfd out{.fd = STDERR_FILENO, .events = POLLOUT};
  return ::poll(&out, 1, static_cast<int>(patience.count())) > 0;
}

}  // namespace tierswap
