// Prepares this process's environment, so that the hypervisor that it runs next has paged RAM.
#pragma once

#include "launch/protocol.h"
#include "launch/qemu_command.h"

namespace tierswap::launch {

// Fails if the library is missing, or if the kernel would not let the hypervisor handle faults.
Result<> prepare_environment(const QemuCommand& command, Vm vm, uint64_t resident_bytes);

}  // namespace tierswap::launch
