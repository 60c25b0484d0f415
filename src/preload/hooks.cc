// Stands between QEMU and the C library, and makes the guest's RAM a PagedMemory.
//
// QEMU reserves addresses for each block of guest memory and then maps it there with MAP_FIXED,
// which it does for nothing else. The first large block is the RAM. It is never given back: other
// threads may touch it until the process's last instant.
#include <fcntl.h>
#include <fmt/core.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdarg>

#include "base/size.h"
#include "guest/paged_memory.h"
#include "preload/orders.h"

namespace tierswap::preload {
namespace {

std::atomic<bool> caught;
std::atomic<const PagedMemory*> ram;

uint64_t number_in(const char* variable) {
  const char* text = std::getenv(variable);
  return text == nullptr ? 0 : std::strtoull(text, nullptr, 10);
}

[[noreturn]] void give_up(std::string_view reason) {
  fmt::print(stderr, "tierswap: cannot page the guest's RAM: {}\n", reason);
  ::_exit(EXIT_FAILURE);
}

bool is_large_block(size_t bytes, int protection, int flags) {
  if ((flags & MAP_FIXED) == 0 || protection != (PROT_READ | PROT_WRITE)) return false;
  const uint64_t least = number_in(kLeastRamBytes);
  return least > 0 && bytes >= least;
}

bool is_private(int flags) { return (flags & MAP_ANONYMOUS) != 0 && (flags & MAP_SHARED) == 0; }

void page(void* address, size_t bytes, int flags) {
  if (const auto runner = static_cast<pid_t>(number_in(kRunner))) ::kill(runner, kCaughtSignal);
  if (!is_private(flags)) give_up("it is shared or in a file; use plain -m, or memory-backend-ram");
  const char* socket = std::getenv(kSocket);
  auto memory = PagedMemory::attach({.socket = socket == nullptr ? "" : socket,
                                     .bytes = bytes,
                                     .resident_bytes = number_in(kResidentBytes),
                                     .kernel_faults = true,
                                     .address = address});
  if (!memory) give_up(memory.error().message);
  ram = memory->release();
}

void* map(void* address, size_t bytes, int protection, int flags, int fd, off_t offset) {
  if (is_large_block(bytes, protection, flags)) {
    if (!caught.exchange(true)) {  // Attaching comes through here again.
      page(address, bytes, flags);
      return address;
    }
    if (ram != nullptr) {
      fmt::print(stderr, "tierswap: only the first block of RAM is paged, not this one of {}\n",
                 format_size(bytes));
    }
  }
  const long mapped = ::syscall(SYS_mmap, address, bytes, protection, flags, fd, offset);
  return reinterpret_cast<void*>(mapped);  // NOLINT(*-int-to-ptr)
}

bool is_ram(const void* address) {
  const PagedMemory* memory = ram;
  if (memory == nullptr) return false;
  const auto start = reinterpret_cast<uintptr_t>(memory->bytes().data());
  return reinterpret_cast<uintptr_t>(address) - start < memory->bytes().size();
}

// QEMU advises as if the RAM were still private.
int advise(void* address, size_t bytes, int advice) {
  switch (is_ram(address) ? advice : MADV_NORMAL) {
    case MADV_DONTNEED:  // A balloon's page.
    case MADV_FREE:
      advice = MADV_REMOVE;
      break;
    case MADV_HUGEPAGE:  // Each of these would let holes be filled behind the pager's back.
    case MADV_DOFORK:
    case MADV_DODUMP:
      return 0;
    default:
      break;
  }
  return static_cast<int>(::syscall(SYS_madvise, address, bytes, advice));
}

// A device that writes to a pinned page takes no fault, so an eviction would lose what it wrote.
int open_unless_it_pins(const char* path, int flags, mode_t mode) {
  if ((flags & O_DIRECT) == 0 && !std::string_view(path).starts_with("/dev/vfio/")) {
    return static_cast<int>(::syscall(SYS_openat, AT_FDCWD, path, flags, mode));
  }
  fmt::print(stderr,
             "tierswap: {} would write to paged RAM unseen; use no passthrough, and no "
             "cache=none or cache.direct=on\n",
             path);
  errno = EPERM;
  return -1;
}

}  // namespace
}  // namespace tierswap::preload

extern "C" {

[[gnu::visibility("default")]] void* mmap64(void* address, size_t bytes, int protection, int flags,
                                            int fd, off64_t offset) noexcept {
  return tierswap::preload::map(address, bytes, protection, flags, fd, offset);
}

[[gnu::visibility("default")]] int madvise(void* address, size_t bytes, int advice) noexcept {
  return tierswap::preload::advise(address, bytes, advice);
}

[[gnu::visibility("default")]] int open64(const char* path, int flags, ...) {
  va_list rest;
  va_start(rest, flags);
  const bool creates = (flags & O_CREAT) != 0 || (flags & O_TMPFILE) == O_TMPFILE;
  const mode_t mode = creates ? va_arg(rest, mode_t) : 0;
  va_end(rest);
  return tierswap::preload::open_unless_it_pins(path, flags, mode);
}
}
