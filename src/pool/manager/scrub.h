// Finds and mends bad bytes: slowly through all segments, and at once where someone suspects them.
// A bad block is replaced by any peer's that has the right checksum, so two copies that are bad in
// different blocks heal each other.
#pragma once

#include "pool/manager/holdings.h"

namespace tierswap {

class Scrub {
 public:
  Scrub(Holdings& node, Duration rest) : node_(node), rest_(rest), wake_(node.loop) {}
  void start();

  void suspect(SegmentKey key);

  // The segment, mended if need be, with holes where no peer has what it lacks just now.
  Task<Result<pb::PutSegment>> read_verified(SegmentKey key);

  bool awaits_verdict(SegmentKey key) const {
    return suspects_.contains(key) && !damaged_.contains(key);
  }
  // Sums up which blocks were found bad and are not yet mended; 0 for none.
  uint32_t damage(SegmentKey key) const;
  uint64_t damaged_segments() const { return damaged_.size(); }
  uint64_t ever_damaged() const { return ever_damaged_; }

 private:
  void note_bad(SegmentKey key, uint64_t offset);
  void note_good(SegmentKey key, uint64_t offset);
  Task<> keep_scrubbing();
  Task<> keep_checking_suspects();
  Task<Result<Bytes>> recover_block(SegmentKey key, StoredSegment segment, size_t block);

  Holdings& node_;
  const Duration rest_;
  std::set<SegmentKey> suspects_;  // Both are subsets of the store, or soon will be.
  std::map<SegmentKey, std::set<uint64_t>> damaged_;  // The offsets of the bad blocks.
  uint64_t ever_damaged_ = 0;
  Signal wake_;
  Scope scope_;
};

}  // namespace tierswap
