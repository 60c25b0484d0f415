// Moves one guest's pages off the NUMA nodes that lack room for what bound, unpaged guests have yet
// to touch. A repaid loan frees the coldest pages, wherever those lie, so it need not free any
// there. The VM's endpoint runs it, on the shard's loop.
//
// Linux moves the pages as it does when it compacts memory, so no hole is filled and no protection
// lost. It leaves those that are pinned or not mapped, and those of a guest whose cpuset has no
// other node.
#pragma once

#include "host/pager/linux_guest_memory.h"

namespace tierswap {

// On a machine with several nodes it never ends. `memory` must outlive it.
Task<> clear_overbooked_nodes(Loop& loop, LinuxGuestMemory& memory);

}  // namespace tierswap
