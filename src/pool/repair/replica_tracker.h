// Remembers, for each segment on this node, the partner that is believed to hold the other copy,
// and that partner's inventory version at the time. While the version stays the same, the belief is
// right.
//
// It is kept in memory only: after a restart nothing is believed until the peers have been asked.
#pragma once

#include "pool/membership/peers.h"
#include "pool/store/segment_store.h"

namespace tierswap {

// Special values that match no node's version: the peers have not been asked yet, or none has a
// copy.
inline constexpr InventoryVersion kPartnerUnknown{};
inline constexpr InventoryVersion kNoPartner{.revision = 1};

class ReplicaTracker {
 public:
  ReplicaTracker(Loop& loop, const PoolState& state, SegmentStore& store, const Peers& peers);

  void add(SegmentKey key, uint64_t bytes, InventoryVersion partner);
  void update(SegmentKey key, InventoryVersion partner);  // Ignores a segment that has gone.
  void note_size(SegmentKey key);                         // Before and after it changes.

  // The copy has missed a refill, but may have a record that the later copies have lost. Only its
  // owner can tell, and is told until the copy has gone.
  void note_outdated(SegmentKey key, Serial later_generation) { outdated_[key] = later_generation; }
  void report_outdated(OwnerId owner, pb::Credit& credit) const;

  // An owner may reach a node that no peer here does. Its word that the node still has a version
  // spares further copies of that owner's segments, and of no others. It is never a reason to
  // delete.
  void report_missed_peers(pb::Credit& credit) const;
  void note_reached_by(OwnerId owner, const pb::GrantRequest& request);
  bool owner_vouches_for_partner(SegmentKey key) const { return vouches(key.owner, of(key)); }

  InventoryVersion of(SegmentKey key) const;
  std::vector<InventoryVersion> versions_in_use() const;

  // Counts a segment unless it is known to be on a node that this one or a peer reaches. A caller's
  // own word on its version may be later than the heartbeats'.
  uint64_t single_copy_bytes(std::optional<InventoryVersion> caller = {}) const;
  bool is_single(SegmentKey key) const { return !is_present(of(key)); }
  // Of those, the ones that have no partner, or one that may turn out to be lost.
  uint64_t overdue_bytes() const;

 private:
  struct Entry {
    InventoryVersion partner;
    uint64_t bytes = 0;
  };

  struct OwnersWord {
    std::set<InventoryVersion> reached;
    Time until;
  };

  Entry erase(SegmentKey key);
  bool is_present(InventoryVersion partner) const;
  bool vouches(OwnerId owner, InventoryVersion partner) const;

  Loop& loop_;
  const PoolState& state_;
  const SegmentStore& store_;
  const Peers& peers_;
  std::map<SegmentKey, Entry> entries_;  // A segment from before the start has none at first.
  std::map<InventoryVersion, uint64_t> bytes_by_version_;
  std::map<std::pair<OwnerId, InventoryVersion>, uint64_t> bytes_by_owner_;  // Of the entries.
  std::map<OwnerId, OwnersWord> words_;
  std::map<SegmentKey, Serial> outdated_;
};

}  // namespace tierswap
