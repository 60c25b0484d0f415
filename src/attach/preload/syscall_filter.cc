#include "attach/preload/syscall_filter.h"

#include <gnu/lib-names.h>
#include <link.h>
#include <linux/audit.h>
#include <linux/filter.h>
#include <linux/io_uring.h>
#include <linux/kvm.h>
#include <linux/seccomp.h>
#include <linux/userfaultfd.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include <algorithm>
#include <array>
#include <vector>

#include "attach/userfaultfd.h"

namespace tierswap::preload {
namespace {

#if defined(__x86_64__)
constexpr uint32_t kArchitecture = AUDIT_ARCH_X86_64;
#elif defined(__aarch64__)
constexpr uint32_t kArchitecture = AUDIT_ARCH_AARCH64;
#endif
constexpr uint32_t kFirstX32Call = 0x40000000;

// The low 16 bits of a request: its type, and its number within the type.
struct Ioctls {
  uint32_t first;
  uint32_t last;
};

constexpr Ioctls all_of_type(uint32_t type) { return {type << 8, type << 8 | 0xff}; }

// Only what is listed is allowed. Not listed, on purpose: VFIO and iommufd, SCSI, bsg and NVMe
// commands, RDMA, udmabuf, and graphics drivers, which all pin.
constexpr std::array kHarmlessIoctls{
    // KVM follows the page tables, except when it pins the memory of an encrypted guest.
    Ioctls{KVMIO << 8, (KVM_MEMORY_ENCRYPT_OP & 0xffff) - 1},
    Ioctls{(KVM_MEMORY_ENCRYPT_UNREG_REGION & 0xffff) + 1, KVMIO << 8 | 0xff},
    // All of vhost but VHOST_SET_OWNER, without which a device does nothing. A hook checks that.
    Ioctls{0xaf00, 0xaf00}, Ioctls{0xaf02, 0xafff},
    all_of_type('T'),        // Terminals and tap devices.
    all_of_type(0x89),       // Sockets.
    all_of_type(0x12),       // Block devices: sizes and discards.
    Ioctls{0x0301, 0x0301},  // HDIO_GETGEO.
    Ioctls{0x5326, 0x5329},  // A CD drive's status and door.
    Ioctls{0x5309, 0x5309},  // CDROMEJECT.
    Ioctls{0x5319, 0x5319},  // CDROMCLOSETRAY.
    Ioctls{0x7080, 0x709f},  // Parallel ports.
    Ioctls{0x4801, 0x4802},  // The descriptor of a hidraw device, such as a security key.
    Ioctls{0xa404, 0xa404},  // SGX_IOC_VEPC_REMOVE_ALL, at a reset. Enclaves are not in the RAM.
    Ioctls{0x8100, 0x8117},  // A disk exported by VDUSE. The next request would pin.
    Ioctls{0xe500, 0xe500},  // FUSE_DEV_IOC_CLONE, for one exported by FUSE.
    all_of_type('f'),        // Files: flags and extents.
    Ioctls{0x7601, 0x7601},  // FS_IOC_GETVERSION, by which 9p tells a file from a former one.
    all_of_type('X'),        // XFS.
    all_of_type(0x94),       // Cloning of files.
    all_of_type('E'),        // Input devices.
    all_of_type('A'),        // Sound.
    all_of_type('P'),        // The same, through OSS.
    Ioctls{0x4d76, 0x4d76},  // OSS_GETVERSION.
    all_of_type('U'),        // Mixers, and USB devices, whose transfers the kernel copies.
    all_of_type(UFFDIO),     // Until guard_ram().
};

// Holds if the masked 32-bit word at this offset of a seccomp_data is within [min, max].
struct Condition {
  uint32_t offset;
  uint32_t min;
  uint32_t max = min;
  uint32_t mask = UINT32_MAX;
};

constexpr uint32_t low_word(uint32_t argument) {
  return offsetof(seccomp_data, args) + argument * sizeof(uint64_t);
}
constexpr Condition call(uint32_t number) { return {offsetof(seccomp_data, nr), number}; }
constexpr Condition request_in(Ioctls ioctls) {
  return {low_word(1), ioctls.first, ioctls.last, 0xffff};
}
constexpr Condition kIsChecked{low_word(4), kChecked};

// A list of rules, of which the first whose conditions all hold decides. By default a call is
// allowed.
class Filter {
 public:
  void allow(const std::vector<Condition>& conditions) { add(conditions, SECCOMP_RET_ALLOW); }
  void refuse(const std::vector<Condition>& conditions) { add(conditions, kRefusal); }

  // A filter compares 32 bits at a time, so a range of addresses takes up to three rules.
  void refuse_if_points_into(std::span<const char> memory, uint32_t offset,
                             const std::vector<Condition>& conditions) {
    const auto refuse_between = [&](uint64_t first, uint64_t last) {
      std::vector<Condition> all = conditions;
      all.push_back({offset + uint32_t{sizeof offset}, static_cast<uint32_t>(first >> 32),
                     static_cast<uint32_t>(last >> 32)});
      all.push_back({offset, static_cast<uint32_t>(first), static_cast<uint32_t>(last)});
      if (first <= last) refuse(all);
    };
    constexpr uint64_t kLowBits = UINT32_MAX;
    const auto first = reinterpret_cast<uint64_t>(memory.data());
    const uint64_t last = first + memory.size() - 1;
    refuse_between(first, std::min(last, first | kLowBits));
    if (last > kLowBits) refuse_between((first | kLowBits) + 1, (last & ~kLowBits) - 1);
    refuse_between(std::max(first, last & ~kLowBits), last);
  }

  Result<> install() {
    allow({});
    const sock_fprog program{static_cast<uint16_t>(code_.size()), code_.data()};
    const auto load = [&] {
      return ::syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_TSYNC, &program);
    };
    // Giving up new privileges disables setuid helpers, so it is done only if the kernel insists.
    long result = load();
    if (result < 0 && errno == EACCES && ::prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0) {
      result = load();
    }
    if (result < 0) return fail_errno("cannot install a seccomp filter");
    if (result > 0) return fail(Code::conflict, "a thread has a seccomp filter of its own");
    return {};
  }

  // Other ABIs number their calls differently, so no rule would recognise them.
  void refuse_foreign_calls() {
    refuse({{offsetof(seccomp_data, arch), 0, kArchitecture - 1}});
    refuse({{offsetof(seccomp_data, arch), kArchitecture + 1, UINT32_MAX}});
    refuse({{offsetof(seccomp_data, nr), kFirstX32Call, INT32_MAX}});
  }

 private:
  static constexpr uint32_t kRefusal = SECCOMP_RET_ERRNO | EPERM;
  static constexpr size_t kStepsPerCondition = 4;

  void add(const std::vector<Condition>& conditions, uint32_t action) {
    const size_t next_rule = code_.size() + conditions.size() * kStepsPerCondition + 1;
    const auto to_next_rule = [&] { return static_cast<uint8_t>(next_rule - code_.size() - 1); };
    for (const Condition& condition : conditions) {
      code_.push_back({BPF_LD | BPF_W | BPF_ABS, 0, 0, condition.offset});
      code_.push_back({BPF_ALU | BPF_AND | BPF_K, 0, 0, condition.mask});
      code_.push_back({BPF_JMP | BPF_JGE | BPF_K, 0, to_next_rule(), condition.min});
      code_.push_back({BPF_JMP | BPF_JGT | BPF_K, to_next_rule(), 0, condition.max});
    }
    code_.push_back({BPF_RET | BPF_K, 0, 0, action});
  }

  std::vector<sock_filter> code_;
};

std::span<const char> code_of_c_library() {
  std::span<const char> code;
  ::dl_iterate_phdr(
      [](dl_phdr_info* object, size_t, void* found) {
        if (!std::string_view(object->dlpi_name).ends_with("/" LIBC_SO)) return 0;
        for (const auto& segment : std::span(object->dlpi_phdr, object->dlpi_phnum)) {
          if (segment.p_type != PT_LOAD || (segment.p_flags & PF_X) == 0) continue;
          // NOLINTNEXTLINE(*-int-to-ptr)
          const auto* first = reinterpret_cast<const char*>(object->dlpi_addr + segment.p_vaddr);
          *static_cast<std::span<const char>*>(found) = {first, segment.p_memsz};
        }
        return 1;
      },
      &code);
  ensure(!code.empty(), "a program that has loaded this library has the C library");
  return code;
}

}  // namespace

bool is_harmless_ioctl(uint32_t request) {
  return std::ranges::any_of(kHarmlessIoctls, [code = request & 0xffff](Ioctls ioctls) {
    return ioctls.first <= code && code <= ioctls.last;
  });
}

Result<> refuse_pinning_interfaces() {
  Filter filter;
  filter.refuse_foreign_calls();
  for (const Ioctls ioctls : kHarmlessIoctls) filter.allow({call(SYS_ioctl), request_in(ioctls)});
  filter.allow({call(SYS_ioctl), kIsChecked});
  filter.allow({call(SYS_io_uring_setup), kIsChecked});
  filter.allow({call(SYS_io_uring_enter), {low_word(5), kChecked}});
  // liburing itself may wait for completions, if it submits nothing.
  filter.allow({call(SYS_io_uring_enter), {low_word(1), 0}, {low_word(3), IORING_ENTER_GETEVENTS}});
  // The requests of these calls are in memory, which a filter cannot read.
  for (const uint32_t number : {SYS_ioctl, SYS_io_setup, SYS_io_submit, SYS_io_uring_setup,
                                SYS_io_uring_enter, SYS_io_uring_register, SYS_process_vm_writev}) {
    filter.refuse({call(number)});
  }
  return filter.install();
}

Result<> guard_ram(std::span<const char> ram) {
  Filter filter;
  for (const uint32_t number : {SYS_read, SYS_pread64, SYS_preadv2}) {
    filter.allow({call(number), kIsChecked});
  }
  for (const uint32_t number : {SYS_read, SYS_pread64}) {
    filter.refuse_if_points_into(ram, low_word(1), {call(number)});
  }
  // A filter cannot see where these go. A child has the filter too, and no RAM to guard, but has
  // its C library elsewhere.
  for (const uint32_t number : {SYS_readv, SYS_preadv, SYS_preadv2}) {
    filter.refuse_if_points_into(code_of_c_library(), offsetof(seccomp_data, instruction_pointer),
                                 {call(number)});
  }
  filter.refuse_if_points_into(ram, low_word(0), {call(SYS_madvise), {low_word(2), MADV_REMOVE}});
  // A mapping can have only one userfaultfd. QEMU would find that out only after the source of a
  // post-copy migration has stopped for good, but it checks at the start that it can make one.
  const auto is_own = [](uint32_t flags_argument) {
    return Condition{low_word(flags_argument) + uint32_t{sizeof(uint32_t)},
                     Userfaultfd::kOwnCallMark >> 32};
  };
  const Condition makes_one{low_word(1), USERFAULTFD_IOC_NEW};
  filter.allow({call(SYS_userfaultfd), is_own(0)});
  filter.allow({call(SYS_ioctl), makes_one, is_own(2)});
  filter.refuse({call(SYS_userfaultfd)});
  filter.refuse({call(SYS_ioctl), makes_one});
  return filter.install();
}

}  // namespace tierswap::preload
