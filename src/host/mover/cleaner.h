// Keeps free space on local NVM by emptying extents. The shard owns one, which works in the
// background on the shard's loop.
//
// Cleaning and demotion are one pass over an extent: swap-cache copies are dropped, cold pages are
// uploaded to the pool, and warm ones are appended to the local log again. While the pool takes no
// uploads, all pages count as warm. A damaged record is never moved or given up: the rest of its
// extent is reused around it.
#pragma once

#include "host/mover/promoter.h"
#include "host/mover/victim_chooser.h"
#include "host/store/dram_tier.h"

namespace tierswap {

class Cleaner {
 public:
  Cleaner(Loop& loop, Index& index, IndexWriter& index_writer, const DramTier& dram,
          LocalLog& local, const PoolRoom& pool_room, BatchUploader& uploader,
          const Promoter& promoter, MoverStats& stats);

 private:
  Task<> cleaning_loop();
  Task<> clean(Victim victim);
  Task<MoveBatch> read_live_records(ExtentId extent);
  Task<> reread(MovedRecord record, MoveBatch& batch);
  Task<bool> reuse_around(ExtentId extent, std::vector<MovedRecord> damaged);
  Task<> demote_cold(const std::vector<MovedRecord>& records, float min_warmth_to_stay);
  Task<> rewrite_rest(const std::vector<MovedRecord>& records);

  Loop& loop_;
  Index& index_;
  IndexWriter& index_writer_;
  const DramTier& dram_;
  LocalLog& local_;
  const PoolRoom& pool_room_;
  BatchUploader& uploader_;
  const Promoter& promoter_;
  MoverStats& stats_;
  VictimChooser chooser_;
  uint32_t in_progress_ = 0;
  std::set<ExtentId> excluded_;  // Those being cleaned, and those that are skipped for a while.
  Scope scope_;
};

}  // namespace tierswap
