// Interposes on QEMU's calls to the C library, and makes the guest's RAM a PagedMemory.
//
// QEMU reserves addresses for each block of guest memory and then maps it there with MAP_FIXED,
// which it does for nothing else. The first large block is the RAM. It is never unmapped: other
// threads may touch it until the process's last instant.
//
// The other hooks keep devices from writing to the RAM unseen; see bounce.h and syscall_filter.h.
#include <fmt/core.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <array>
#include <climits>
#include <cstdarg>
#include <filesystem>

#include "attach/paged_memory.h"
#include "attach/preload/bounce.h"
#include "attach/preload/syscall_filter.h"
#include "attach/preload_env.h"
#include "base/limits.h"
#include "base/size.h"

namespace tierswap::preload {
namespace {

constexpr uint32_t kVhostSetOwner = _IO(0xaf, 0x01);

std::atomic<bool> ram_found;
std::atomic<PagedMemory*> ram;

uint64_t number_in(const char* variable) {
  const char* text = std::getenv(variable);
  return text == nullptr ? 0 : std::strtoull(text, nullptr, 10);
}

[[noreturn]] void exit_with_error(std::string_view reason) {
  fmt::print(stderr, "tierswap: cannot page the guest's RAM: {}\n", reason);
  ::_exit(EXIT_FAILURE);
}

bool is_large_block(size_t bytes, int protection, int flags) {
  if ((flags & MAP_FIXED) == 0 || protection != (PROT_READ | PROT_WRITE)) return false;
  const uint64_t min_bytes = number_in(kMinRamBytes);
  return min_bytes > 0 && bytes >= min_bytes;
}

bool is_private(int flags) { return (flags & MAP_ANONYMOUS) != 0 && (flags & MAP_SHARED) == 0; }

void attach_ram(void* address, size_t bytes, int flags) {
  if (const auto runner = static_cast<pid_t>(number_in(kRunner))) ::kill(runner, kRamFoundSignal);
  if (!is_private(flags))
    exit_with_error("it is shared or in a file; use plain -m, or memory-backend-ram");
  const char* socket = std::getenv(kSocket);
  auto memory = PagedMemory::attach({.socket = socket == nullptr ? "" : socket,
                                     .bytes = bytes,
                                     .resident_bytes = number_in(kResidentBytes),
                                     .kernel_faults = true,
                                     .address = address,
                                     .waits_for_daemon = true});
  if (!memory) exit_with_error(memory.error().message);
  ram = memory->release();
  if (const Result<> guarded = guard_ram(ram.load()->bytes()); !guarded) {
    exit_with_error(guarded.error().message);
  }
}

void* map(void* address, size_t bytes, int protection, int flags, int fd, off_t offset) {
  if (is_large_block(bytes, protection, flags)) {
    if (!ram_found.exchange(true)) {  // Attaching calls mmap() again.
      attach_ram(address, bytes, flags);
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

std::span<const char> ram_bytes() {
  const PagedMemory* memory = ram;
  return memory == nullptr ? std::span<char>() : memory->bytes();
}

uint64_t offset_in_ram(const void* address) {
  return reinterpret_cast<uintptr_t>(address) - reinterpret_cast<uintptr_t>(ram_bytes().data());
}

bool is_ram(const void* address) { return offset_in_ram(address) < ram_bytes().size(); }

int failure(int code) {
  errno = code;
  return -1;
}

int free_ram(const void* address, size_t bytes) {
  const uint64_t offset = offset_in_ram(address);
  if (offset % kPageSize != 0 || bytes > ram_bytes().size() - offset) return failure(EINVAL);
  const Result<> freed = ram.load()->free({static_cast<PageNo>(offset / kPageSize),
                                           static_cast<uint32_t>(divide_up(bytes, kPageSize))});
  return freed ? 0 : failure(EINVAL);
}

// QEMU advises as if the RAM were still private.
int advise(void* address, size_t bytes, int advice) {
  switch (is_ram(address) ? advice : MADV_NORMAL) {
    case MADV_DONTNEED:  // The balloon device frees pages this way.
    case MADV_FREE:
    case MADV_REMOVE:
      return free_ram(address, bytes);
    case MADV_HUGEPAGE:  // Each of these would let holes be filled behind the pager's back.
    case MADV_DOFORK:
    case MADV_DODUMP:
      return 0;
    default:
      return static_cast<int>(::syscall(SYS_madvise, address, bytes, advice));
  }
}

ssize_t read_parts(int fd, const iovec* parts, int count, off_t offset, int flags) {
  if (count < 0 || count > IOV_MAX) return failure(EINVAL);
  return read_unpinned(ram_bytes(), fd, {parts, static_cast<size_t>(count)}, offset, flags);
}

ssize_t read_buffer(long call, int fd, void* buffer, size_t bytes, off_t offset) {
  if (!is_ram(buffer)) return ::syscall(call, fd, buffer, bytes, offset, kChecked);
  const iovec part{buffer, bytes};
  return read_parts(fd, &part, 1, offset, 0);
}

// vhost-net and vhost-vsock copy what they write to a guest. vhost-scsi and vDPA pin, and use the
// same ioctls.
bool is_copying_vhost_device(int fd) {
  const dev_t net = makedev(10, 238);
  const dev_t vsock = makedev(10, 241);
  struct stat file{};
  return ::fstat(fd, &file) == 0 && S_ISCHR(file.st_mode) &&
         (file.st_rdev == net || file.st_rdev == vsock);
}

// The filter would refuse the same requests, but could not say why.
int control(int fd, uint32_t request, void* argument) {
  if (is_harmless_ioctl(request) || (request == kVhostSetOwner && is_copying_vhost_device(fd))) {
    return static_cast<int>(::syscall(SYS_ioctl, fd, request, argument, 0L, kChecked));
  }
  static std::array<std::atomic<bool>, _IOC_TYPEMASK + 1> explained;
  if (!explained.at(_IOC_TYPE(request)).exchange(true)) {
    std::error_code unknown;
    fmt::print(
        stderr,
        "tierswap: refused ioctl {:#x} on {}: passthrough, vhost-scsi, vDPA and RDMA cannot "
        "be used with paged RAM, since the device could write to a page that is evicted\n",
        request,
        std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", fd), unknown).string());
  }
  return failure(EPERM);
}

[[gnu::constructor]] void on_load() {
  if (const Result<> done = refuse_pinning_interfaces(); !done)
    exit_with_error(done.error().message);
}

}  // namespace
}  // namespace tierswap::preload

using namespace tierswap::preload;

#pragma GCC visibility push(default)
extern "C" {

void* mmap64(void* address, size_t bytes, int protection, int flags, int fd,
             off64_t offset) noexcept {
  return map(address, bytes, protection, flags, fd, offset);
}

int madvise(void* address, size_t bytes, int advice) noexcept {
  return advise(address, bytes, advice);
}

int ioctl(int fd, unsigned long request, ...) noexcept {
  va_list rest;
  va_start(rest, request);
  void* argument = va_arg(rest, void*);
  va_end(rest);
  return control(fd, static_cast<uint32_t>(request), argument);
}

ssize_t read(int fd, void* buffer, size_t bytes) {
  return read_buffer(SYS_read, fd, buffer, bytes, kCurrentOffset);
}

ssize_t pread(int fd, void* buffer, size_t bytes, off_t offset) {
  return offset < 0 ? failure(EINVAL) : read_buffer(SYS_pread64, fd, buffer, bytes, offset);
}

ssize_t readv(int fd, const iovec* parts, int count) {
  return read_parts(fd, parts, count, kCurrentOffset, 0);
}

ssize_t preadv(int fd, const iovec* parts, int count, off_t offset) {
  return offset < 0 ? failure(EINVAL) : read_parts(fd, parts, count, offset, 0);
}

ssize_t preadv2(int fd, const iovec* parts, int count, off_t offset, int flags) {
  return read_parts(fd, parts, count, offset, flags);
}

[[gnu::alias("pread")]] ssize_t pread64(int, void*, size_t, off64_t);
[[gnu::alias("preadv")]] ssize_t preadv64(int, const iovec*, int, off64_t);
[[gnu::alias("preadv2")]] ssize_t preadv64v2(int, const iovec*, int, off64_t, int);
}
#pragma GCC visibility pop
