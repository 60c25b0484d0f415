// The changes to a PoolState, encoded for the journal.
#pragma once

#include "pool/store/pool_state.h"

namespace tierswap::pool_change {

Bytes add_segment(SegmentKey key, const StoredSegment& segment);
Bytes release(SegmentKey key, const Bytes& stored);
Bytes drop_segment(SegmentKey key);
Bytes catalog(OwnerId owner, const pb::CatalogUpdate& update);
Bytes draft(OwnerId owner, const pb::CatalogUpdate& update);
Bytes adopt_draft(OwnerId owner);
Bytes discard_draft(OwnerId owner);
Bytes reservation(OwnerId owner, Reservation reservation);
Bytes fence(OwnerId owner, Epoch epoch, const pb::HostSignature& proof);
Bytes progress(const pb::PoolChange::Progress& held);
Bytes witness(const pb::Witness& ids);
Bytes record_log(const pb::PoolChange::RecordLog& log);
Bytes head(OwnerId owner, const pb::SealedHead& head);
Bytes bequest(OwnerId owner, const pb::Bequest& bequest);
Bytes root_head(OwnerId owner, const pb::SealedHead& head);
Bytes manifest(OwnerId owner, const pb::SealedManifest& manifest);
Bytes signature_sample(OwnerId owner, uint32_t number, ByteView signature);
Bytes silent_peers(const PoolState::SilentPeers& silent);
Bytes member(const pb::PoolMember& member);
Bytes order(const pb::Order& order);
Bytes retired_host(uint32_t host);
Bytes recovery_phase(pb::RecoveryPhase recovery_phase);

}  // namespace tierswap::pool_change
