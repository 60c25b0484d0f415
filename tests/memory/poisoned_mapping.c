// Preloaded into a host daemon. Once the file that POISON names exists, and holds the inode number of
// a memfd, each access to the daemon's mapping of that memfd raises SIGBUS, as a hardware memory error
// does. The file is then deleted.

#define _GNU_SOURCE
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

static void* poison_on_request(void* path) {
  FILE* request;
  while (!(request = fopen(path, "re"))) usleep(10000);
  unsigned long wanted, start, end, inode;
  if (fscanf(request, "%lu", &wanted) != 1) abort();
  fclose(request);

  FILE* maps = fopen("/proc/self/maps", "re");
  const int empty = memfd_create("empty", MFD_CLOEXEC);
  for (char line[512]; fgets(line, sizeof line, maps);) {
    if (sscanf(line, "%lx-%lx %*s %*s %*s %lu", &start, &end, &inode) != 3) continue;
    if (inode != wanted || !strstr(line, "/memfd:")) continue;
    mmap((void*)start, end - start, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_FIXED, empty, 0);
    unlink(path);
  }
  fclose(maps);
  return NULL;
}

// The thread must take none of the daemon's signals.
__attribute__((constructor)) static void start(void) {
  sigset_t all, before;
  sigfillset(&all);
  pthread_sigmask(SIG_SETMASK, &all, &before);
  pthread_t thread;
  pthread_create(&thread, NULL, poison_on_request, getenv("POISON"));
  pthread_sigmask(SIG_SETMASK, &before, NULL);
}
