// Reads which pages a segment holds, and where in it.
#pragma once

#include "host/index/vm_state.h"
#include "host/pool_client/pool_reader.h"

namespace tierswap {

struct SlotOwner {
  PageRef ref;
  PageEntry entry;  // What the page table would say, if the page were still here.
};

// One for each slot, in order.
Task<Result<std::vector<SlotOwner>>> read_summary(PoolReader& reader, SegmentHandle handle,
                                                  const Segment& segment, Time deadline);

}  // namespace tierswap
