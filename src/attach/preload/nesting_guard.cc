#include "attach/preload/nesting_guard.h"

#include <linux/kvm.h>

#include "attach/preload/guest_ram.h"

namespace tierswap::preload {

#if defined(__x86_64__)
namespace {

constexpr uint64_t kCr4EnablesVmx = 1 << 13;
constexpr uint64_t kEferEnablesSvm = 1 << 12;

template <typename Registers>
bool uses_nesting(const void* argument) {
  const auto& registers = *static_cast<const Registers*>(argument);
  return (registers.cr4 & kCr4EnablesVmx) != 0 || (registers.efer & kEferEnablesSvm) != 0;
}

}  // namespace

void check_registers(uint32_t request, const void* argument) {
  if (argument == nullptr) return;
  if ((request == KVM_SET_SREGS && uses_nesting<kvm_sregs>(argument)) ||
      (request == KVM_SET_SREGS2 && uses_nesting<kvm_sregs2>(argument))) {
    exit_with_error("it uses nested virtualization; migrate or restore it to an unpaged QEMU");
  }
}
#else
void check_registers(uint32_t /*request*/, const void* /*argument*/) {}
#endif

}  // namespace tierswap::preload
