#include "pool/manager/replica_tracker.h"

namespace tierswap {

ReplicaTracker::ReplicaTracker(const PoolState& state, SegmentStore& store, const Peers& peers)
    : peers_(peers) {
  for (const auto& [key, segment] : state.segments()) {
    add(key, store.space_for(segment.bytes), kPartnerUnknown);
  }
  store.on_drop([this](SegmentKey key) { erase(key); });
}

void ReplicaTracker::add(SegmentKey key, uint64_t bytes, InventoryVersion partner) {
  entries_[key] = {partner, bytes};
  bytes_by_stamp_[partner] += bytes;
}

void ReplicaTracker::update(SegmentKey key, InventoryVersion partner) {
  const auto found = entries_.find(key);
  if (found == entries_.end() || found->second.partner == partner) return;
  const uint64_t bytes = found->second.bytes;
  erase(key);
  add(key, bytes, partner);
}

void ReplicaTracker::erase(SegmentKey key) {
  const auto gone = entries_.extract(key);
  if (!gone) return;
  const auto [partner, bytes] = gone.mapped();
  if ((bytes_by_stamp_[partner] -= bytes) == 0) bytes_by_stamp_.erase(partner);
}

InventoryVersion ReplicaTracker::of(SegmentKey key) const {
  const auto found = entries_.find(key);
  return found == entries_.end() ? kPartnerUnknown : found->second.partner;
}

std::vector<InventoryVersion> ReplicaTracker::stamps_in_use() const {
  std::vector<InventoryVersion> stamps;
  for (const auto& [stamp, bytes] : bytes_by_stamp_) stamps.push_back(stamp);
  return stamps;
}

// A later revision of the same run does not matter here: what it gave up is on two other nodes.
uint64_t ReplicaTracker::single_copy_bytes() const {
  uint64_t single = 0;
  for (const auto& [stamp, bytes] : bytes_by_stamp_) {
    const std::optional<InventoryVersion> present = peers_.stamp_of(stamp.node);
    if (!present || present->run != stamp.run) single += bytes;
  }
  return single;
}

uint64_t ReplicaTracker::overdue_bytes() const {
  const std::set<PoolNodeId> present = peers_.present();
  uint64_t overdue = 0;
  for (const auto& [stamp, bytes] : bytes_by_stamp_) {
    if (stamp == kNoPartner || (stamp.run != 0 && !present.contains(stamp.node))) overdue += bytes;
  }
  return overdue;
}

}  // namespace tierswap
