// While the file FLAG exists, epoll takes no new descriptor, as at fs.epoll.max_user_watches.
#include <errno.h>
#include <sys/epoll.h>
#include <sys/syscall.h>
#include <unistd.h>

int epoll_ctl(int set, int operation, int fd, struct epoll_event* event) {
  if (operation == EPOLL_CTL_ADD && access(FLAG, F_OK) == 0) {
    errno = ENOSPC;
    return -1;
  }
  return (int)syscall(SYS_epoll_ctl, set, operation, fd, event);
}
