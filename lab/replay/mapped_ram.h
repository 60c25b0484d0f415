// Memory that a guest simply loads from and stores to, while something else pages it.
#pragma once

#include <memory>

#include "attach/paged_memory.h"
#include "replay/ram.h"

namespace tierswap {

// Paged by a host daemon. If the daemon stops the guest, that is recorded and the process ends.
Result<std::unique_ptr<Ram>> make_paged_ram(PagedMemory::Options options, Recorder& recorder);

// Ordinary memory, paged by the kernel if at all.
std::unique_ptr<Ram> make_ordinary_ram(uint64_t bytes, Recorder& recorder);

}  // namespace tierswap
