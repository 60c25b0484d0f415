// Prepares this process's environment, so that the hypervisor that it runs next has paged RAM.
#pragma once

#include "launch/protocol.h"
#include "launch/qemu_command.h"

namespace tierswap::launch {

// Fails if the library is missing, or if the kernel would not let the hypervisor handle faults.
Result<> prepare_environment(const QemuCommand& command, const std::string& guest, Vm vm);

// Has QEMU read the file, which the library stands in for; see preload::kConfigFile. A QEMU without
// the library reads the real one, or fails to start if there is none.
void introduce_to_library(QemuCommand& command, const char* file);

}  // namespace tierswap::launch
