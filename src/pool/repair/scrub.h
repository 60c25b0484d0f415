// Finds and repairs damaged blocks. It reads slowly through all segments, and at once reads those
// that a host or a failed read has made suspect. A bad block is replaced by any peer's block with
// the right checksum, so two copies that are damaged in different blocks repair each other. If
// both are damaged in one block, it is spliced from the two (splice.h). A checksum can be forged,
// so the new block must also agree with the segment's summary.
//
// A block that no peer can replace is a *hole*. Most records in it are usually intact, so it is
// kept and copied as it reads. Only the owner can tell the good records from the bad, so it is
// asked to write them anew. Until then a node also keeps a *variant* of the hole, with the records
// that only its peers have right, and the owner's reads try them all. Two damaged copies back each
// other up only if they lack the same records. If no version of the summary is right, a node cannot
// tell which those are. It then keeps every version of each hole, and those must be the same.
//
// A copy that has missed a refill may give way to a damaged one. Its blocks that are still needed
// then stay as variants, which are served as those of their own generation.
#pragma once

#include "pool/membership/peers.h"
#include "pool/owners/grants.h"
#include "pool/repair/replica_tracker.h"
#include "pool/repair/splice.h"
#include "pool/store/pool_state.h"
#include "pool/store/segment_store.h"

namespace tierswap {

class Scrub {
 public:
  Scrub(Loop& loop, Journal& journal, const PoolState& state, SegmentStore& store, Grants& grants,
        Peers& peers, ReplicaTracker& replicas, Duration interval)
      : loop_(loop),
        journal_(journal),
        state_(state),
        store_(store),
        grants_(grants),
        peers_(peers),
        replicas_(replicas),
        interval_(interval),
        wake_(loop) {}
  void start();

  void suspect(SegmentKey key);
  void note_arrived_damaged(SegmentKey key, uint32_t damage);

  // Reads the segment and repairs its bad blocks. Those that no peer has just now become holes.
  // Only a read that bypasses the cache shows that the disk has the segment.
  Task<Result<pb::PutSegment>> read_verified(
      SegmentKey key, SegmentStore::Cache cache = SegmentStore::Cache::may_answer);

  // The same, for a copy with a release. It fails unless that has its summary and every record
  // that is still needed, if only in variants or on peers. The result has no holes, but other bytes
  // may be wrong.
  Task<Result<pb::PutSegment>> read_needed(SegmentKey key);

  // A hash of what a copy with these variants lacks, or 0 if it has no holes. Peers compare these.
  uint32_t damage_of(SegmentKey key, const pb::PutSegment& copy,
                     const Variants& variants = {}) const;
  // `later` has holes, and this node's copy may have missed its refill. Puts the records into it
  // that only this copy has. Unless that fails, it may now replace this copy, without any wait.
  Task<Completion> complete_later_copy(SegmentKey key, pb::PutSegment& later);
  // Whether a whole copy of the same generation may replace this one, without any wait. That is for
  // holes which came from a node with other extents, since those have no checksum to be mended by.
  Task<bool> gives_way_to(SegmentKey key, const pb::PutSegment& whole);

  bool awaits_check(SegmentKey key) const {
    return suspects_.contains(key) && !damaged_.contains(key);
  }
  uint32_t damage(SegmentKey key) const;  // As of the segment's last check.
  // A copy that has needed a variant is reported like a single one, so that its good records move
  // in any case. That ends with its next refill, or each refilled record would move again.
  void report_damaged(OwnerId owner, pb::Credit& credit);
  const std::map<SegmentKey, uint32_t>& damaged() const { return damaged_; }
  uint64_t damaged_segments() const { return damaged_.size(); }
  uint64_t ever_damaged() const { return ever_damaged_; }

 private:
  Task<Result<pb::PutSegment>> check(SegmentKey key, SegmentStore::Cache cache, Variants& versions);
  void note_checked(SegmentKey key, bool met_bad_bytes, uint32_t damage_left);
  Task<> scrub_loop();
  Task<> suspect_loop();
  Task<Bytes> with_signed_summary(SegmentKey key, StoredSegment segment,
                                  std::vector<size_t> bad_blocks, ByteView image);
  bool has_signed_summary(SegmentKey key, const StoredSegment& segment, ByteView image) const;
  Task<std::optional<Bytes>> mend_block(SegmentKey key, StoredSegment segment, size_t block,
                                        ByteView image, std::set<Bytes>& theirs);
  Task<std::optional<Bytes>> find_right_bytes(SegmentKey key, StoredSegment segment, size_t block,
                                              ByteView image, std::set<Bytes>& theirs);
  bool may_replace(SegmentKey key, const StoredSegment& segment, size_t block, ByteView image,
                   ByteView offered) const;
  Task<pb::Reply> read_from(PoolNodeId peer, SegmentKey key, ByteRange range, uint32_t variant);
  bool take_summary(SegmentKey key, const pb::PutSegment& copy, Bytes& image,
                    const Variants& variants) const;
  Variants worth_keeping(SegmentKey key, const pb::PutSegment& copy, const Variants& held,
                         Variants offered) const;
  void keep_variants(SegmentKey key, const StoredSegment& segment, const pb::PutSegment& copy,
                     const Variants& wanted);
  Completion keep_all_that_differs(SegmentKey key, const pb::PutSegment& own,
                                   const pb::PutSegment& later);

  Loop& loop_;
  Journal& journal_;
  const PoolState& state_;
  SegmentStore& store_;
  Grants& grants_;
  Peers& peers_;
  ReplicaTracker& replicas_;
  const Duration interval_;
  std::set<SegmentKey> suspects_;  // Both are subsets of the store, or soon will be.
  std::map<SegmentKey, uint32_t> damaged_;
  std::map<SegmentKey, Serial>
      first_varied_in_;                // Of those, by the generation that needed a variant.
  std::map<SegmentKey, Bytes> holes_;  // Of those, as in pb::Credit::Damaged.
  std::map<OwnerId, Serial> last_reported_;
  uint64_t ever_damaged_ = 0;
  Signal wake_;
  Scope scope_;
};

}  // namespace tierswap
