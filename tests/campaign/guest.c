// guest PAGES THREADS DENSE SEED
//
// A memory guest. Each thread checks and rewrites pages of its own, and its own word in pages that all threads share.
// DENSE percent of the pages do not compress. It prints its progress four times a second, and WRONG at the first wrong word.
// When its input closes, it checks everything and exits.

#define _GNU_SOURCE
#include <poll.h>
#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <unistd.h>

enum { kPage = 4096, kWords = 512, kSharedPages = 48, kMostThreads = 16 };

static volatile uint64_t *ram, steps[kMostThreads], stopping;
static uint64_t pages, threads, dense, seed;

static uint64_t draw(uint64_t* state) {
  uint64_t z = *state += 0x9e3779b97f4a7c15;
  z = (z ^ z >> 30) * 0xbf58476d1ce4e5b9;
  return z ^ z >> 27;
}

// Version 0 is zeros.
static void make(volatile uint64_t* to, uint64_t page, uint64_t version) {
  uint64_t state = seed << 48 ^ page << 28 ^ version;
  const uint64_t filled = version == 0 ? 0 : draw(&state) % 100 < dense ? kWords : 32 + draw(&state) % 480;
  for (uint64_t i = 0; i < kWords; ++i) to[i] = i < filled ? draw(&state) : 0;
}

static void expect(uint64_t page, uint64_t word, uint64_t wanted) {
  const uint64_t found = ram[page * kWords + word];
  if (found == wanted) return;
  printf("WRONG page %lu word %lu: %lx, not %lx\n", page, word, found, wanted);
  _exit(3);
}

static void check(uint64_t page, uint64_t version) {
  uint64_t wanted[kWords];
  make(wanted, page, version);
  for (int i = 0; i < kWords; ++i) expect(page, i, wanted[i]);
}

static void store_through_kernel(const int ends[2], uint64_t page, uint64_t version) {
  uint64_t words[kWords];
  make(words, page, version);
  if (write(ends[1], words, kPage) == kPage && read(ends[0], (void*)(ram + page * kWords), kPage) == kPage) return;
  perror("WRONG read");
  _exit(3);
}

static uint64_t own_page(uint64_t thread, uint64_t index) { return kSharedPages + index * threads + thread; }

static void* work(void* argument) {
  const uint64_t me = (uint64_t)argument, mine = (pages - kSharedPages) / threads, my_word = me * 32;
  uint64_t state = seed * 16 + me, counts[kSharedPages] = {0}, clock = 0, at = 0, hot = 0;
  uint64_t* versions = calloc(mine, sizeof *versions);
  int ends[2];
  if (pipe(ends) != 0) _exit(4);
  for (uint64_t i = 0; i < mine; ++i, ++steps[me]) {
    check(own_page(me, i), 0);
    make(ram + own_page(me, i) * kWords, own_page(me, i), versions[i] = ++clock);
  }
  for (; !stopping; ++steps[me]) {
    const uint64_t where = draw(&state) % 100, what = draw(&state) % 100, shared = draw(&state) % kSharedPages;
    if (draw(&state) % 2000 == 0) hot = draw(&state);
    at = (where < 40 ? at + 1 : where < 80 ? hot + draw(&state) % (mine / 6) : draw(&state)) % mine;
    check(own_page(me, at), versions[at]);
    if (what < 30) {
      make(ram + own_page(me, at) * kWords, own_page(me, at), versions[at] = ++clock);
    } else if (what < 34) {
      at = draw(&state) % mine;
      store_through_kernel(ends, own_page(me, at), versions[at] = ++clock);
    } else if (what < 36 && seed % 2) {  // As a balloon does.
      at = draw(&state) % mine;
      if (madvise((void*)(ram + own_page(me, at) * kWords), kPage, MADV_DONTNEED) == 0) versions[at] = 0;
    } else if (what < 42) {
      expect(shared, my_word, counts[shared]);
      ram[shared * kWords + my_word] = ++counts[shared];
    }
    if (draw(&state) % 32 == 0) usleep(draw(&state) % 100 ? 60000 : 1000000);
  }
  for (uint64_t i = 0; i < mine; ++i, ++steps[me]) check(own_page(me, i), versions[i]);
  for (uint64_t i = 0; i < kSharedPages; ++i) expect(i, my_word, counts[i]);
  return NULL;
}

int main(int argc, char** argv) {
  pages = atol(argv[1]);
  threads = atol(argv[2]);
  dense = atol(argv[3]);
  seed = atol(argv[4]);
  setvbuf(stdout, NULL, _IOLBF, 0);
  // QEMU maps RAM in these two steps, which is how `tierswap run` knows it.
  void* place = mmap64(NULL, pages * kPage, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  ram = mmap64(place, pages * kPage, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0);
  pthread_t workers[kMostThreads];
  for (uint64_t i = 0; i < threads; ++i) pthread_create(workers + i, NULL, work, (void*)i);
  for (uint64_t joined = 0; joined < threads;) {
    if (stopping) {
      usleep(50000);
    } else {
      stopping = poll(&(struct pollfd){STDIN_FILENO, POLLIN}, 1, 250) > 0;
    }
    while (joined < threads && pthread_tryjoin_np(workers[joined], NULL) == 0) ++joined;
    uint64_t sum = 0;
    for (uint64_t i = 0; i < threads; ++i) sum += steps[i];
    printf("done %lu\n", sum);
  }
  puts("checked");
  _exit(0);
}
