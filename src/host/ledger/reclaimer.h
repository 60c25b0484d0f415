// Deletes a shard's segments once nothing can need them again: neither a recovery from an earlier
// catalog, nor a start on an earlier copy of the disk. It belongs to the shard's loop.
#pragma once

#include "host/ledger/ledger.h"
#include "host/pool_client/uploader.h"

namespace tierswap {

class Reclaimer {
 public:
  // With `spares_other_disk`, nothing at or above the inherited horizon is deleted until a change
  // counts. The host may be on the wrong disk, and the right one may point into those segments.
  Reclaimer(Loop& loop, Ledger& ledger, Uploader& uploader, Index& index, IndexWriter& index_writer,
            bool spares_other_disk, Serial inherited_horizon);

  // A segment that is named below this, and that the table lacks, is garbage.
  Serial horizon() const;
  bool is_sparing() const { return spares_other_disk_ && index_writer_.is_unchanged(); }

 private:
  Task<> retire_loop();

  Loop& loop_;
  Ledger& ledger_;
  Uploader& uploader_;
  SegmentTable& segments_;
  IndexWriter& index_writer_;
  bool spares_other_disk_;
  const Serial inherited_horizon_;
  std::set<Serial> emptied_;
  Signal has_emptied_;
  Scope scope_;
};

}  // namespace tierswap
