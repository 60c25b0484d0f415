// Reclaims the room of dead records without their owner, so that second copies do not wait for a
// host that is down. While it runs, an owner sends each holder of a segment a signed *release*,
// which names the slots that it may still need. A node that is short of room *packs* such copies:
// it writes them anew without the other records (pool/store/omissions.h).
//
// A packed copy takes no refill, and an owner that runs reclaims room more cheaply. So its copies
// are packed only if a repair would otherwise fail, and it later moves their pages to new segments.
//
// Copies that are packed differently cannot mend each other block by block. So a damaged copy is
// also packed once it has every needed record, if only in variants or on other nodes.
//
// A holder may have missed a release. So it asks its peers for those of each stopped owner's
// segments, and of each damaged one.
//
// Invariant: a record is left out only on its owner's signature, for a generation that this covers.
#pragma once

#include "pool/repair/scrub.h"

namespace tierswap {

class Packer {
 public:
  Packer(Loop& loop, Journal& journal, const PoolState& state, SegmentStore& store,
         const Grants& grants, Peers& peers, ReplicaTracker& replicas, Scrub& scrub,
         uint64_t bytes_per_second)
      : loop_(loop),
        journal_(journal),
        state_(state),
        store_(store),
        grants_(grants),
        peers_(peers),
        replicas_(replicas),
        scrub_(scrub),
        bytes_per_second_(bytes_per_second) {}
  void start() {
    scope_.spawn(packing_loop());
    scope_.spawn(learning_loop());
  }

  // Their signatures have been checked. Those that are kept are durable with the next commit.
  Result<> add_releases(OwnerId owner, const pb::ReleaseSlots& request);
  void report_packed(OwnerId owner, pb::Credit& credit);

  void note_running(OwnerId owner) { owners_[owner].heard_at = loop_.now(); }
  void note_refused_repair(uint64_t bytes) { refused_bytes_ += bytes; }

 private:
  struct Owner {
    Time heard_at = Time::min();
    Serial last_reported;
  };

  Task<> packing_loop();
  Task<> pack_while(std::function<bool()> is_short, bool of_running_owners);
  Task<Done> pack(SegmentKey key);
  Task<> learning_loop();
  Task<> learn_releases(std::vector<SegmentKey> keys);  // Returns once they are durable.
  uint64_t learn_release(SegmentKey key, const pb::Release& release, uint64_t pending_bytes);
  bool may_pack_for_room() const;
  bool is_short_of_room() const;
  bool is_running(OwnerId owner) const;

  Loop& loop_;
  Journal& journal_;
  const PoolState& state_;
  SegmentStore& store_;
  const Grants& grants_;
  Peers& peers_;
  ReplicaTracker& replicas_;
  Scrub& scrub_;
  const uint64_t bytes_per_second_;
  const Time started_at_ = loop_.now();
  std::map<OwnerId, Owner> owners_;
  uint64_t refused_bytes_ = 0;
  std::map<SegmentKey, Time> tried_at_;  // Lately, and in vain.
  Scope scope_;
};

}  // namespace tierswap
