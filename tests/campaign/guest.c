// guest PAGES THREADS DENSE SEED COPIED
//
// A memory guest. Each thread checks and rewrites pages of its own, and its own word in pages that all threads share.
// DENSE percent of the pages do not compress. It prints its progress four times a second, and WRONG at the first wrong word.
// The input `s` starts a storm, in which it never rests, and `c` ends that. From `k` until `f` it keeps all its pages in use, and frees none.
// When its input closes, it checks everything and exits.
//
// If COPIED is 1 it passes for a QEMU that is always migrating, both out and in. One more thread reads all its memory in order,
// while the others change the pages around that one. Another frees the last quarter, and loads it again.

#define _GNU_SOURCE
#include <poll.h>
#include <pthread.h>
#include <sched.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <unistd.h>

enum { kPage = 4096, kWords = 512, kSharedPages = 48, kMostThreads = 16, kNearPages = 48 };

static volatile uint64_t *ram, steps[kMostThreads], stopping, storming, keeping, page_being_sent;
static uint64_t pages, threads, dense, seed, copied, first_loaded_page;

// Only a page's own thread changes it. `changes` is odd meanwhile, as in a seqlock.
static struct {
  _Atomic uint64_t version, changes;
}* truth;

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

static void expect(uint64_t page, uint64_t word, uint64_t found, uint64_t wanted) {
  if (found == wanted) return;
  printf("WRONG page %lu word %lu: %lx, not %lx\n", page, word, found, wanted);
  _exit(3);
}

// Any thread may call it. A page that changes meanwhile is read, but not judged.
static void check(uint64_t page) {
  const uint64_t changes = truth[page].changes;
  uint64_t wanted[kWords], found[kWords];
  make(wanted, page, truth[page].version);
  for (int i = 0; i < kWords; ++i) found[i] = ram[page * kWords + i];
  if (changes % 2 || changes != truth[page].changes) return;
  for (int i = 0; i < kWords; ++i) expect(page, i, found[i], wanted[i]);
}

static void store(uint64_t page, uint64_t version) {
  ++truth[page].changes;
  make(ram + page * kWords, page, truth[page].version = version);
  ++truth[page].changes;
}

static void store_through_kernel(const int ends[2], uint64_t page, uint64_t version) {
  uint64_t words[kWords];
  ++truth[page].changes;
  make(words, page, truth[page].version = version);
  if (write(ends[1], words, kPage) != kPage || read(ends[0], (void*)(ram + page * kWords), kPage) != kPage) {
    perror("WRONG read");
    _exit(3);
  }
  ++truth[page].changes;
}

// As a balloon does.
static void free_pages(uint64_t first, uint64_t end) {
  if (keeping) return;
  for (uint64_t page = first; page < end; ++page) ++truth[page].changes;
  const int failed = madvise((void*)(ram + first * kWords), (end - first) * kPage, MADV_DONTNEED);
  for (uint64_t page = first; page < end; ++page) {
    if (!failed) truth[page].version = 0;
    ++truth[page].changes;
  }
}

static void rest_now_and_then(uint64_t* state) {
  if (draw(state) % 32 == 0 && !storming) usleep(draw(state) % 100 ? 60000 : 1000000);
}

// The daemon may bind a thread to one core, but must undo that even if it is killed meanwhile.
static void check_cores(const cpu_set_t* own) {
  cpu_set_t found;
  for (int tries = 0; tries < 180; ++tries, usleep(100000)) {
    if (sched_getaffinity(0, sizeof found, &found) == 0 && CPU_EQUAL(&found, own)) return;
  }
  puts("REPINNED");
}

static uint64_t own_page(uint64_t thread, uint64_t index) { return kSharedPages + index * threads + thread; }

static void* work(void* argument) {
  const uint64_t me = (uint64_t)argument, mine = (first_loaded_page - kSharedPages) / threads, my_word = me * 32;
  uint64_t state = seed * 16 + me, counts[kSharedPages] = {0}, clock = 0, at = 0, hot = 0;
  int ends[2];
  cpu_set_t cores;
  if (pipe(ends) != 0 || sched_getaffinity(0, sizeof cores, &cores) != 0) _exit(4);
  for (uint64_t i = 0; i < mine; ++i, ++steps[me]) {
    check(own_page(me, i));
    store(own_page(me, i), ++clock);
  }
  for (; !stopping; ++steps[me]) {
    const uint64_t where = draw(&state) % 100, what = draw(&state) % 100, shared = draw(&state) % kSharedPages;
    const int races = copied && draw(&state) % 2;
    if (draw(&state) % 2000 == 0) hot = draw(&state);
    at = (where < 40 ? at + 1 : where < 80 ? hot + draw(&state) % (mine / 6) : draw(&state)) % mine;
    if (races) at = (page_being_sent - kSharedPages - kNearPages + draw(&state) % (2 * kNearPages)) / threads % mine;
    if (!races || draw(&state) % 2) check(own_page(me, at));
    if (what >= 30 && what < 34 + seed % 2 * 2 && !races) at = draw(&state) % mine;  // So that the page may be absent.
    if (what < 30) {
      store(own_page(me, at), races && what < 3 ? 0 : ++clock);
    } else if (what < 34) {
      store_through_kernel(ends, own_page(me, at), ++clock);
    } else if (what < 36 && seed % 2) {
      free_pages(own_page(me, at), own_page(me, at) + 1);
    } else if (what < 42) {
      expect(shared, my_word, ram[shared * kWords + my_word], counts[shared]);
      ram[shared * kWords + my_word] = ++counts[shared];
    }
    rest_now_and_then(&state);
  }
  for (uint64_t i = 0; i < mine; ++i, ++steps[me]) check(own_page(me, i));
  for (uint64_t i = 0; i < kSharedPages; ++i) expect(i, my_word, ram[i * kWords + my_word], counts[i]);
  check_cores(&cores);
  return NULL;
}

// Its reads do not count as progress, since they need no frames.
static void* send_memory(void* argument) {
  uint64_t state = seed * 16 + (uint64_t)argument;
  prctl(PR_SET_NAME, "live_migration");
  while (!stopping) {
    for (uint64_t page = kSharedPages; page < pages && !stopping; ++page) {
      check(page_being_sent = page);
      if (page % 4 == 0) rest_now_and_then(&state);
    }
    usleep(600000);
  }
  return NULL;
}

// QEMU only reads the pages that arrive as zeros.
static void* load_memory(void* argument) {
  uint64_t state = seed * 16 + (uint64_t)argument, clock = 0, only_reads = 0;
  prctl(PR_SET_NAME, "multifdrecv_0");
  while (!stopping) {
    if (draw(&state) % 3) free_pages(first_loaded_page, pages);
    for (uint64_t page = first_loaded_page; page < pages; ++page) {
      only_reads ^= draw(&state) % 40 == 0;
      only_reads && !keeping ? check(page) : store(page, ++clock);
      if (page % 4 == 0) rest_now_and_then(&state);
    }
    usleep(1500000);
    for (uint64_t page = first_loaded_page; page < pages; ++page) check(page);
  }
  return NULL;
}

static void obey_input(void) {
  char order = 0;
  if (poll(&(struct pollfd){STDIN_FILENO, POLLIN}, 1, 250) <= 0) return;
  stopping = read(STDIN_FILENO, &order, 1) != 1;
  if (order == 's' || order == 'c') storming = order == 's';
  if (order == 'k' || order == 'f') keeping = order == 'k';
}

int main(int argc, char** argv) {
  pages = atol(argv[1]);
  threads = atol(argv[2]);
  dense = atol(argv[3]);
  seed = atol(argv[4]);
  copied = atol(argv[5]);
  first_loaded_page = copied ? pages * 3 / 4 : pages;
  truth = calloc(pages, sizeof *truth);
  setvbuf(stdout, NULL, _IOLBF, 0);
  if (copied) prctl(PR_SET_NAME, "qemu-guest");
  // QEMU maps RAM in these two steps, which is how `tierswap run` knows it.
  void* place = mmap64(NULL, pages * kPage, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  ram = mmap64(place, pages * kPage, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0);
  pthread_t workers[kMostThreads];
  const uint64_t all = threads + 2 * copied;
  for (uint64_t i = 0; i < all; ++i) pthread_create(workers + i, NULL, i < threads ? work : i == threads ? send_memory : load_memory, (void*)i);
  for (uint64_t joined = 0; joined < all;) {
    if (stopping) {
      usleep(50000);
    } else {
      obey_input();
    }
    while (joined < all && pthread_tryjoin_np(workers[joined], NULL) == 0) ++joined;
    uint64_t sum = 0;
    for (uint64_t i = 0; i < threads; ++i) sum += steps[i];
    printf("done %lu\n", sum);
  }
  puts("checked");
  _exit(0);
}
