// The changes to a PoolState, encoded for the journal.
#pragma once

#include "pool/store/pool_state.h"

namespace tierswap::pool_change {

Bytes add_segment(SegmentKey key, const StoredSegment& segment);
Bytes drop_segment(SegmentKey key);
Bytes catalog(OwnerId owner, const pb::CatalogUpdate& update);
Bytes allowance(OwnerId owner, Allowance allowance);
Bytes fence(OwnerId owner, Epoch epoch);
Bytes progress(OwnerId owner, DiskMark mark);
Bytes pairings(const pb::Pairings& pairings);
Bytes member(const pb::PoolMember& member);
Bytes retired_host(uint32_t host);
Bytes standing(pb::Standing standing);
Bytes complete_since(uint32_t incarnation);

}  // namespace tierswap::pool_change
