// Writes that go into a *gap*: free bytes between live ones, which may begin and end at any byte.
// The loop only lists them. They are laid out in whole blocks and checksummed when their commit
// begins, which any thread may do, for one commit at a time and in the order of the commits.
//
// The live bytes of those blocks are written again as they are, from a verified copy in memory. So
// whichever sectors a power loss keeps, they survive; see whole_blocks.h.
//
// A gap must be filled from its start to its end, and may skip only to the start of a block. No two
// gaps may share a sector: a commit's checksums cover the live bytes of its sectors, so a torn
// write to the other gap would make the commit before it look torn too.
#pragma once

#include <array>
#include <memory>

#include "format/journal.pb.h"
#include "io/nvm.h"
#include "journal/extents.h"

namespace tierswap {

using Block = std::array<char, kBlockSize>;

// The blocks in which a gap begins and ends, as the commits so far have left them. Gaps that meet
// in a block share one copy of it. Once a write has been listed, only lay_out() may use this.
struct GapEdges {
  std::shared_ptr<Block> first;  // Needed unless the gap's next write starts a block.
  std::shared_ptr<Block> last;   // Needed unless the gap ends with a block.
};

struct GapWrite {
  uint64_t offset = 0;
  NvmData data;
  uint64_t gap_end = 0;
  std::shared_ptr<GapEdges> edges;
};

// Memory for one commit's blocks. The next commit gets it again unless a write still holds it,
// since the page faults of fresh memory would take as long as the copy.
class BlockBuffer {
 public:
  SharedBytes take(size_t size);

 private:
  std::shared_ptr<SharedBytes> memory_;
};

// Adds the blocks to `blocks`, and lists the data in the commit. Returns the bytes of the sectors
// that it added only to complete a block.
uint64_t lay_out(std::span<const GapWrite> writes, BlockBuffer& buffer, pb::Commit& commit,
                 std::vector<NvmWrite>& blocks);

// Of the bytes that share the data's first and last sector, without its free bytes. `sectors` are
// the whole ones that it lies in.
uint32_t edge_checksum(const pb::Commit::Data& data, ByteView sectors);

}  // namespace tierswap
