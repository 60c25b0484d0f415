// KVM's list of a processor's CPUID leaves, and the requests that take one, as a C program has
// them.
//
// Compiled as C++, some versions of <linux/kvm.h> give a structure that ends in a flexible array
// four more bytes. A request's number includes that size, so the header's macros are then numbers
// that neither QEMU nor the kernel knows. tests/hypervisors/c_layouts_test.py looks for more such
// cases.
#pragma once

#include <linux/kvm.h>

#include <cstdint>
#include <span>

#if defined(__x86_64__)
namespace tierswap {

// The leaves follow it in memory.
struct CpuidList {
  uint32_t count = 0;
  uint32_t padding = 0;

  std::span<kvm_cpuid_entry2> leaves() {
    return {reinterpret_cast<kvm_cpuid_entry2*>(this + 1), count};
  }
};

inline constexpr uint32_t kGetSupportedCpuid = _IOWR(KVMIO, 0x05, CpuidList);
inline constexpr uint32_t kSetCpuid = _IOW(KVMIO, 0x90, CpuidList);

}  // namespace tierswap
#endif
