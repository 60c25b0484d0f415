// Preloaded into QEMU, this gives the thread that saves a guest the name that it has in Proxmox's.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <pthread.h>
#include <stdbool.h>
#include <string.h>

int pthread_setname_np(pthread_t thread, const char* name) {
  const bool saves = strcmp(name, "live_migration") == 0 || strcmp(name, "mig/src/main") == 0;
  __typeof__(pthread_setname_np)* const set_name = dlsym(RTLD_NEXT, __func__);
  return set_name(thread, saves ? "IO proxmox_save" : name);
}
