// Interposes on a hypervisor's calls to the C library. The hooks of mmap() and munmap() make the
// guest's RAM a PagedMemory; see guest_ram.h. The others keep devices and other processes from
// using the RAM unseen; see bounce.h and syscall_filter.h. Whatever a monitor can ask for is
// refused there first; see monitor_guard.h.
#include <dlfcn.h>
#include <fcntl.h>
#include <fmt/core.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <climits>
#include <cstdarg>
#include <cstring>
#include <filesystem>

#include "attach/kvm_cpuid.h"
#include "attach/preload/blank_target.h"
#include "attach/preload/bounce.h"
#include "attach/preload/former_processor.h"
#include "attach/preload/guest_ram.h"
#include "attach/preload/monitor_guard.h"
#include "attach/preload/nesting_guard.h"
#include "attach/preload/sparse_migration.h"
#include "attach/preload/syscall_filter.h"
#include "attach/preload_env.h"
#include "attach/tell_user.h"
#include "io/linux/standard_streams.h"

namespace tierswap::preload {
namespace {

constexpr uint32_t kVhostSetOwner = _IO(0xaf, 0x01);

void* map(void* address, size_t bytes, int protection, int flags, int fd, off_t offset) {
  if (const auto block = claim_ram(address, bytes, protection, flags, fd)) return *block;
  if (address == nullptr && (flags & MAP_FIXED) == 0) address = suggest_address(bytes, protection);
  const long mapped = ::syscall(SYS_mmap, address, bytes, protection, flags, fd, offset);
  return reinterpret_cast<void*>(mapped);  // NOLINT(*-int-to-ptr)
}

int failure(int code) {
  errno = code;
  return -1;
}

// QEMU advises as if the RAM were still private.
int advise(void* address, size_t bytes, int advice) {
  switch (is_ram(address) ? advice : MADV_NORMAL) {
    case MADV_DONTNEED:  // The balloon device frees pages this way.
    case MADV_FREE:
    case MADV_REMOVE:
      return free_ram(address, bytes) ? 0 : failure(EINVAL);
    case MADV_HUGEPAGE:  // The pager chooses the ranges.
    case MADV_DOFORK:    // These two would let holes be filled behind the pager's back.
    case MADV_DODUMP:
      return 0;
    default:
      return static_cast<int>(::syscall(SYS_madvise, address, bytes, advice));
  }
}

// Binding a part of the RAM to a host's NUMA node would split its mapping, and a userfaultfd call
// cannot span two. The policy of shared memory belongs to its file, so it is set through an alias.
long bind_to_nodes(void* address, size_t bytes, int mode, const unsigned long* nodes,
                   unsigned long node_bits, unsigned flags) {
  void* alias = is_ram(address) ? ::mremap(address, 0, bytes, MREMAP_MAYMOVE) : address;
  if (alias == MAP_FAILED) return -1;
  const long result = ::syscall(SYS_mbind, alias, bytes, mode, nodes, node_bits, flags);
  if (alias != address) ::syscall(SYS_munmap, alias, bytes);
  return result;
}

bool sends_ram(const msghdr& message) {
  auto* header = const_cast<msghdr*>(&message);  // NOLINT(*-const-cast): for the macros.
  for (cmsghdr* part = CMSG_FIRSTHDR(header); part != nullptr; part = CMSG_NXTHDR(header, part)) {
    if (part->cmsg_level != SOL_SOCKET || part->cmsg_type != SCM_RIGHTS) continue;
    for (size_t at = 0; CMSG_LEN(at + sizeof(int)) <= part->cmsg_len; at += sizeof(int)) {
      int fd = -1;
      std::memcpy(&fd, CMSG_DATA(part) + at, sizeof fd);
      if (stands_for_ram(fd)) return true;
    }
  }
  return false;
}

// A vhost-user back end would map the empty file, and take it for the guest's memory.
ssize_t send_message(int fd, const msghdr& message, int flags) {
  if (!sends_ram(message)) return send_and_greet(fd, message, flags);
  tell_user(
      "tierswap: refused to share the guest's memory with another process: vhost-user cannot "
      "be used with paged RAM\n");
  return failure(EPERM);
}

// To free pages, QEMU punches a hole in their file and then advises. The seal refuses the first.
int allocate(int fd, int mode, off_t offset, off_t bytes) {
  if (::syscall(SYS_fallocate, fd, mode, offset, bytes) == 0) return 0;
  const int code = errno;
  const bool frees_ram = code == EPERM && (mode & FALLOC_FL_PUNCH_HOLE) != 0 && stands_for_ram(fd);
  return frees_ram ? 0 : failure(code);
}

// QEMU's live update leaves the RAM out of the migration, and expects its files to outlast an exec.
// If that fails, QEMU fails the migration and resumes the guest.
int execute(const char* program, char* const* arguments) {
  if (!has_ram()) return ::execvpe(program, arguments, environ);
  tell_user(
      "tierswap: refused to replace QEMU with {}: cpr-exec cannot be used with paged RAM, which an "
      "exec would destroy. Migrate the guest instead\n",
      program);
  return failure(EPERM);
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

#if defined(__x86_64__)
// For a nested guest, KVM pins pages of the RAM, and the processor then writes to them without a
// fault. KVM lets a guest run others only if its CPUID has VMX or SVM.
uint32_t nesting_bit_of(const kvm_cpuid_entry2& leaf) {
  constexpr uint32_t kVmx = 1 << 5;
  constexpr uint32_t kSvm = 1 << 2;
  if (leaf.function == 1) return leaf.ecx & kVmx;
  return leaf.function == 0x80000001 ? leaf.ecx & kSvm : 0;
}

// Hides those features, so that `-cpu host` lacks them, and refuses a processor that has them.
int control_cpuid(int fd, uint32_t request, CpuidList& cpuid) {
  if (request == kSetCpuid && std::ranges::any_of(cpuid.leaves(), nesting_bit_of)) {
    tell_user(
        "tierswap: nested virtualization cannot be used with paged RAM, since the processor "
        "could write to a page that is evicted\n");
    return failure(EPERM);
  }
  if (::syscall(SYS_ioctl, fd, request, &cpuid) != 0) return -1;
  if (request == kGetSupportedCpuid) {
    for (kvm_cpuid_entry2& leaf : cpuid.leaves()) leaf.ecx &= ~nesting_bit_of(leaf);
  }
  return 0;
}
#endif

// The filter would refuse the same requests, but could not say why.
int control(int fd, uint32_t request, void* argument) {
  check_registers(request, argument);
#if defined(__x86_64__)
  if (argument != nullptr && (request == kGetSupportedCpuid || request == kSetCpuid)) {
    return control_cpuid(fd, request, *static_cast<CpuidList*>(argument));
  }
#endif
  if (is_harmless_ioctl(request) || (request == kVhostSetOwner && is_copying_vhost_device(fd))) {
    return static_cast<int>(::syscall(SYS_ioctl, fd, request, argument, 0L, kChecked));
  }
  static std::array<std::atomic<bool>, _IOC_TYPEMASK + 1> explained;
  if (!explained.at(_IOC_TYPE(request)).exchange(true)) {
    std::error_code unknown;
    tell_user(
        "tierswap: refused ioctl {:#x} on {}: passthrough, vhost-scsi, vDPA and RDMA cannot "
        "be used with paged RAM, since the device could write to a page that is evicted\n",
        request,
        std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", fd), unknown).string());
  }
  return failure(EPERM);
}

// The pager knows the threads of a migration by their names.
FILE* open_stream(const char* path, const char* mode) {
  static auto config = std::to_array("[name]\ndebug-threads = \"on\"\n");
  if (const char* ours = std::getenv(kConfigFile);
      ours == nullptr || path == nullptr || std::strcmp(ours, path) != 0) {
    return reinterpret_cast<decltype(&open_stream)>(::dlsym(RTLD_NEXT, "fopen64"))(path, mode);
  }
  expect_blocks_in_order();
  return ::fmemopen(config.data(), config.size() - 1, "r");
}

[[gnu::constructor]] void on_load() {
  reserve_standard_streams();  // A start script may have closed them again.
  // The QEMU before it may have had a library that allows the exec, and that leaves a blank file.
  if (std::getenv("QEMU_CPR_EXEC_STATE") != nullptr)
    exit_with_error("cpr-exec cannot be used with paged RAM");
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

int munmap(void* address, size_t bytes) noexcept {
  return keep_mapped(address, bytes) ? 0 : static_cast<int>(::syscall(SYS_munmap, address, bytes));
}

FILE* fopen64(const char* path, const char* mode) { return open_stream(path, mode); }

// QEMU first calls this as it enters its main loop.
int g_main_context_prepare(void* context, int* priority) {
  static const auto next =
      reinterpret_cast<int (*)(void*, int*)>(::dlsym(RTLD_NEXT, "g_main_context_prepare"));
  thread_local const bool is_main_thread = ::gettid() == ::getpid();
  if (is_main_thread) {
    guard_monitors();
    leave_out_withheld_feature();
    note_machine_is_made();
  }
  return next(context, priority);
}

long mbind(void* address, size_t bytes, int mode, const unsigned long* nodes,
           unsigned long node_bits, unsigned flags) {
  return bind_to_nodes(address, bytes, mode, nodes, node_bits, flags);
}

ssize_t sendmsg(int fd, const msghdr* message, int flags) {
  return send_message(fd, *message, flags);
}

ssize_t recvmsg(int fd, msghdr* message, int flags) {
  const ssize_t bytes = ::syscall(SYS_recvmsg, fd, message, flags);
  note_received(fd, *message, bytes);
  return bytes;
}

int fallocate64(int fd, int mode, off64_t offset, off64_t bytes) {
  return allocate(fd, mode, offset, bytes);
}

int execvp(const char* program, char* const* arguments) noexcept {
  return execute(program, arguments);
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
