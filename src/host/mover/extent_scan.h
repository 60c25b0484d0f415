// Finds the live records of a local extent. The index does not list an extent's records, since that
// would take memory for every page. Their own headers do, and the page tables say which are live.
#pragma once

#include "host/mover/move_batch.h"

namespace tierswap {

// `image` is the extent as it was read, and the records point into it. They are not authenticated.
Task<std::vector<MovedRecord>> find_live_records(Loop& loop, Index& index, ExtentId extent,
                                                 ByteView image);

}  // namespace tierswap
