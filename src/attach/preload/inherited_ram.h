// Takes over the RAM of the QEMU that this one has replaced; see host/pager/kept_ram.h.
#pragma once

#include <vector>

#include "io/linux/fd.h"

namespace tierswap::preload {

// Call it as the library is loaded, since QEMU removes the variable. It ends the process if that is
// in a live update, and the daemon has not kept its RAM. It does so too if QEMU has several
// blocks, since nothing shows that it will map them in their former order.
void claim_inherited_ram();

// For each block that is not taken for the RAM. It ends the process if this one is in a blank file
// from before the update, as a DIMM is that was plugged in.
void check_is_not_inherited(size_t bytes, int fd);

// For PagedMemory::Options. It is empty unless the process is in a live update.
std::vector<Fd>& inherited_ram();

}  // namespace tierswap::preload
