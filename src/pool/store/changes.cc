#include "pool/store/changes.h"

namespace tierswap::pool_change {
namespace {

Bytes encoded(const auto& fill) {
  pb::PoolChange change;
  fill(change);
  return change.SerializeAsString();
}

}  // namespace

Bytes add_segment(SegmentKey key, const StoredSegment& segment) {
  return encoded([&](auto& change) { *change.mutable_add_segment() = encode(key, segment); });
}

Bytes release(SegmentKey key, const Bytes& stored) {
  return encoded([&](auto& change) {
    *change.mutable_release()->mutable_key() = encode(key);
    change.mutable_release()->set_release(stored);
  });
}

Bytes drop_segment(SegmentKey key) {
  return encoded([&](auto& change) { *change.mutable_drop_segment() = encode(key); });
}

Bytes catalog(OwnerId owner, const pb::CatalogUpdate& update) {
  return encoded([&](auto& change) {
    change.mutable_catalog()->set_owner(std::to_underlying(owner));
    *change.mutable_catalog()->mutable_update() = update;
  });
}

Bytes draft(OwnerId owner, const pb::CatalogUpdate& update) {
  return encoded([&](auto& change) {
    change.mutable_draft()->set_owner(std::to_underlying(owner));
    *change.mutable_draft()->mutable_update() = update;
  });
}

Bytes adopt_draft(OwnerId owner) {
  return encoded([&](auto& change) { change.set_adopt_draft(std::to_underlying(owner)); });
}

Bytes discard_draft(OwnerId owner) {
  return encoded([&](auto& change) { change.set_discard_draft(std::to_underlying(owner)); });
}

Bytes reservation(OwnerId owner, Reservation reservation) {
  return encoded([&](auto& change) {
    change.mutable_reservation()->set_owner(std::to_underlying(owner));
    change.mutable_reservation()->set_reservation_bytes(reservation.bytes);
    change.mutable_reservation()->set_overbooked(reservation.overbooked);
    change.mutable_reservation()->set_leavers_covered(reservation.leavers_covered);
  });
}

Bytes fence(OwnerId owner, Epoch epoch, const pb::HostSignature& proof) {
  return encoded([&](auto& change) {
    change.mutable_fence()->set_owner(std::to_underlying(owner));
    change.mutable_fence()->set_epoch(std::to_underlying(epoch));
    *change.mutable_fence()->mutable_proof() = proof;
  });
}

Bytes progress(const pb::PoolChange::Progress& held) {
  return encoded([&](auto& change) { *change.mutable_progress() = held; });
}

Bytes witness(const pb::Witness& ids) {
  return encoded([&](auto& change) { *change.mutable_witness() = ids; });
}

Bytes record_log(const pb::PoolChange::RecordLog& log) {
  return encoded([&](auto& change) { *change.mutable_record_log() = log; });
}

Bytes head(OwnerId owner, const pb::SealedHead& head) {
  return encoded([&](auto& change) {
    change.mutable_head()->set_owner(std::to_underlying(owner));
    *change.mutable_head()->mutable_head() = head;
  });
}

Bytes bequest(OwnerId owner, const pb::Bequest& bequest) {
  return encoded([&](auto& change) {
    change.mutable_bequest()->set_owner(std::to_underlying(owner));
    *change.mutable_bequest()->mutable_bequest() = bequest;
  });
}

Bytes root_head(OwnerId owner, const pb::SealedHead& head) {
  return encoded([&](auto& change) {
    change.mutable_root_head()->set_owner(std::to_underlying(owner));
    *change.mutable_root_head()->mutable_head() = head;
  });
}

Bytes manifest(OwnerId owner, const pb::SealedManifest& manifest) {
  return encoded([&](auto& change) {
    change.mutable_manifest()->set_owner(std::to_underlying(owner));
    *change.mutable_manifest()->mutable_manifest() = manifest;
  });
}

Bytes signature_sample(OwnerId owner, uint32_t number, ByteView signature) {
  return encoded([&](auto& change) {
    change.mutable_signature_sample()->set_owner(std::to_underlying(owner));
    change.mutable_signature_sample()->set_number(number);
    change.mutable_signature_sample()->set_signature(Bytes(signature));
  });
}

Bytes silent_peers(const PoolState::SilentPeers& silent) {
  pb::SilentPeers all;
  for (const auto& [node, silence] : silent) {
    pb::SilentPeers::Peer& peer = *all.add_peers();
    peer.set_node(std::to_underlying(node));
    peer.set_seconds(silence.count());
  }
  return encoded([&](auto& change) { *change.mutable_silent_peers() = all; });
}

Bytes member(const pb::PoolMember& member) {
  return encoded([&](auto& change) { *change.mutable_member() = member; });
}

Bytes order(const pb::Order& order) {
  return encoded([&](auto& change) { *change.mutable_order() = order; });
}

Bytes retired_host(uint32_t host) {
  return encoded([&](auto& change) { change.set_retired_host(host); });
}

Bytes recovery_phase(pb::RecoveryPhase recovery_phase) {
  return encoded([&](auto& change) { change.set_recovery_phase(recovery_phase); });
}

}  // namespace tierswap::pool_change
