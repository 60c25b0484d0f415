// Preloaded into a daemon. While the file that RING_FAILS names exists, the kernel takes no request of a ring. Each refusal adds a byte to it.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdlib.h>
#include <unistd.h>

int io_uring_submit(void* ring) {
  int (*real)(void*) = dlsym(RTLD_NEXT, "io_uring_submit");
  const int refusals = open(getenv("RING_FAILS"), O_WRONLY | O_APPEND | O_CLOEXEC);
  if (refusals < 0) return real(ring);
  if (write(refusals, "x", 1) != 1) abort();
  close(refusals);
  return -ENOMEM;
}
