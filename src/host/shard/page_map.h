// A summary of where one VM's pages are and how warm, for `tierswap` to draw. It is made from a
// sample of fixed size, so it holds up the shard's loop no longer for a large VM than for a small
// one.
#pragma once

#include <functional>

#include "format/status.pb.h"
#include "host/index/vm_state.h"
#include "host/store/dram_tier.h"

namespace tierswap {

pb::PageMap map_pages(VmState& vm, const DramTier& dram,
                      const std::function<bool(PageNo)>& in_guest, Time now);

}  // namespace tierswap
