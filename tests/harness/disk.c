// Preloaded into a daemon, this stands between it and its NVM file. Its environment says what to do.
//
// UNSYNCED     names a log of the sectors that each write replaces, which are kept until a sync that began later has ended.
//              A power cut may then undo them. The log starts with the offset of its first entry that is not yet synced.
//              An entry is: offset 8 | length 8 | the former bytes.
// DISK_COUNTS  names a file of three numbers: the writes that have begun, those of them that are synced, and the syncs.
// SYNCS_LIE    if set, nothing ever counts as synced, which the campaign must notice.
// DISK_HANGS   names a file. While that exists, no read and no sync ends.
// DISK_FAILS   names a file. While that exists, every read fails.
// DISK_MISREADS names a file. While that exists, one read in four has a wrong bit, but none in the same block within ten seconds.
// NO_IO_URING  if set, the daemon gets no ring, whose reads this library would not see.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdbool.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

enum { kSector = 512, kBlock = 4096, kMostBlocks = 1 << 17, kLogHeader = 8, kEntryHeader = 16 };

static pthread_mutex_t log_lock = PTHREAD_MUTEX_INITIALIZER;
static int log_fd = -1;
static uint64_t log_synced, log_end, log_truncations;

static struct {
  _Atomic uint64_t writes, synced_writes, syncs;
}* counts;

__attribute__((constructor)) static void set_up(void) {
  srand(getpid());
  const int fd = open(getenv("DISK_COUNTS"), O_RDWR | O_CREAT | O_CLOEXEC, 0600);
  syscall(SYS_ftruncate, fd, sizeof *counts);
  counts = mmap(NULL, sizeof *counts, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
  close(fd);
}

static bool is_nvm(int fd) {
  char link[32], path[512];
  sprintf(link, "/proc/self/fd/%d", fd);
  const ssize_t length = readlink(link, path, sizeof path);
  return length > 5 && memcmp(path + length - 5, "/nvm0", 5) == 0;
}

static bool is_on(const char* name) { return getenv(name) && access(getenv(name), F_OK) == 0; }

static void hang_if_told(void) {
  while (is_on("DISK_HANGS")) usleep(20000);
}

// Opens the log at its first use, and drops an entry that an earlier run left unfinished.
static void lock_log(void) {
  pthread_mutex_lock(&log_lock);
  if (log_fd >= 0) return;
  log_fd = open(getenv("UNSYNCED"), O_RDWR | O_CREAT | O_CLOEXEC, 0600);
  const uint64_t size = lseek(log_fd, 0, SEEK_END);
  if (syscall(SYS_pread64, log_fd, &log_synced, kLogHeader, 0) != kLogHeader || log_synced < kLogHeader || log_synced > size) {
    log_synced = kLogHeader;
  }
  uint64_t entry[2];
  log_end = log_synced;
  while (syscall(SYS_pread64, log_fd, entry, kEntryHeader, log_end) == kEntryHeader && log_end + kEntryHeader + entry[1] <= size) {
    log_end += kEntryHeader + entry[1];
  }
  syscall(SYS_ftruncate, log_fd, log_end);
  syscall(SYS_pwrite64, log_fd, &log_synced, kLogHeader, 0);
}

ssize_t pwritev(int fd, const struct iovec* parts, int count, off_t offset) {
  const bool to_nvm = is_nvm(fd);
  if (to_nvm && (fcntl(fd, F_GETFL) & O_DSYNC) && !getenv("SYNCS_LIE")) {  // It is its own sync.
    hang_if_told();
    return syscall(SYS_pwritev, fd, parts, count, offset, 0);
  }
  counts->writes += to_nvm;
  if (!to_nvm || !getenv("UNSYNCED")) return syscall(SYS_pwritev, fd, parts, count, offset, 0);
  uint64_t end = offset;
  for (int i = 0; i < count; ++i) end += parts[i].iov_len;
  const uint64_t first = offset / kSector * kSector;
  const uint64_t length = (end + kSector - 1) / kSector * kSector - first;
  uint64_t* entry = calloc(1, kEntryHeader + length);
  entry[0] = first;
  entry[1] = length;
  lock_log();
  syscall(SYS_pread64, fd, entry + 2, length, first);
  log_end += syscall(SYS_pwrite64, log_fd, entry, kEntryHeader + length, log_end);
  const ssize_t written = syscall(SYS_pwritev, fd, parts, count, offset, 0);
  pthread_mutex_unlock(&log_lock);
  free(entry);
  return written;
}

ssize_t pwrite(int fd, const void* data, size_t length, off_t offset) {
  return pwritev(fd, &(struct iovec){(void*)data, length}, 1, offset);
}

// A sync takes a while, so that a power cut often falls into one.
static int sync_nvm(long call, int fd) {
  hang_if_told();
  if (!getenv("UNSYNCED") || getenv("SYNCS_LIE")) return syscall(call, fd);
  lock_log();
  const uint64_t covered = log_end, truncations = log_truncations;
  pthread_mutex_unlock(&log_lock);
  usleep(rand() % 50 ? rand() % 1500 : 20000);
  const int result = syscall(call, fd);
  lock_log();
  if (result == 0 && truncations == log_truncations && covered > log_synced) {
    log_synced = covered;
    if (log_synced == log_end) {
      log_synced = log_end = kLogHeader;
      syscall(SYS_ftruncate, log_fd, kLogHeader);
      ++log_truncations;
    }
    syscall(SYS_pwrite64, log_fd, &log_synced, kLogHeader, 0);
  }
  pthread_mutex_unlock(&log_lock);
  return result;
}

static int sync_by(long call, int fd) {
  if (!is_nvm(fd)) return syscall(call, fd);
  const uint64_t covered = counts->writes;
  const int result = sync_nvm(call, fd);
  counts->synced_writes = covered;
  ++counts->syncs;
  return result;
}

int fdatasync(int fd) { return sync_by(SYS_fdatasync, fd); }
int fsync(int fd) { return sync_by(SYS_fsync, fd); }

static void misread(const struct iovec* part, off_t offset, size_t length) {
  static _Atomic time_t misread_at[kMostBlocks];
  size_t at = rand() % length;
  _Atomic time_t* last = &misread_at[(offset + at) / kBlock % kMostBlocks];
  if (rand() % 4 || time(NULL) < *last + 10) return;
  *last = time(NULL);
  while (at >= part->iov_len) at -= part++->iov_len;
  ((char*)part->iov_base)[at] ^= 1;
}

ssize_t preadv2(int fd, const struct iovec* parts, int count, off_t offset, int flags) {
  if ((is_on("DISK_HANGS") || is_on("DISK_FAILS")) && is_nvm(fd)) {
    if (flags & RWF_NOWAIT) {
      errno = EAGAIN;
      return -1;
    }
    hang_if_told();
    if (is_on("DISK_FAILS")) {
      errno = EIO;
      return -1;
    }
  }
  const ssize_t length = syscall(SYS_preadv2, fd, parts, count, offset, 0, flags);
  if (length > 0 && is_on("DISK_MISREADS") && is_nvm(fd)) misread(parts, offset, length);
  return length;
}

ssize_t preadv(int fd, const struct iovec* parts, int count, off_t offset) { return preadv2(fd, parts, count, offset, 0); }

ssize_t pread(int fd, void* data, size_t length, off_t offset) { return preadv(fd, &(struct iovec){data, length}, 1, offset); }

int io_uring_queue_init(unsigned entries, void* ring, unsigned flags) {
  int (*real)(unsigned, void*, unsigned) = dlsym(RTLD_NEXT, "io_uring_queue_init");
  return getenv("NO_IO_URING") ? -ENOSYS : real(entries, ring, flags);
}
