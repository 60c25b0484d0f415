// Does what QEMU does in cpr-exec. It maps a shared memfd as QEMU maps its RAM, fills it, says so,
// and executes itself once its standard input ends. The next program checks every word.
#define _GNU_SOURCE
#define _FILE_OFFSET_BITS 64
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <unistd.h>

enum { kRamBytes = 8 << 20, kWords = kRamBytes / sizeof(uint64_t) };

static uint64_t word_at(uint64_t index) { return (index + 1) * 0x9e3779b97f4a7c15; }

int main(int argc, char** argv) {
  const int fd = argc > 1 ? atoi(argv[1]) : memfd_create("ram", 0);
  if (ftruncate(fd, kRamBytes) != 0) return 1;
  void* place = mmap(NULL, kRamBytes, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  uint64_t* ram = mmap(place, kRamBytes, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_FIXED, fd, 0);
  if (argc > 1) {
    size_t wrong = 0;
    for (size_t at = 0; at < kWords; ++at) wrong += ram[at] != word_at(at);
    printf("%zu words are wrong\n", wrong);
    return 0;
  }
  for (size_t at = 0; at < kWords; ++at) ram[at] = word_at(at);
  puts("full");
  fflush(stdout);
  getchar();
  char number[16];
  snprintf(number, sizeof number, "%d", fd);
  setenv("QEMU_CPR_EXEC_STATE", number, 1);
  execvp(argv[0], (char*[]){argv[0], number, NULL});
  return 1;
}
