// A replaying guest's memory, of which every byte is loaded and stored by a virtual processor. The
// replayer sees only a copy of the open page, so the pager learns of nothing but what KVM does.
//
// A wait includes one entry into the virtual machine and one exit, which a real guest would not
// make.
#pragma once

#include <memory>

#include "replay/ram.h"

namespace tierswap {

// `mapped` must be one range of `bytes`, in which the kernel's faults are served too. If the
// processor cannot go on, that is recorded and the process ends.
Result<std::unique_ptr<Ram>> through_kvm(std::unique_ptr<Ram> mapped, uint64_t bytes,
                                         Recorder& recorder);

}  // namespace tierswap
