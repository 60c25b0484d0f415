// Finds and repairs damaged blocks. It reads slowly through all segments, and at once reads those
// that a host or a failed read has made suspect. A bad block is replaced by any peer's block with
// the right checksum, so two copies that are damaged in different blocks repair each other.
#pragma once

#include "pool/membership/peers.h"
#include "pool/store/pool_state.h"
#include "pool/store/segment_store.h"

namespace tierswap {

class Scrub {
 public:
  Scrub(Loop& loop, Journal& journal, const PoolState& state, SegmentStore& store, Peers& peers,
        Duration interval)
      : loop_(loop),
        journal_(journal),
        state_(state),
        store_(store),
        peers_(peers),
        interval_(interval),
        wake_(loop) {}
  void start();

  void suspect(SegmentKey key);

  // Reads the segment and repairs its bad blocks. Those that no peer has just now become holes.
  Task<Result<pb::PutSegment>> read_verified(SegmentKey key);

  bool awaits_check(SegmentKey key) const {
    return suspects_.contains(key) && !damaged_.contains(key);
  }
  // A hash of which blocks are known to be bad, or 0 if none is. Peers compare these.
  uint32_t damage(SegmentKey key) const;
  uint64_t damaged_segments() const { return damaged_.size(); }
  uint64_t ever_damaged() const { return ever_damaged_; }

 private:
  void note_bad(SegmentKey key, uint64_t offset);
  void note_good(SegmentKey key, uint64_t offset);
  Task<> scrub_loop();
  Task<> suspect_loop();
  Task<Result<Bytes>> recover_block(SegmentKey key, StoredSegment segment, size_t block);

  Loop& loop_;
  Journal& journal_;
  const PoolState& state_;
  SegmentStore& store_;
  Peers& peers_;
  const Duration interval_;
  std::set<SegmentKey> suspects_;  // Both are subsets of the store, or soon will be.
  std::map<SegmentKey, std::set<uint64_t>> damaged_;  // The offsets of the bad blocks.
  uint64_t ever_damaged_ = 0;
  Signal wake_;
  Scope scope_;
};

}  // namespace tierswap
