// The runs of free bytes in the open extents of local NVM, between records that stay where they
// are. The local tier owns it, and only the shard's loop may use it.
//
// A gap starts and ends at any byte, so it keeps the blocks at its edges, to write them again.
// Invariant: no two gaps share a sector. See journal/gap_writes.h for both.
#pragma once

#include <map>

#include "journal/gap_writes.h"

namespace tierswap {

struct Gap {
  uint32_t size() const { return end - begin; }

  ExtentId extent{};
  uint32_t begin = 0;
  uint32_t end = 0;
  std::shared_ptr<GapEdges> edges;
  uint64_t open_sequence = 0;  // Of its extent.
};

// Bytes of an extent that must stay as they are.
struct Occupied {
  uint32_t offset = 0;
  uint32_t length = 0;
};

// The gaps that the occupied bytes leave in an extent, in order and without their edges.
std::vector<Gap> gaps_between(ExtentId extent, uint32_t extent_bytes,
                              std::vector<Occupied> occupied);
// Gives those gaps their edges, from the extent's present contents. Any thread may call it.
void copy_edges(std::span<Gap> gaps, ByteView image);

// How many bytes of the gap can be filled with records of this length.
inline uint32_t usable_bytes(const Gap& gap, uint32_t length) {
  return gap.size() - gap.size() % length;
}

class FreeGaps {
 public:
  void add(Gap gap);
  // Removes the smallest gap that the record fits, which keeps large gaps for large records. But
  // among those that any record fits and no batch does, it is the first of the oldest extent.
  // Neighbours are then filled by one commit, and the blocks that they share are written once.
  std::optional<Gap> take(uint32_t length);
  std::vector<Gap> take_all_of(ExtentId extent);

  uint64_t bytes() const { return bytes_; }
  bool fits(uint32_t length) const {
    return !by_size_.empty() && by_size_.rbegin()->first.size >= length;
  }
  // The room for records of this length. It stops counting at `enough`.
  uint64_t room_for(uint32_t length, uint64_t enough) const;

 private:
  struct Key {
    uint32_t size = 0;  // At least.
    uint64_t open_sequence = 0;
    uint32_t begin = 0;

    auto operator<=>(const Key&) const = default;
  };

  std::map<Key, Gap> by_size_;
  uint64_t bytes_ = 0;
};

}  // namespace tierswap
