// Asks the QEMU that has loaded this library what its memory is for, which the arguments of an
// mmap() do not show. It is for QEMU's main thread.
//
// A QEMU that can load modules, as those of Linux distributions can, exports its object model to
// them. In any other program no back end is ever found, and no device is checked.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "base/result.h"

namespace tierswap::preload {

struct MemoryBackEnd {
  std::string id;
  bool is_shared = false;        // It has share=on.
  bool has_given_file = false;   // It was given a file, and did not make one of its own.
  const void* memory = nullptr;  // Null until it has been mapped.
};

// The back end whose memory QEMU is mapping just now. Empty if the mapping is a device's own.
std::optional<MemoryBackEnd> back_end_being_mapped();

// From now on, `device_add` fails with the check's message if that refuses the device's `memdev`.
// It covers DIMMs, NVDIMMs and ivshmem-plain. Call it once.
using DeviceCheck = Result<> (*)(std::string_view driver, const MemoryBackEnd& back_end);
void check_plugged_devices(DeviceCheck check);

}  // namespace tierswap::preload
