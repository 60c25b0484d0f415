// A library to preload into an ordinary program, so that `tierswap run` takes the program's heap
// for a guest's RAM. The program then runs at native speed, as it would under KVM; QEMU's emulation
// is so slow that it would hide the cost of paging. Unpaged programs load it too, to be alike.
//
// `tierswap run` pages the first large block that is mapped with mmap64() and MAP_FIXED. The JVM
// maps its heap in that way. For a program that uses jemalloc, set LIVE_HEAP_BYTES: the main thread
// then allocates from such a block, and as in a guest, freed memory is not given back to the host.
#include <err.h>
#include <jemalloc/jemalloc.h>
#include <sys/mman.h>

#include <cstdlib>
#include <memory>
#include <mutex>
#include <utility>

#pragma weak mallctl  // The JVM has no jemalloc.

namespace {

std::mutex mutex;
void* unused = nullptr;
size_t unused_bytes = 0;

void* allocate(extent_hooks_t* /*hooks*/, void* wanted, size_t bytes, size_t alignment,
               bool* zeroed, bool* committed, unsigned /*arena*/) {
  const std::scoped_lock lock(mutex);
  if (wanted != nullptr || std::align(alignment, bytes, unused, unused_bytes) == nullptr) {
    return nullptr;
  }
  *zeroed = *committed = true;
  unused_bytes -= bytes;
  return std::exchange(unused, static_cast<char*>(unused) + bytes);
}

// False means success. jemalloc does without the operations that have no hook.
extent_hooks_t hooks{.alloc = allocate,
                     .split = [](auto...) { return false; },
                     .merge = [](auto...) { return false; }};

[[gnu::constructor]] void move_heap() {
  const char* bytes = std::getenv("LIVE_HEAP_BYTES");
  if (bytes == nullptr) return;
  constexpr int kAnonymous = MAP_PRIVATE | MAP_ANONYMOUS;
  unused_bytes = std::strtoull(bytes, nullptr, 10);
  void* reserved = mmap64(nullptr, unused_bytes, PROT_NONE, kAnonymous, -1, 0);
  unused = mmap64(reserved, unused_bytes, PROT_READ | PROT_WRITE, kAnonymous | MAP_FIXED, -1, 0);
  if (unused == MAP_FAILED) err(EXIT_FAILURE, "cannot map the heap");

  unsigned arena = 0;
  size_t size = sizeof arena;
  extent_hooks_t* chosen = &hooks;
  if (mallctl("arenas.create", &arena, &size, static_cast<void*>(&chosen), sizeof(void*)) != 0 ||
      mallctl("thread.arena", nullptr, nullptr, &arena, sizeof arena) != 0) {
    errx(EXIT_FAILURE, "cannot give jemalloc the heap");
  }
}

}  // namespace

// The JVM calls mmap(), which the C library does not pass through mmap64().
extern "C" void* mmap(void* address, size_t bytes, int protection, int flags, int fd,
                      off_t offset) noexcept {
  return mmap64(address, bytes, protection, flags, fd, offset);
}
