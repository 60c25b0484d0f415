// Finds the live records of a local extent. The index does not list an extent's records, since that
// would take memory for every page. Their own headers do, and the page tables say which are live.
#pragma once

#include "host/mover/move_batch.h"

namespace tierswap {

// In both, `image` is the extent as it was read, and the records point into it. They are not
// authenticated.

// This misses a record whose header is damaged, or that was written after the read.
Task<std::vector<MovedRecord>> live_by_headers(Loop& loop, Index& index, ExtentId extent,
                                               ByteView image);
// This misses none that is live throughout, but searches every page table.
Task<std::vector<MovedRecord>> live_by_tables(Loop& loop, Index& index, ExtentId extent,
                                              ByteView image);

}  // namespace tierswap
