// Finds out whether a disk that answers returns what was written to it. DiskWatch owns it, and asks
// at each probe.
//
// Damage to stored copies is no such sign, since a sound disk takes the mended blocks. So it reads
// only what has just been written: the superblocks, and a block of the newest copy.
#pragma once

#include "pool/store/segment_store.h"

namespace tierswap {

class ReadBack {
 public:
  // `suspect` is called with each copy that must be checked whole.
  ReadBack(Nvm& nvm, Journal& journal, SegmentStore& store, std::function<void(SegmentKey)> suspect)
      : nvm_(nvm), journal_(journal), store_(store), suspect_(std::move(suspect)) {}

  Task<bool> finds_lie();
  // For a disk that counts again after it has lied. Any of its copies may be bad.
  void suspect_all() const;

 private:
  enum class Copy : uint8_t { right, wrong, changed };

  Task<bool> sample_is_wrong(SegmentKey newest);
  Task<> review_wrong_blocks();
  Task<Copy> read(SegmentKey key, uint64_t block);

  Nvm& nvm_;
  Journal& journal_;
  SegmentStore& store_;
  std::function<void(SegmentKey)> suspect_;
  uint64_t samples_ = 0;
  bool was_in_doubt_ = false;                    // At the last probe.
  std::map<SegmentKey, uint64_t> wrong_blocks_;  // Of the last new copies in a row that had one.
};

}  // namespace tierswap
