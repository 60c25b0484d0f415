// The runs of free bytes in the open extents of local NVM, between records that stay where they
// are. The local tier owns it, and only the shard's loop may use it.
//
// A gap starts and ends at any byte, so it keeps the neighbouring bytes of its first and last
// sector, to write them again. Invariant: no two gaps share a sector. Otherwise filling one would
// put back the old bytes of the other.
//
// It also keeps its first and its last block whole, since the journal writes nothing smaller: see
// journal/whole_blocks.h. Gaps that meet in a block share one copy of it.
#pragma once

#include <map>

#include "journal/batch.h"

namespace tierswap {

struct Gap {
  uint32_t size() const { return end - begin; }
  // For a record of this length at the gap's start.
  SectorEdges edges_for(uint32_t length) const;
  // Moves the start past a record that has been written there.
  void fill(ByteView record);

  ExtentId extent{};
  uint32_t begin = 0;
  uint32_t end = 0;
  Bytes before;
  Bytes after;
  // The blocks that `begin` and `end` lie within. There is none at a block's boundary.
  std::shared_ptr<Bytes> first_block;
  std::shared_ptr<Bytes> last_block;
  // The commit that has written all of the first block up to `begin`, if one has.
  std::optional<uint64_t> first_block_commit;
};

// Bytes of an extent that must stay as they are.
struct Occupied {
  uint32_t offset = 0;
  uint32_t length = 0;
};

// The gaps that the occupied bytes leave in an extent, whose present contents are `image`.
std::vector<Gap> gaps_between(ExtentId extent, ByteView image, std::vector<Occupied> occupied);

// How many bytes of the gap can be filled with records of this length.
inline uint32_t usable_bytes(const Gap& gap, uint32_t length) {
  return gap.size() - gap.size() % length;
}

class FreeGaps {
 public:
  void add(Gap gap) {
    bytes_ += gap.size();
    by_size_.emplace(gap.size(), std::move(gap));
  }
  // Removes the smallest gap that the record fits, which keeps large gaps for large records.
  std::optional<Gap> take(uint32_t length);
  std::vector<Gap> take_all_of(ExtentId extent);

  uint64_t bytes() const { return bytes_; }
  bool fits(uint32_t length) const { return by_size_.lower_bound(length) != by_size_.end(); }
  // The room for records of this length. It stops counting at `enough`.
  uint64_t room_for(uint32_t length, uint64_t enough) const;

 private:
  std::multimap<uint32_t, Gap> by_size_;
  uint64_t bytes_ = 0;
};

}  // namespace tierswap
