// Maps a shared memfd as QEMU maps its RAM, fills it, and lets that file leave in one of several
// ways. It prints the first expectation that fails, and exits with 1.
//
//     passes_ram_on execvp|execve|sendmsg|peer|balloon
//
// A program that it executes is itself, with the descriptor in place of the way.
#define _GNU_SOURCE
#define _FILE_OFFSET_BITS 64
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#define EXPECT(holds) ((holds) ? (void)0 : (fprintf(stderr, "not so: %s\n", #holds), _exit(1)))

enum { kPageBytes = 4096, kRamBytes = 8 << 20, kFilling = 0x5a };

static char* map_ram(int fd) {
  void* place = mmap(NULL, kRamBytes, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  return mmap(place, kRamBytes, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_FIXED, fd, 0);
}

// As a QEMU does whose mem-path is in another's /proc.
static void open_as_peer(pid_t owner, int fd) {
  char path[64];
  char byte;
  snprintf(path, sizeof path, "/proc/%d/fd/%d", owner, fd);
  const int own = open(path, O_RDWR);
  EXPECT(own >= 0);
  EXPECT(pread(own, &byte, 1, 0) == 0);
  EXPECT(ftruncate(own, kRamBytes) != 0);
  EXPECT(mmap(NULL, kRamBytes, PROT_READ | PROT_WRITE, MAP_SHARED, own, 0) == MAP_FAILED);
}

static ssize_t send_file(int fd) {
  int ends[2];
  EXPECT(socketpair(AF_UNIX, SOCK_STREAM, 0, ends) == 0);
  _Alignas(struct cmsghdr) char control[CMSG_SPACE(sizeof fd)] = {0};
  const struct msghdr message = {.msg_iov = &(struct iovec){"", 1},
                                 .msg_iovlen = 1,
                                 .msg_control = control,
                                 .msg_controllen = sizeof control};
  struct cmsghdr* rights = CMSG_FIRSTHDR(&message);
  *rights = (struct cmsghdr){CMSG_LEN(sizeof fd), SOL_SOCKET, SCM_RIGHTS};
  memcpy(CMSG_DATA(rights), &fd, sizeof fd);
  return sendmsg(ends[0], &message, 0);
}

int main(int argc, char** argv) {
  EXPECT(argc == 2);
  if (atoi(argv[1]) > 0) {
    printf("the next program's RAM begins with %d\n", *map_ram(atoi(argv[1])));
    return 0;
  }
  const int fd = memfd_create("ram", MFD_CLOEXEC);
  EXPECT(ftruncate(fd, kRamBytes) == 0);
  char* ram = map_ram(fd);
  memset(ram, kFilling, kRamBytes);

  char number[16];
  snprintf(number, sizeof number, "%d", fd);
  char* next[] = {argv[0], number, NULL};
  EXPECT(fcntl(fd, F_SETFD, 0) == 0);
  if (strcmp(argv[1], "execvp") == 0) EXPECT(execvp(next[0], next) == -1 && errno == EPERM);
  if (strcmp(argv[1], "execve") == 0) execve(next[0], next, environ);
  if (strcmp(argv[1], "sendmsg") == 0)
    EXPECT(send_file(STDOUT_FILENO) == 1 && send_file(fd) == -1 && errno == EPERM);
  if (strcmp(argv[1], "peer") == 0) {
    int status = -1;
    if (fork() == 0) {
      open_as_peer(getppid(), fd);
      EXPECT(execvp("true", (char*[]){"true", NULL}) == 0);
    }
    EXPECT(wait(&status) > 0 && status == 0);
  }
  if (strcmp(argv[1], "balloon") == 0) {
    EXPECT(fallocate(fd, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 0, kPageBytes) == 0);
    EXPECT(madvise(ram, kPageBytes, MADV_DONTNEED) == 0 && ram[0] == 0);
  }
  for (int at = kPageBytes; at < kRamBytes; ++at) EXPECT(ram[at] == kFilling);
}
