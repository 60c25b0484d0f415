// Finds and mends bad bytes: slowly through all segments, and at once where someone suspects them.
// A bad block is replaced by any peer's that has the right checksum, so two copies that are bad in
// different blocks heal each other.
#pragma once

#include "manager/holdings.h"

namespace tierswap {

class Scrub {
 public:
  Scrub(Holdings& node, Duration rest) : node_(node), rest_(rest), wake_(node.loop) {}
  void start();

  void suspect(SegmentKey key);

  // The whole segment, mended if need be. `corrupt`: no peer has what it lacks just now.
  Task<Result<Bytes>> read_verified(SegmentKey key);

  // Found bad and not yet mended. Such a copy does not count.
  bool is_damaged(SegmentKey key) const { return damaged_.contains(key); }
  uint64_t damaged_segments() const { return damaged_.size(); }
  uint64_t ever_damaged() const { return ever_damaged_; }

 private:
  Task<> keep_scrubbing();
  Task<> keep_checking_suspects();
  Task<Result<Bytes>> recover_block(SegmentKey key, StoredSegment segment, size_t block);

  Holdings& node_;
  const Duration rest_;
  std::set<SegmentKey> suspects_;  // Both are subsets of the store, or soon will be.
  std::set<SegmentKey> damaged_;
  uint64_t ever_damaged_ = 0;
  Signal wake_;
  Scope scope_;
};

}  // namespace tierswap
