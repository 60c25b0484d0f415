#include "kvm/virtual_cpu.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/kvm.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <array>
#include <cstring>

#include "attach/kvm_cpuid.h"
#include "base/limits.h"
#include "base/size.h"

#if defined(__x86_64__)
// The guest's whole program. %rbx points at a Request. The store through %rbp hits no memory, which
// makes KVM return to the host.
asm(R"(
  .pushsection .rodata
guest_program:
1:  mov (%rbx), %rsi
    mov 8(%rbx), %rdi
    cmpq $0, 16(%rbx)
    je 2f
    lock orb $0, (%rsi)
2:  mov $512, %ecx
    rep movsq
    mov %eax, (%rbp)
    jmp 1b
guest_program_end:
  .popsection
)");
extern "C" const char guest_program[], guest_program_end[];  // NOLINT(*-avoid-c-arrays)
#endif

namespace tierswap {
namespace {

// The guest's addresses. Virtual and physical ones are the same.
constexpr uint64_t kTopTableAt = 1 * kPageSize;
constexpr uint64_t kMiddleTableAt = 2 * kPageSize;
constexpr uint64_t kProgramAt = 3 * kPageSize;
constexpr uint64_t kRequestAt = 4 * kPageSize;
constexpr uint64_t kBufferAt = 5 * kPageSize;
constexpr uint64_t kBottomTablesAt = 6 * kPageSize;  // One for each GiB.
constexpr uint64_t kNoMemoryAt = 1 * kGiB;
constexpr uint64_t kRamAt = 4 * kGiB;  // Above the interrupt controller.

constexpr uint64_t kEntriesPerTable = 512;

struct Request {
  uint64_t from;
  uint64_t to;
  uint64_t stores_first;
};

uint64_t bottom_tables_for(uint64_t ram_bytes) { return divide_up(kRamAt + ram_bytes, kGiB); }

#if defined(__x86_64__)

void write_firmware(const AnonymousMemory& firmware, uint64_t ram_bytes) {
  constexpr uint64_t kWritableByUser = 0x07;
  constexpr uint64_t kLargeAndDirty = 0xe0;
  const auto table_at = [&](uint64_t at) { return firmware.as<uint64_t>().subspan(at / 8); };
  table_at(kTopTableAt)[0] = kMiddleTableAt | kWritableByUser;
  for (uint64_t table = 0; table < bottom_tables_for(ram_bytes); ++table) {
    table_at(kMiddleTableAt)[table] = (kBottomTablesAt + table * kPageSize) | kWritableByUser;
  }
  for (uint64_t entry = 0; entry < bottom_tables_for(ram_bytes) * kEntriesPerTable; ++entry) {
    table_at(kBottomTablesAt)[entry] = entry * 2 * kMiB | kWritableByUser | kLargeAndDirty;
  }
  std::copy(+guest_program, +guest_program_end, &firmware.bytes()[kProgramAt]);
}

bool copy_cpuid(int kvm, int processor) {
  constexpr uint32_t kEntries = 256;
  struct {
    CpuidList list{.count = kEntries};
    std::array<kvm_cpuid_entry2, kEntries> entries{};
  } cpuid;
  return ioctl(kvm, kGetSupportedCpuid, &cpuid) == 0 && ioctl(processor, kSetCpuid, &cpuid) == 0;
}

// The program runs in 64-bit user mode, which even a KVM without hardware support runs natively.
// Interrupts are enabled, as in a real guest; none ever comes.
bool point_at_program(int kvm, int processor) {
  kvm_sregs state{};
  if (!copy_cpuid(kvm, processor) || ioctl(processor, KVM_GET_SREGS, &state) != 0) return false;
  state.cr0 = 0x80050033;  // Protected mode, with paging.
  state.cr3 = kTopTableAt;
  state.cr4 = 0x20;    // 64-bit page-table entries.
  state.efer = 0xd01;  // Long mode.
  state.cs = {
      .limit = ~0U, .selector = 0x33, .type = 11, .present = 1, .dpl = 3, .s = 1, .l = 1, .g = 1};
  state.ds = state.es = state.fs = state.gs = state.ss = {
      .limit = ~0U, .selector = 0x2b, .type = 3, .present = 1, .dpl = 3, .db = 1, .s = 1, .g = 1};
  const kvm_regs registers{
      .rbx = kRequestAt, .rbp = kNoMemoryAt, .rip = kProgramAt, .rflags = 0x202};
  return ioctl(processor, KVM_SET_SREGS, &state) == 0 &&
         ioctl(processor, KVM_SET_REGS, &registers) == 0;
}

#else

void write_firmware(const AnonymousMemory& /*firmware*/, uint64_t /*ram_bytes*/) {}
bool point_at_program(int /*kvm*/, int /*processor*/) {
  errno = ENOEXEC;  // The program is for x86-64.
  return false;
}

#endif

}  // namespace

Result<> VirtualCpu::probe() {
  const AnonymousMemory ram(kPageSize, AnonymousMemory::Sharing::none);
  const auto processor = create(ram.bytes());
  const Result<> ran = processor ? (*processor)->load(0, true) : fail(processor);
  if (ran) return {};
  return fail(Code::invalid, "KVM is not usable here: " + ran.error().message);
}

Result<std::unique_ptr<VirtualCpu>> VirtualCpu::create(std::span<char> ram) {
  if (bottom_tables_for(ram.size()) > kEntriesPerTable) {
    return fail(Code::invalid, "a KVM guest can have at most 508 GiB");
  }
  std::unique_ptr<VirtualCpu> made(new VirtualCpu(ram.size()));
  Result<> ready = made->create_machine(ram);
  if (ready) ready = made->create_processor();
  if (ready) ready = made->find_fault_counter();
  if (!ready) return fail(ready);
  return made;
}

VirtualCpu::VirtualCpu(uint64_t ram_bytes)
    : firmware_(kBottomTablesAt + bottom_tables_for(ram_bytes) * kPageSize,
                AnonymousMemory::Sharing::none) {
  write_firmware(firmware_, ram_bytes);
}

VirtualCpu::~VirtualCpu() {
  if (run_ != nullptr) munmap(run_, sizeof *run_);
}

Result<> VirtualCpu::create_machine(std::span<char> ram) {
  kvm_ = Fd(open("/dev/kvm", O_RDWR | O_CLOEXEC));
  if (!kvm_) return fail_errno("cannot open /dev/kvm");
  machine_ = Fd(ioctl(kvm_.get(), KVM_CREATE_VM, 0));
  if (!machine_) return fail_errno("cannot create a virtual machine");
  const auto add_memory = [&](uint32_t slot, uint64_t at, std::span<char> bytes) {
    const kvm_userspace_memory_region region{slot, 0, at, bytes.size(),
                                             reinterpret_cast<uintptr_t>(bytes.data())};
    return ioctl(machine_.get(), KVM_SET_USER_MEMORY_REGION, &region) == 0;
  };
  // Only with an interrupt controller, which QEMU always has, does KVM hand faults to its workers.
  if (add_memory(0, 0, firmware_.bytes()) && add_memory(1, kRamAt, ram) &&
      ioctl(machine_.get(), KVM_CREATE_IRQCHIP, 0) == 0) {
    return {};
  }
  return fail_errno("cannot set up a virtual machine");
}

Result<> VirtualCpu::create_processor() {
  processor_ = Fd(ioctl(machine_.get(), KVM_CREATE_VCPU, 0));
  if (!processor_ || !point_at_program(kvm_.get(), processor_.get())) {
    return fail_errno("cannot set up a virtual processor");
  }
  void* run = mmap(nullptr, sizeof *run_, PROT_READ | PROT_WRITE, MAP_SHARED, processor_.get(), 0);
  if (run == MAP_FAILED) return fail_errno("cannot map a virtual processor's state");
  run_ = static_cast<kvm_run*>(run);
  return {};
}

Result<> VirtualCpu::find_fault_counter() {
  statistics_ = Fd(ioctl(processor_.get(), KVM_GET_STATS_FD, 0));
  kvm_stats_header header{};
  if (pread(statistics_.get(), &header, sizeof header, 0) < 0) {
    return fail_errno("cannot read KVM's statistics");
  }
  // The size of kvm_stats_desc is wrong, as that of kvm_cpuid2 is.
  constexpr size_t kNameAt = offsetof(kvm_stats_desc, bucket_size) + sizeof(uint32_t);
  std::string entry(kNameAt + header.name_size, '\0');
  for (size_t index = 0; index < header.num_desc; ++index) {
    const auto at = static_cast<off_t>(header.desc_offset + index * entry.size());
    if (pread(statistics_.get(), entry.data(), entry.size(), at) < 0) break;
    // "pf_taken" may also count the store with which the program returns.
    if (std::string_view(&entry[kNameAt]) != "pf_fixed") continue;
    uint32_t offset = 0;
    std::memcpy(&offset, &entry[offsetof(kvm_stats_desc, offset)], sizeof offset);
    fault_counter_ = header.data_offset + offset;
    return {};
  }
  return fail(Code::not_found, "KVM does not count its faults");
}

char* VirtualCpu::buffer() const { return &firmware_.bytes()[kBufferAt]; }

Result<> VirtualCpu::load(PageNo page, bool will_store) {
  return copy(kRamAt + page * kPageSize, kBufferAt, will_store);
}

Result<> VirtualCpu::store(PageNo page) {
  return copy(kBufferAt, kRamAt + page * kPageSize, false);
}

Result<> VirtualCpu::copy(uint64_t from, uint64_t to, bool stores_first) {
  const Request request{from, to, stores_first ? 1U : 0U};
  std::memcpy(&firmware_.bytes()[kRequestAt], &request, sizeof request);
  if (TEMP_FAILURE_RETRY(ioctl(processor_.get(), KVM_RUN, 0)) != 0) {
    return fail_errno("the virtual processor cannot run");
  }
  if (run_->exit_reason == KVM_EXIT_MMIO && run_->mmio.phys_addr == kNoMemoryAt) return {};
  return fail(Code::io, fmt::format("the virtual processor stopped with KVM's exit reason {}",
                                    run_->exit_reason));
}

uint64_t VirtualCpu::faults() const {
  uint64_t count = 0;
  ensure(pread(statistics_.get(), &count, sizeof count, fault_counter_) == sizeof count,
         "KVM's statistics stay readable");
  return count;
}

}  // namespace tierswap
