// Preloaded into a host daemon. While the file that POISON names exists, it holds an inode number and
// an offset, and that page of that memfd seems to have a hardware memory error. Each access that fails
// for it adds a byte to the file.

#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static int read_poison(unsigned long* inode, long* offset) {
  FILE* file = fopen(getenv("POISON"), "re");
  if (!file) return 0;
  const int fields = fscanf(file, "%lu %ld", inode, offset);
  fclose(file);
  return fields == 2;
}

static int fail_with(int error) {
  const int file = open(getenv("POISON"), O_WRONLY | O_APPEND | O_CLOEXEC);
  syscall(SYS_write, file, " ", 1);
  close(file);
  errno = error;
  return -1;
}

// As the kernel does, it returns the pages before that one, if there are any.
ssize_t pread(int fd, void* buffer, size_t length, off_t at) {
  unsigned long inode;
  long bad;
  struct stat about;
  if (fcntl(fd, F_GET_SEALS) > 0 && read_poison(&inode, &bad) && fstat(fd, &about) == 0 &&
      about.st_ino == inode && at <= bad && bad < at + (long)length) {
    if (at == bad) return fail_with(EIO);
    length = bad - at;
  }
  return syscall(SYS_pread64, fd, buffer, length, at);
}

int madvise(void* address, size_t length, int advice) {
  unsigned long inode, start, offset, mapped;
  long bad;
  int is_hit = 0;
  if (advice == MADV_POPULATE_READ && read_poison(&inode, &bad)) {
    FILE* maps = fopen("/proc/self/maps", "re");
    while (fscanf(maps, "%lx-%*x %*s %lx %*s %lu%*[^\n]", &start, &offset, &mapped) == 3) {
      is_hit |= mapped == inode && start + bad - offset - (unsigned long)address < length;
    }
    fclose(maps);
  }
  return is_hit ? fail_with(EHWPOISON) : syscall(SYS_madvise, address, length, advice);
}
