#pragma once

#include <ranges>

#include "host/index/index.h"
#include "host/swap/vm_mode.h"

namespace tierswap {

// Whether a successor could have written to one of these VMs as a swap disk. That includes one that
// is unused here. A transient VM is not among them, since it ends with a QEMU of this machine.
inline bool has_named_swap_disks(Index& index) {
  return std::ranges::any_of(index.vms() | std::views::values, [](const VmState& vm) {
    return vm.is_swap_disk() && !vm.is_being_removed && !is_transient(vm.spec);
  });
}

}  // namespace tierswap
