// The last guard against a running guest that uses VMX or SVM, and has been sent to a paged QEMU
// all the same; see launch/nesting.h. KVM would refuse its registers. QEMU 7.2 ignores that, and
// runs the guest from its reset vector. Any thread may call this.
#pragma once

#include <cstdint>

namespace tierswap::preload {

// Call it before each ioctl. It ends the process if that gives a processor such registers. QEMU
// does so before it tells a migration's source that the guest has arrived.
void check_registers(uint32_t request, const void* argument);

}  // namespace tierswap::preload
