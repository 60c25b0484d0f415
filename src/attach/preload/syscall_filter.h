// Seccomp filters that keep a hypervisor from pinning paged RAM for writing.
//
// The hooks make the usual calls safe. The filters fail, with EPERM, every call that could pin and
// that the hooks have not checked, however it is made and wherever its descriptor came from. They
// guard against accidents, not against a hypervisor that wants to corrupt its own guest. They apply
// to all threads and to children, and QEMU's own -sandbox stacks with them.
#pragma once

#include <cstdint>
#include <span>

#include "base/result.h"

namespace tierswap::preload {

// A hook passes this as the fifth argument of a call that it has checked. On a 64-bit machine the
// kernel ignores that argument of read, pread64, preadv2, ioctl and io_uring_setup. For
// io_uring_enter it is the sixth, which is ignored while the fifth is null.
inline constexpr long kChecked = 0x74737770;

// Whether an ioctl is of a kind that is known not to pin its caller's memory.
bool is_harmless_ioctl(uint32_t request);

// Refuses Linux AIO, unchecked uses of io_uring, and all other ioctls. Call it before the
// hypervisor opens anything, so that a disk or a device fails as it is set up, and not at the
// guest's first request.
Result<> refuse_pinning_interfaces();

// Refuses unchecked reads that may go to `ram`, frees that the pager would not hear of, and any
// further userfaultfd. Call it once the RAM is attached.
Result<> guard_ram(std::span<const char> ram);

}  // namespace tierswap::preload
