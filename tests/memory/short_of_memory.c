// Preloaded into a host daemon. While the file that NO_MEMORY names exists, the kernel seems to have
// no memory for a guest's page. Each such failure adds a byte to that file.

#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <linux/userfaultfd.h>
#include <linux/ioctl.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

int ioctl(int fd, unsigned long request, void* argument) {
  const int file = request == UFFDIO_COPY ? open(getenv("NO_MEMORY"), O_WRONLY | O_APPEND) : -1;
  if (file < 0) return syscall(SYS_ioctl, fd, request, argument);
  syscall(SYS_write, file, "", 1);
  close(file);
  errno = ENOMEM;
  return -1;
}
