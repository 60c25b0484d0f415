// The changes, data and waiters of one commit. Its data is kept in pieces of a bounded size, each
// checksummed as it fills, so that nothing is copied twice, and closing a long batch takes no
// longer than a short one. Writes into gaps are the exception: see gap_writes.h.
#pragma once

#include <map>

#include "format/journal.pb.h"
#include "io/nvm.h"
#include "journal/extents.h"
#include "journal/gap_writes.h"
#include "journal/whole_blocks.h"

namespace tierswap {

class Batch {
 public:
  void write(uint64_t offset, ByteView data);  // It starts a sector, or continues a write.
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
  size_t piece_at(uint64_t offset);
  void list(size_t piece);

  std::map<uint64_t, size_t> open_pieces_;  // By the offset at which each ends.
};

}  // namespace tierswap
