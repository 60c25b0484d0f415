#include "pool/repair/replica_tracker.h"

#include "pool/repair/tuning.h"

namespace tierswap {

ReplicaTracker::ReplicaTracker(Loop& loop, const PoolState& state, SegmentStore& store,
                               const Peers& peers)
    : loop_(loop), state_(state), store_(store), peers_(peers) {
  if (store.used() > 0)
    bytes_by_version_[kPartnerUnknown] = store.used() - store.used_by_variants();
  store.on_drop([this](SegmentKey key) {
    erase(key);
    outdated_.erase(key);
  });
}

void ReplicaTracker::add(SegmentKey key, uint64_t bytes, InventoryVersion partner) {
  entries_[key] = {partner, bytes};
  bytes_by_version_[partner] += bytes;
  bytes_by_owner_[{key.owner, partner}] += bytes;
}

void ReplicaTracker::update(SegmentKey key, InventoryVersion partner) {
  if (of(key) == partner || (!entries_.contains(key) && !store_.find(key))) return;
  add(key, erase(key).bytes, partner);
}

void ReplicaTracker::note_size(SegmentKey key) {
  if (const StoredSegment* segment = store_.find(key))
    add(key, store_.space_for(segment->stored_bytes()), erase(key).partner);
}

ReplicaTracker::Entry ReplicaTracker::erase(SegmentKey key) {
  const auto gone = entries_.extract(key);
  const Entry entry =
      gone ? gone.mapped()
           : Entry{kPartnerUnknown, store_.space_for(state_.segments().at(key).stored_bytes())};
  if ((bytes_by_version_[entry.partner] -= entry.bytes) == 0)
    bytes_by_version_.erase(entry.partner);
  if (gone && (bytes_by_owner_[{key.owner, entry.partner}] -= entry.bytes) == 0)
    bytes_by_owner_.erase({key.owner, entry.partner});
  return entry;
}

void ReplicaTracker::report_missed_peers(pb::Credit& credit) const {
  for (const PoolNodeId peer : peers_.all()) {
    if (!peers_.version_of(peer)) credit.add_missed(std::to_underlying(peer));
  }
  if (credit.missed().empty()) return;
  credit.mutable_version()->set_run(peers_.own_version().run());
  credit.mutable_version()->set_revision(peers_.own_version().revision());
}

void ReplicaTracker::note_reached_by(OwnerId owner, const pb::GrantRequest& request) {
  words_.erase(owner);
  if (request.reached().empty() || std::cmp_greater(request.reached_size(), peers_.all().size()))
    return;
  OwnersWord& word = words_[owner];
  word.until = loop_.now() + tuning::kOwnersWordLifetime;
  for (const pb::Reached& it : request.reached()) {
    if (it.version().run() != 0) word.reached.insert(decode(PoolNodeId{it.node()}, it.version()));
  }
}

bool ReplicaTracker::vouches(OwnerId owner, InventoryVersion partner) const {
  const auto word = words_.find(owner);
  return word != words_.end() && loop_.now() < word->second.until &&
         word->second.reached.contains(partner) && !peers_.version_of(partner.node);
}

void ReplicaTracker::report_outdated(OwnerId owner, pb::Credit& credit) const {
  for (auto it = outdated_.lower_bound({.owner = owner});
       it != outdated_.end() && it->first.owner == owner; ++it) {
    pb::Credit::Outdated& entry = *credit.add_outdated();
    *entry.mutable_name() = encode(it->first.name);
    *entry.mutable_later_generation() = encode(it->second);
  }
}

InventoryVersion ReplicaTracker::of(SegmentKey key) const {
  const auto found = entries_.find(key);
  return found == entries_.end() ? kPartnerUnknown : found->second.partner;
}

std::vector<InventoryVersion> ReplicaTracker::versions_in_use() const {
  std::vector<InventoryVersion> versions;
  for (const auto& [version, bytes] : bytes_by_version_) versions.push_back(version);
  return versions;
}

// A later revision of the same run does not matter here: what it gave up is on two other nodes.
bool ReplicaTracker::is_present(InventoryVersion partner) const {
  std::optional<InventoryVersion> present = peers_.version_of(partner.node);
  if (!present && peers_.is_vouched_for(partner.node))
    present = peers_.hearsay_of(partner.node).transform([](const auto& it) { return it.version; });
  return present && present->run == partner.run;
}

uint64_t ReplicaTracker::single_copy_bytes(std::optional<InventoryVersion> caller) const {
  uint64_t single = 0;
  for (const auto& [version, bytes] : bytes_by_version_) {
    const bool has_restarted = caller && caller->node == version.node && caller->run != version.run;
    if (!is_present(version) || has_restarted) single += bytes;
  }
  return single;
}

uint64_t ReplicaTracker::overdue_bytes() const {
  uint64_t overdue = 0;
  for (const auto& [version, bytes] : bytes_by_version_) {
    const bool is_silent = !peers_.version_of(version.node) && !peers_.is_vouched_for(version.node);
    if (version == kNoPartner || (version.run != 0 && is_silent)) overdue += bytes;
  }
  for (const auto& [owner, word] : words_) {
    for (const InventoryVersion partner : word.reached) {
      const auto shared = bytes_by_owner_.find({owner, partner});
      if (shared != bytes_by_owner_.end() && vouches(owner, partner) &&
          !peers_.is_vouched_for(partner.node))
        overdue -= shared->second;
    }
  }
  return overdue;
}

}  // namespace tierswap
