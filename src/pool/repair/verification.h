// Shows that this node can go without costing a page, for `tierswap pool rm --force`. A partner's
// copy may have damage that no scrub has found, so the other nodes read theirs, and mend them from
// this one. The command asks for a few segments at a time, so the node keeps no state for it.
#pragma once

#include "pool/repair/replica_query.h"
#include "pool/store/disk_watch.h"

namespace tierswap {

// Fails with `conflict` unless another node has just read a whole copy of each of the segments
// that come next. One with the same holes does not do: this node may have made it while its own
// disk failed to read.
Task<pb::Reply> verify_other_copies(Loop& loop, const SegmentStore& store, const DiskWatch& disk,
                                    ReplicaQuery& query, pb::CopyCursor cursor);

// For the removal of another node, which is silent. Reads the next copies here that have no running
// partner, so that their damage is known.
Task<pb::Reply> read_single_copies(const SegmentStore& store, const ReplicaTracker& replicas,
                                   Scrub& scrub, pb::CopyCursor cursor);

}  // namespace tierswap
