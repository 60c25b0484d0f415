// The changes, data and waiters of one commit. Its data is kept in pieces of a bounded size, each
// checksummed as it fills, so that nothing is copied twice, and closing a long batch takes no
// longer than a short one.
#pragma once

#include <unordered_map>

#include "format/journal.pb.h"
#include "io/nvm.h"
#include "journal/extents.h"
#include "journal/gap_writes.h"
#include "journal/whole_blocks.h"

namespace tierswap {

// A disk takes whole sectors. These are the bytes that a write shares its first and its last sector
// with. They are written again as they are, so whichever sectors a power loss keeps, they survive.
struct SectorEdges {
  ByteView before;  // From the start of the first sector.
  ByteView after;   // Up to the end of the last sector. Any bytes in between become zeros.
};

class Batch {
 public:
  void write(uint64_t offset, ByteView data, SectorEdges edges = {});
  void write_summed(NvmWrite sectors, uint64_t sum);
  // Completes the pieces that are not full, and lists them in the commit too.
  void close_data();
  // The same for the writes into gaps, which then are in `writes` too. Any thread may call it.
  void lay_out_gap_writes(BlockBuffer& buffer) {
    padding_bytes = lay_out(gap_writes, buffer, commit, writes);
  }

  pb::Commit commit;
  uint64_t change_bytes = 0;
  uint64_t padding_bytes = 0;  // Sectors of `writes` that only complete a block.
  bool is_sealed_at_once = false;
  std::vector<NvmWrite> writes;
  std::vector<GapWrite> gap_writes;
  std::vector<Surroundings> surroundings;
  std::vector<ExtentId> released;
  std::vector<Promise<>> waiters;

 private:
  // One for each of `writes`.
  struct Piece {
    uint32_t before_bytes = 0;
    Bytes after;
    bool is_listed = false;
  };

  size_t piece_at(uint64_t offset, ByteView before);
  void list(size_t piece);

  std::vector<Piece> pieces_;
  std::unordered_map<uint64_t, size_t> open_pieces_;  // By the offset at which each ends.
};

}  // namespace tierswap
