// The changes, data and waiters of one commit. Its data is kept in pieces of a fixed size, each
// checksummed as it fills, so that nothing is copied twice, and closing a long batch takes no
// longer than a short one.
#pragma once

#include "format/journal.pb.h"
#include "io/nvm.h"
#include "journal/extents.h"

namespace tierswap {

struct Batch {
  void write(uint64_t offset, ByteView data);
  // Pads the pieces that are not full, and lists them in the commit too.
  void close_data();

  pb::Commit commit;
  uint64_t change_bytes = 0;
  std::vector<NvmWrite> writes;
  std::vector<ExtentId> released;
  std::vector<Promise<>> waiters;
};

}  // namespace tierswap
