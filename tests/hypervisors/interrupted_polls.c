// Every second poll() of the main thread fails as if a signal had been handled meanwhile.
#define _GNU_SOURCE
#include <errno.h>
#include <poll.h>
#include <stdio.h>
#include <unistd.h>

int poll(struct pollfd* files, nfds_t count, int timeout_ms) {
  static unsigned calls;
  if (gettid() == getpid() && ++calls % 2 == 1) {
    dprintf(STDERR_FILENO, "a poll was interrupted\n");
    errno = EINTR;
    return -1;
  }
  const struct timespec timeout = {timeout_ms / 1000, timeout_ms % 1000 * 1000000L};
  return ppoll(files, count, timeout_ms < 0 ? NULL : &timeout, NULL);
}
